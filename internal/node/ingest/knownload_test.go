package ingest

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAMoveKeepsItsPaceWhileCallersAreHeldBack(t *testing.T) {
	var starved starvedNode
	starved.run(time.Minute, true, true)
	var im Importer
	im.pace.rate = starved.importRate
	var broken error
	if rest := im.RestAfter(gentleImportRate); rest <= time.Second {
		broken = fmt.Errorf("it still sends %d bytes in %v", gentleImportRate, rest)
	}
	knownbug.Shows(t, "on starved cores a resharding gets writes refused", broken, "it still sends")
}
