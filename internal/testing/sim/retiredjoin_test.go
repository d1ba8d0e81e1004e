package sim

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
)

// One map retires two of a node's shards. Removing the first ends the wait for the folder's verdict, so the second joins a shard that has gone.
func TestKnownBugAStartingReplicaJoinsAShardThatHasRetired(t *testing.T) {
	t.Parallel()
	var crash error
	for _, broken := range Run(Options{Seed: 432878002, Seats: 3, Reshards: true, Risks: true, Features: true}).Broken {
		if !strings.Contains(broken, "nil pointer") || !strings.Contains(broken, "(*Member).Join") {
			t.Fatal(broken)
		}
		crash = errors.New("its node panics")
	}
	knownbug.Shows(t, "a starting replica joins a shard that has retired", crash)
}
