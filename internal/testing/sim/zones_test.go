package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/knownbug"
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

// resumeBesideCut cuts the power of all nodes, and starts them again while only one reaches both of the others.
func resumeBesideCut(t *testing.T, middle int, itIsBehind bool) error {
	w := busyWorld(t, 3, 2)
	w.Run(longestRequest)
	between, left, right := w.machines[middle], w.machines[(middle+1)%3], w.machines[(middle+2)%3]
	if itIsBehind {
		mend := isolate(between)
		w.traffic.sendTraffic(w.Now() + 3*time.Second)
		w.Run(3 * time.Second)
		mend()
	}
	for _, m := range w.machines {
		m.cutPower()
	}
	defer cutLinks(left, "is cut from another zone", true, true, []*machine{right})()
	for _, m := range w.machines {
		m.start()
	}
	if !w.RunUntil(func() bool { return w.everyMachine(func(m *machine) bool { return m.node.Ready() }) }, 20*time.Second) {
		return fmt.Errorf("the first shard waits for %s", between.status().WaitingFor)
	}
	return nil
}

func TestShardsResumeThroughTheZoneThatReachesBothOthers(t *testing.T) {
	t.Parallel()
	for middle := range 3 {
		if err := resumeBesideCut(t, middle, false); err != nil {
			t.Errorf("through n%d, %v", middle+1, err)
		}
	}
}

func TestKnownBugAShardWhoseLongestLogIsCutFromAZoneDoesNotResume(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "a shard whose longest log is cut from a zone doesn't resume", resumeBesideCut(t, 0, true), "to resume the shard")
}
