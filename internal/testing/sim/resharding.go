package sim

import (
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
)

const mostShards = 4

// fixShards has each control seat try once to ask for a number of shards.
func (op *operator) fixShards(count int) {
	op.note("%d shards are asked for", count)
	op.changeMap(func(next *cluster.Map) { next.FixedShards = count })
}

// reshard keeps asking for other numbers until a time, sometimes before the keys have moved.
func (op *operator) reshard(until time.Duration) {
	if op.Now() >= until {
		return
	}
	if op.resharded() || op.chance(0.1) {
		op.fixShards(1 + op.rng.IntN(mostShards))
	}
	op.After(op.upTo(2*time.Second), func() { op.reshard(until) })
}

// resharded reports that the cluster has the shards that it keeps, and that no change of the definitions is under way or due.
func (w *world) resharded() bool {
	m := w.newestMap()
	drained := func(n cluster.Node) bool { return n.Leaving != cluster.Staying }
	cannotAdd := len(slices.DeleteFunc(slices.Clone(m.Nodes), drained)) < w.Seats
	fits := len(m.Shards) == control.MostShards(m) || len(m.Shards) < control.MostShards(m) && cannotAdd
	return fits && len(m.Founding) == 0 && m.Upcoming == nil && !m.Features.Backfilling && control.Regroup(m, w.Wall()) == nil
}
