package sim

import (
	"testing"
	"time"
)

// An effort is what a node does, which takes its CPU time while it is idle.
type effort struct{ turns, frames, diskChanges int }

func (m *machine) effort() effort { return effort{m.host.Turns(), m.received, m.disk.Ops()} }

// The limits are a little above today's work, for which a real node takes about 1.5% of a core with one shard.
// The disk changes only when replicas are compared, which happens once at most here.
func TestAnIdleNodeDoesLittleWork(t *testing.T) {
	t.Parallel()
	const seconds = 300
	for _, c := range []struct {
		nodes, shards int
		most          effort
	}{
		{3, 1, effort{105 * seconds, 26 * seconds, 100}},
		{3, 10, effort{215 * seconds, 26 * seconds, 1000}},
		{30, 10, effort{180 * seconds, 65 * seconds, 100}}, // the busiest have a control seat, with other peers
	} {
		w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: c.nodes, Shards: c.shards, RecomputeEvery: 30 * time.Second})
		w.traffic.sendTraffic(w.Now() + 2*time.Second)
		w.Run(2 * time.Minute)
		var before []effort
		for _, m := range w.machines {
			before = append(before, m.effort())
		}
		w.Run(seconds * time.Second)
		for i, m := range w.machines {
			now := m.effort()
			spent := effort{now.turns - before[i].turns, now.frames - before[i].frames, now.diskChanges - before[i].diskChanges}
			if spent.turns > c.most.turns || spent.frames > c.most.frames || spent.diskChanges > c.most.diskChanges {
				t.Errorf("of %d nodes with %d shards, n%d did %+v, and may do %+v", c.nodes, c.shards, m.id, spent, c.most)
			}
		}
	}
}
