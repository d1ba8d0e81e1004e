package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/space"
)

// leaveFree sets what some disks have free, and gives their nodes time to act on it.
func (w *world) leaveFree(bytes int64, machines ...*machine) {
	for _, m := range machines {
		m.disk.SetFree(bytes)
	}
	w.Run(3 * time.Second)
}

func TestANearlyFullNodeGivesUpTheLeadAndIsNotReady(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 1)
	defer w.leaveFree(simfs.Plenty, w.machines...)
	for range 3 {
		full := w.machines[w.someReplica(0).Leader()-1]
		w.traffic.sendTraffic(w.Now() + 3*time.Second)
		w.leaveFree(space.Reserve-1, full)
		if leader := w.someReplica(0).Leader(); leader == 0 || leader == full.id {
			t.Errorf("n%d is nearly full, and n%d leads", full.id, leader)
		}
		for _, m := range w.machines {
			if m.node.Ready() == (m == full) {
				t.Errorf("n%d is nearly full, and n%d's readiness is %v", full.id, m.id, m.node.Ready())
			}
		}
		w.leaveFree(simfs.Plenty, full)
	}
}

func TestANearlyFullMajorityStaysReadyAndItsLogsDoNotGrow(t *testing.T) {
	w := busyWorld(t, 3, 1)
	defer w.leaveFree(simfs.Plenty, w.machines...)
	for _, full := range [][]*machine{w.machines[1:], w.machines} {
		w.leaveFree(space.Reserve-1, full...)
		rows, leader := rowsKept(t, w.machines[1]), w.someReplica(0).Leader()
		for range 10 {
			if r := w.traffic.record(w.callers[0]); r.Outcome != answer.Refused {
				t.Errorf("with %d disks nearly full, an event was %s", len(full), r.Outcome)
			}
			w.Run(300 * time.Millisecond)
			if !w.everyMachine(func(m *machine) bool { return m.node.Ready() && m.node.Replica(0).Leader() == leader }) {
				t.Fatalf("with %d disks nearly full, a node isn't ready, or the lead has moved", len(full))
			}
		}
		if after := rowsKept(t, w.machines[1]); after != rows {
			t.Errorf("a nearly full node's log went from %d rows to %d", rows, after)
		}
	}
}

func TestANearlyFullNodeThatItsShardNeedsKeepsItsReserve(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 5} {
		w := calmWorldOf(t, Options{Seed: 1, Seats: seats, Nodes: seats + 1, Shards: 1})
		w.gentle = false
		var holders []*machine
		for _, id := range w.newestMap().Shards[0].Seats {
			holders = append(holders, w.machines[id-1])
		}
		seatless := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(holders, m) })]
		dead, full, sound := holders[:seats/2], holders[seats/2], holders[seats-1]
		for _, m := range dead {
			m.kill()
		}
		w.leaveFree(space.Reserve-1, full)

		rows := rowsKept(t, full)
		for range 10 {
			if r := w.traffic.record(w.callers[0]); r.Outcome == answer.Stored {
				t.Errorf("of %d seats, an event was stored", seats)
			}
			w.Run(300 * time.Millisecond)
		}
		failed := 0
		for _, through := range []*machine{sound, seatless} {
			events, _ := w.plainEvents(10)
			w.traffic.importThen(through, events, func(err error) {
				if failed++; err == nil || through == sound && !strings.Contains(err.Error(), "nearly full") {
					t.Errorf("of %d seats, an import through n%d gave %v", seats, through.id, err)
				}
			})
		}
		w.RunUntil(func() bool { return failed == 2 }, 2*delivery.LongestOffer)
		if after := rowsKept(t, full); after != rows || failed != 2 {
			t.Errorf("of %d seats, a nearly full node's log went from %d rows to %d, and %d imports ended", seats, rows, after, failed)
		}
		w.leaveFree(simfs.Plenty, full)
		w.traffic.mustRecord(t, w.callers[0])
		for _, m := range dead {
			m.start()
		}
	}
}

func TestANodeWhoseWriteAheadLogHangsIsNotReady(t *testing.T) {
	w := busyWorld(t, 3, 1)
	w.Run(time.Second)
	m := w.machines[0]
	defer hangDisk(m)()
	defer w.network.hinderKind(hindrance{kind: raftMessage})() // or its lag would tell
	w.traffic.mustRecord(t, w.callers[0])
	if w.Run(2 * time.Second); m.node.Ready() {
		t.Errorf("it is ready, with %d bytes unsynced for 2 s", m.node.Status().WALBacklogBytes)
	}
}

func TestANodeThatWakesIsReadyOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]fault{"paused": pause, "cut off": isolate} {
		w := busyWorld(t, 3, 1)
		leader := w.someReplica(0).Leader()
		m := w.machines[leader%3]
		wake := away(m)
		w.traffic.sendTraffic(w.Now() + 3*time.Second)
		w.Run(5 * time.Second)
		missed := w.machines[leader-1].node.Replica(0).Status().Applied
		undo := w.network.hinderKind(hindrance{kind: raftMessage, delay: 300 * time.Millisecond})
		w.machines[(leader+1)%3].kill()
		wake()
		w.mustAwait("readiness", m.node.Ready)
		if applied := m.node.Replica(0).Status().Applied; applied < missed-2 {
			t.Errorf("a node that was %s is ready at entry %d of %d", name, applied, missed)
		}
		undo()
	}
}

func TestASweepWaitsForRoom(t *testing.T) {
	x := newErasure(calmWorld(t, 3, 1))
	m := x.machines[0]
	x.recomputeAll()
	x.leaveFree(space.Floor+1, m)
	x.erase()
	x.Run(30 * time.Second)
	if s := m.node.Replica(0).Erasures(); s.Logged != 1 || s.Swept != 0 {
		t.Errorf("without room for a lap, the erasures are at %+v", s)
	}
	x.leaveFree(space.Reserve-1, m)
	x.awaitOffDisk()
	x.leaveFree(simfs.Plenty, m)
}

// Replicas hold the same data, so disks of one size fill together.
func TestNodesThatAreAllNearlyFullCanBeReplaced(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 6, 1)
	w.gentle = false
	seats := w.newestMap().Shards[0].Seats
	var full []*machine
	for _, id := range seats {
		full = append(full, w.machines[id-1])
	}
	defer w.leaveFree(simfs.Plenty, full...)
	w.leaveFree(space.Reserve-1, full...)
	w.Run(5 * time.Second)
	for _, m := range full {
		defer drain(m)()
		w.mustAwait("the move", func() bool { return !slices.Contains(w.newestMap().Shards[0].Nodes(), m.id) })
		w.Run(time.Second)
	}
	w.traffic.mustRecord(t, w.callers[0])
}
