package node

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAMoveKeepsItsPaceWhileCallersAreHeldBack(t *testing.T) {
	var starved starvedNode
	starved.run(time.Minute, true, true)
	n := shardHost{new(Node)}
	n.importer.pace.rate = starved.importRate
	var broken error
	if rest := n.RestAfter(gentleImportRate); rest <= time.Second {
		broken = fmt.Errorf("it still sends %d bytes in %v", gentleImportRate, rest)
	}
	knownbug.Shows(t, "on starved cores a resharding gets writes refused", broken, "it still sends")
}
