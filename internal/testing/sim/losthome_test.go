package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

// homeSeats returns the seats of a payment's home shard, which must not be its only one.
func (x *erasure) homeSeats(t *testing.T) []cluster.NodeID {
	t.Helper()
	layout := x.newestMap()
	b, head := x.payment(x.card, 1)
	var e event.Event
	must.Succeed(t, e.Decode(b.Append(nil, x.hasher, head)))
	parts := layout.Split(nil, &e)
	if len(parts) != 2 {
		t.Fatal("the card and the device are on one shard")
	}
	return layout.Shard(parts[0].Shard).Seats
}

func TestABackfillTakesTheEventsWhoseHomeWasLost(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 6, Shards: 2, Risks: true}))
	x.Run(5 * time.Second)
	var home []*machine
	for _, id := range x.homeSeats(t) {
		home = append(home, x.machines[id-1])
	}
	x.gentle = false
	x.operator.accept(home[0], home...)
	x.bringAllBack()
	x.operator.rekey(2)
	if got := x.figures()[1]; got != (answer.Value{Status: answer.OK, Value: 63}) {
		t.Errorf("under its new key, the device's spend is %+v", got)
	}
}
