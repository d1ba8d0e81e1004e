package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
)

// zonesByLeader gives each of three zones one seat of every shard. The first zone has the leaders.
func (w *world) zonesByLeader() (zones [3][]*machine) {
	for _, shard := range w.layout.Shards {
		first := slices.Index(shard.Seats, w.machines[shard.Seats[0]-1].node.Replica(shard.ID).Leader())
		for zone := range zones {
			zones[zone] = append(zones[zone], w.machines[shard.Seats[(first+zone)%len(zones)]-1])
		}
	}
	return zones
}

func TestACutBetweenTwoZonesFailsNoCallAfterASecond(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{15, 18} {
		for _, fallsBehind := range []bool{false, true} {
			t.Run(fmt.Sprint(nodes, " nodes, behind: ", fallsBehind), func(t *testing.T) {
				t.Parallel()
				cutTwoZones(t, calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: nodes, Shards: 2, Memory: 64 << 20}), fallsBehind)
			})
		}
	}
}

// cutTwoZones has a caller in each of the two. With fallsBehind, the second zone gets no entries at first, even from a new leader.
func cutTwoZones(t *testing.T, w *world, fallsBehind bool) {
	w.gentle = false
	zones, callers, sent, failed := w.zonesByLeader(), []*caller{newCaller(w), newCaller(w)}, 0, 0
	for zone, c := range callers {
		c.beside = zones[zone][0].id
	}
	load := func(length time.Duration, done func(*coordinator.Call)) {
		for end := w.Now() + length; w.Now() < end; w.Run(time.Millisecond) {
			sent++
			w.traffic.plainCall(callers[min(sent%4, 1)], sent, true, done)
		}
	}
	w.Run(time.Second)
	for _, m := range zones[1] {
		defer cutLinks(m, "is cut from the first zone", true, true, zones[0])()
		if fallsBehind {
			w.After(time.Second, w.network.hinderKind(hindrance{to: m, kind: raftMessage}))
		}
	}
	load(time.Second, ignore)
	load(3*time.Second, func(call *coordinator.Call) {
		if call.Outcome != answer.Stored || call.Values.At(spend).Status != answer.OK {
			failed++
		}
	})
	aside := slices.ContainsFunc(zones[1], func(m *machine) bool { return !m.node.Ready() })
	if w.Run(time.Second); failed > 0 || aside {
		t.Errorf("%d calls failed, and a replica is aside: %t", failed, aside)
	}
}
