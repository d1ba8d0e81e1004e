package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/needs"
)

// calmWorld returns a healthy cluster in which no answer may be flagged.
func calmWorld(t *testing.T, nodes, shards int) *world {
	t.Helper()
	return calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: nodes, Shards: shards})
}

// calmWorldOf is for the longer scenarios, which -short leaves out. It runs only those on a stage.
func calmWorldOf(t *testing.T, options Options) *world {
	t.Helper()
	needs.FullRun(t)
	return startCalmWorld(t, options)
}

func startCalmWorld(t *testing.T, options Options) *world {
	t.Helper()
	return calm(t, newWorld(told(options), features(feature.Hour, feature.DefaultIDMemory)))
}

// calm starts a new world in which no answer may be flagged, and has the end of the test heal and audit it.
func calm(t *testing.T, w *world) *world {
	t.Helper()
	w.gentle = true
	for i := range w.callers {
		w.callers[i] = newCaller(w)
	}
	w.awaitHealth("starting")
	atEnd(t, func() {
		w.examiner.heal()
		if len(w.report.Broken) > 0 {
			t.Error(w.report.Broken)
		}
	})
	return w
}

// moveControl puts the control shard's seats on other nodes, one by one.
func (op *operator) moveControl(to ...cluster.NodeID) {
	for seat, id := range to {
		op.moveSeat(cluster.Control, seat, id)
		op.Run(time.Second)
		op.awaitHealth("after moving a control seat")
	}
}

func TestRequestsGoOnWithoutAControlMajority(t *testing.T) {
	w := calmWorld(t, 5, 1)
	w.operator.moveControl(4, 5)
	if seats := w.newestMap().Control.Seats; !slices.Equal(seats[:2], []cluster.NodeID{4, 5}) {
		t.Fatalf("the control seats are %v", seats)
	}
	w.machines[3].cutPower()
	w.machines[4].cutPower()
	w.traffic.sendTraffic(w.Now() + 20*time.Second)
	w.Run(20 * time.Second)
	if r := w.report; r.Stored == 0 || r.Stale+r.Flagged+r.Refused+r.Lost > 0 {
		t.Errorf("%+v", r)
	}
}

func TestACallerWithTheFirstMapFindsAShardThatHasMovedWhole(t *testing.T) {
	w := calmWorld(t, 6, 1)
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	for _, m := range w.machines[:3] {
		drain(m)
		w.Run(time.Second)
		w.awaitHealth("after a drain")
	}
	if m := w.newestMap(); slices.Min(m.Shards[0].Seats) != 4 || slices.Min(m.Control.Seats) != 4 {
		t.Fatalf("the seats are %v, and the control seats %v", m.Shards[0].Seats, m.Control.Seats)
	}
	for i := range w.callers {
		w.callers[i] = newCaller(w)
	}
	w.examiner.checkFinalCounts()
}

func TestADeadNodeIsReplacedAfterTheDelay(t *testing.T) {
	w := calmWorld(t, 4, 2)
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	w.Run(time.Second)
	before := w.newestMap().Version
	w.machines[1].kill()
	w.Run(replaceAfter - 2*time.Second)
	if w.newestMap().Version != before {
		t.Error("the map changed before the delay was over")
	}
	w.Run(10 * time.Second)
	for id, s := range w.newestMap().AllShards() {
		if slices.Contains(s.Nodes(), 2) {
			t.Errorf("shard %d is still on the dead node: %+v", id, s)
		}
	}
}

// A shard can't spare a second node between the old holder's stop and the new one's start, so that must be a matter of round trips.
func TestABystanderMayDieDuringAMove(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for seat := range 3 {
		for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 140 * time.Millisecond {
			t.Run(fmt.Sprint("seat", seat, "after", delay), func(t *testing.T) {
				w := calmWorld(t, 4, 1)
				w.traffic.sendTraffic(w.Now() + 3*time.Second)
				w.operator.moveSeat(0, seat, 4)
				w.Run(delay)
				w.machines[(seat+1)%3].kill()
				w.Run(10 * time.Second)
			})
		}
	}
}
