package sim

import (
	"slices"
	"testing"
	"time"
)

func TestALargeClusterDeliversWithoutRestsOnceTheOverloadIsOver(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 17, Shards: 64, Memory: 64 << 20})
	events, _ := w.plainEvents(6000)
	for some := range slices.Chunk(events, 2000) {
		w.abandon(some, 0)
		w.Run(time.Second)
	}
	w.Run(2 * time.Second)
	defer w.network.hinderKind(hindrance{kind: offerMessage})()
	if !w.awaitQuiet() {
		t.Error("offers were still needed 2 s after the last unconfirmed events")
	}
}
