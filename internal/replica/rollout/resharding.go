package rollout

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
)

// Keys move between shards as a backfill: each routing.Step is a version of the definitions that is Backfilling.
// Counting is a union by id, so a row that reaches its taker twice is harmless.

// A giving picks the rows that a shard passes on to the takers of its keys.
type giving struct {
	shard    cluster.ShardID
	defs     *feature.Set
	arrivals routing.Arrivals
	horizon  int64
	retires  bool
	outlived entry.Outliving
	leftOut  bool // some whole event, since it has outlived the retention

	parts   []cluster.Part
	encoded []byte
}

// giving returns nil unless the shard has rows to pass on in this step.
func (r *Rollout) giving() *giving {
	routes := &r.Defs.Routing
	if !routes.OffersRows() || !routes.Retires(r.Shard) && !routes.Gives(r.Shard) {
		return nil
	}
	return &giving{
		shard: r.Shard, defs: r.Defs, arrivals: r.backfill.Arrivals, horizon: entry.Horizon(r.Time),
		retires: routes.Retires(r.Shard), outlived: r.outliving(),
	}
}

// oldest returns the time before which no event is passed on.
func (g *giving) oldest() int64 {
	if g.retires || g.defs.HasLifetime() {
		return 0
	}
	return g.horizon - g.defs.Retention()
}

// add passes a row on to each shard that takes one of its keys. Every copy goes, with its call's marks,
// so that a taker judges ids as the giver did. A whole event stays where it is, unless its shard retires.
// One that has outlived the retention then goes nowhere.
func (g *giving) add(to delivery.RowsByShard, index uint64, logged int64, row *event.Row, step int, offered *tally) {
	e, routes := &row.Event, &g.defs.Routing
	if g.retires && g.outlived.Has(row, logged) {
		g.leftOut = true
		return
	}
	g.parts = g.parts[:0]
	for m := row.Groups; m != 0; m &= m - 1 {
		f := g.defs.CountedOn(m.First(), e)
		if f == nil || e.Time < g.horizon-f.NeededFor() {
			continue
		}
		hash := f.Route(e).Hi
		if taker := routes.Target.ShardOf(hash); taker != g.shard && routes.Ranges.ShardOf(hash) == g.shard && !g.isNeedless(f, hash, index) {
			g.parts = cluster.AddToPart(g.parts, cluster.Part{Shard: taker, Groups: 1 << f.Slot})
		}
	}
	kept := event.Row{Flags: row.Flags & event.Home, Event: *e} // delivery sees to a row that is only Forward
	whole := g.retires && (kept.Flags != 0 || row.MayLackHome(g.defs.RenewedIn))
	if kept.Flags != 0 {
		kept.Event.Version = g.defs.Version // or delivery would take it for a late row, and offer it to all its shards again
	}
	if whole && len(g.parts) == 0 {
		g.parts = append(g.parts, cluster.Part{Shard: routes.Target.ShardOf(e.Copy.ID().Hi)})
	}
	for i, part := range g.parts {
		var flags event.RowFlags
		if whole && i == 0 {
			flags, g.encoded = kept.Flags, kept.Event.AppendArrived(g.encoded[:0], entry.Arrival(e, logged))
		} else {
			g.encoded = e.AppendSlim(g.encoded[:0], g.defs.Needs(part.Groups))
		}
		to.Add(part.Shard, flags, part.Groups, g.encoded, step, min(offered.bytes, step+step/16)) // a long pass fills its lists
		offered.add(g.encoded)
	}
}

// isNeedless reports that a moving key's taker has its row in an entry, or is sent a later copy of it.
// Only a lifetime's row from before its key arrived is sure to have one. The sieve lets any other stand for the row that was offered.
func (g *giving) isNeedless(f *feature.Group, hash, index uint64) bool {
	if g.arrivals.Outdate(hash, index) {
		return f.IsLifetime
	}
	return g.arrivals.CameFromOrigin(hash, index) && g.defs.Routing.Returning.Has(hash)
}

// followRouting comes when r.Defs have replaced other definitions at an entry.
func (r *Rollout) followRouting(former *feature.Set, before *Backfill, index uint64) {
	b, routes := r.backfill, &r.Defs.Routing
	switch {
	case former == nil:
	case routes.Step == routing.Sending && !former.Resharding():
		b.Arrivals = b.Arrivals.With(routes, r.Shard, index)
	case routes.Step == routing.Copying && former.Routing.Step == routing.Sending && routes.Began == former.Routing.Began:
		b.Arrivals = b.Arrivals.Filled(routes, index)
		if former.Routing.OffersRows() {
			b.Through = before.Through
		}
	}
}

// mayEndStep holds a step of a resharding until the events that only this shard had under the one before are on all their shards,
// and until a new shard has stopped skimming, and corrected for the erasures from before its time. A giver must have caught up with its log.
// Features that are Switching wait only for the first of those.
func (r *Rollout) mayEndStep() bool {
	if !r.Defs.Resharding() {
		return !feature.IsSwitching(r.Defs) || r.replica.DeliveredThrough(r.backfill.End)
	}
	if r.pursues() && !r.replayerOf(replayedStep).pursuit.level {
		return false
	}
	return r.replica.DeliveredThrough(r.backfill.End) && (!r.isNew() || r.replica.ErasuresCaughtUp() && !r.Counters.Skimming())
}

// isNew reports that the shard is being sent its first keys, and that no call knows of it yet.
func (r *Rollout) isNew() bool {
	return r.Defs != nil && r.Defs.Routing.Step == routing.Sending && !r.Defs.Routing.Ranges.Has(r.Shard)
}

// On a node without requests, a new shard's counters skim once they are skimFromBytes behind, or less with little memory.
// They stop at skimToPercent of the move, so that the latest rows bring the keys that are in use into RAM.
const skimFromBytes, skimToPercent = 8 * delivery.ImportStep, 90

// Behind is for counters.Store's Behind, and zero unless the shard is new and has much still to come.
// It is then the least time, which lets a skim go on, or enough to begin one.
func (r *Rollout) Behind() time.Duration {
	switch {
	case !r.isNew() || r.node.BulkPriority() != host.Pressing || r.Node.Map().Features.Progress >= skimToPercent:
		return 0
	case int64(r.Raft.Unapplied()) < min(r.Counters.Memory()/256, skimFromBytes):
		return time.Nanosecond
	}
	return 24 * time.Hour
}

// LastToDeliver returns the last entry whose rows may be delivered. A retiring shard goes once it has delivered up to its last drain.
// It would leave a later event, which nobody was told is stored, on only some of its keys.
func (r *Rollout) LastToDeliver() uint64 {
	if routes := &r.Defs.Routing; routes.Step == routing.Leaving && r.backfill.End != 0 && routes.Retires(r.Shard) {
		return r.backfill.End
	}
	return entry.NoIndex
}
