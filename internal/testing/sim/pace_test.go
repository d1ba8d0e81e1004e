package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/testing/knownbug"
)

// timeToDeliver returns how long the shards go on delivering after some seconds in which no event was confirmed.
func timeToDeliver(t *testing.T, nodes, shards int) time.Duration {
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: nodes, Shards: shards, Memory: 64 << 20})
	events, _ := w.plainEvents(6000)
	for some := range slices.Chunk(events, 2000) {
		w.abandon(some, 0)
		w.Run(time.Second)
	}
	began := w.Now()
	if !w.awaitQuiet() {
		t.Fatal("the deliveries never ended")
	}
	return w.Now() - began
}

func TestKnownBugASeventeenthNodeSlowsDeliveries(t *testing.T) {
	t.Parallel()
	const shards = 64
	var broken error
	small, large := timeToDeliver(t, 16, shards), timeToDeliver(t, 17, shards)
	if large > small+2*time.Second {
		broken = fmt.Errorf("deliveries go on for %v with 16 nodes, and for %v with 17", small, large)
	}
	knownbug.Shows(t, "deliveries are paced past 16 nodes", broken)
}
