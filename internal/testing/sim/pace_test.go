package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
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

// One caller with too short a timeout is no overload, and mustn't slow the delivery of what an overload has left.
func TestATrickleOfUnconfirmedFramesHoldsUpNoDeliveryInALargeCluster(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 17, Shards: 64, Memory: 64 << 20})
	var missed uint64
	for _, id := range w.layout.Shard(0).Seats {
		missed |= 1 << id
	}
	reached := func(p cluster.Part) bool {
		return slices.ContainsFunc(w.layout.Shard(p.Shard).Seats, func(id cluster.NodeID) bool { return missed>>id&1 == 0 })
	}
	var owed, others [][]byte
	events, _ := w.plainEvents(7500)
	for _, encoded := range events {
		var e event.Event
		must.Succeed(t, e.Decode(encoded))
		if parts := w.layout.Split(nil, &e); !slices.ContainsFunc(parts, func(p cluster.Part) bool { return p.Shard == 0 }) {
			others = append(others, encoded)
		} else if slices.ContainsFunc(parts, reached) {
			owed = append(owed, encoded)
		}
	}
	w.abandon(others[:6000], 0)
	w.Run(time.Second)
	w.abandon(owed, missed)
	for some := range slices.Chunk(others[6000:7000], 100) {
		w.abandon(some, 0)
		w.Run(250 * time.Millisecond)
	}
	if has := w.machines[w.layout.Shard(0).Seats[0]-1].node.Replica(0).Status().Counts.RecomputedCopies; has != int64(len(owed)) {
		t.Errorf("after 2.5 s a shard has %d of the %d events that missed it", has, len(owed))
	}
}
