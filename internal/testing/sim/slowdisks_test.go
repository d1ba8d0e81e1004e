package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

func (w *world) controlLeader() *machine {
	for _, m := range w.machines {
		if m.up() && m.node.Replica(cluster.Control).Leader() == m.id {
			return m
		}
	}
	return nil
}

// commitsAMap proposes the next one as an operator's command does.
func (m *machine) commitsAMap(within time.Duration) bool {
	next, until := m.node.Map().Next(), m.w.Now()+within
	for ; m.w.Now() < until && m.node.Map().Version < next.Version; m.w.Run(100 * time.Millisecond) {
		_ = m.node.ProposeMap(next)
	}
	return m.node.Map().Version >= next.Version
}

func TestAShardWhoseDisksAreAllSlowElectsALeaderAndKeepsIt(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond} {
		w := calmWorld(t, 3, 1)
		w.gentle = false
		for _, m := range w.machines {
			m.host.Delay(host.Urgent, sync)
		}
		bringBack := kill(w.controlLeader())
		w.Run(20 * sync)
		leader := w.controlLeader()
		for range 5 {
			if leader == nil || !leader.commitsAMap(5*sync) || w.controlLeader() != leader {
				t.Errorf("with syncs of %v, no leader lasts", sync)
				break
			}
		}
		bringBack()
		for _, m := range w.machines {
			m.host.Delay(host.Urgent, 0)
		}
	}
}

func TestTheOnlySlowDiskOfAShardLosesTheLead(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 1)
	slow := w.controlLeader()
	slow.host.Delay(host.Urgent, 900*time.Millisecond)
	defer slow.host.Delay(host.Urgent, 0)
	slow.commitsAMap(time.Second)
	if w.Run(3 * time.Second); w.controlLeader() == slow || w.controlLeader() == nil {
		t.Error("no other replica has taken the lead")
	}
}
