package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/compare"
	"example.com/velocity/internal/replica/entry"
)

func (m *machine) makeEmptyRun(id cluster.ShardID) {
	replica := m.node.Replica(id).Inspector()
	if !replica.IsRunning() {
		return
	}
	if replica.Raft.Leading() {
		replica.Raft.Propose(entry.Encode(entry.Rows, 0))
	}
	replica.Counters.Recompute(func(snapshot *counters.Snapshot, err error) {
		if err == nil {
			snapshot.Release()
		}
	})
}

func TestALapFindsTheOddOneOutWithoutAScan(t *testing.T) {
	t.Parallel()
	w := comparingWorld(t)
	odd := w.machines[0]
	id := odd.falsifyViews(t)
	w.Memory = 160 << 10 // so that laps follow each other, before a merge makes one empty run of six
	for _, m := range w.machines {
		for kill(m)(); m.config.RecomputeEvery != 3*time.Second; {
			kill(m)()
		}
	}
	afterRounds := func(rounds int64) (so compare.Comparisons) {
		for deadline := w.Now() + 3*time.Minute; so.Rounds < rounds && w.Now() < deadline; so = odd.node.Replica(id).Status().Comparisons {
			for _, m := range w.machines {
				m.makeEmptyRun(id)
			}
			w.Run(time.Second / 2)
		}
		return so
	}
	if so := afterRounds(1); so != (compare.Comparisons{Rounds: 1, LapRounds: 1, Differences: 1, Repairs: so.Repairs}) {
		t.Fatalf("the first round gave %+v", so)
	}
	if so := afterRounds(2); so != (compare.Comparisons{Rounds: 2, LapRounds: 2, Differences: 1, Repairs: 1}) {
		t.Fatalf("the second round gave %+v", so)
	}
}
