package rollout

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
)

// Imports and backfills give an event rows only in the groups that it can affect. Earlier releases judged that by an id memory
// of a day, so their logs lack old copies that now hide later ones. Once in a shard's life, its leader therefore replays the log
// as for a backfill, and offers those rows to the groups in use. A row that one has already counts once.
// It then reports to the control shard, since values are flagged until every shard has.

// A Refill is the logged progress of that.
type Refill struct {
	End     uint64 `json:"end,omitempty"` // an entry after all those of earlier releases
	Through uint64 `json:"through,omitempty"`
}

// refill takes a leader's next step, while no change of definitions is under way.
func (r *Rollout) refill(m *cluster.Map) {
	logged := r.backfill.Refill
	switch now := r.Host.Now(); {
	case !m.Features.Refilling || !r.Raft.Leading():
	case r.Shard == cluster.Control:
		r.endRefill(m, now)
	case logged.End != 0 && logged.Through >= logged.End:
		r.sendReport(m, Report{shard: uint64(r.Shard), refilled: true})
	case r.Defs == nil || r.Defs.Version != m.Features.Version:
	case r.member.AgreedTime() == 0:
	case logged.End != 0:
		r.replay(refilledStep, logged.Through, logged.End)
	case now-r.triedAt >= core.ProposeAgainAfter:
		r.triedAt = now
		r.Raft.Propose(r.stepEntry(refillStep))
	}
}

// endRefill makes the control shard's leader note in the map that every shard has refilled.
func (r *Rollout) endRefill(m *cluster.Map, now time.Duration) {
	for id := range m.AllShards() {
		if id != cluster.Control && !r.refilled[id] {
			return
		}
	}
	if now-r.proposedAt >= reportEvery {
		r.proposeFeatures(m, m.Features.EndRefilling())
	}
}

// refillRule asks for the rows that an earlier release may have left out, and that still matter.
func refillRule(defs *feature.Set, now int64) rowRule {
	horizon := entry.Horizon(now)
	return rowRule{oldest: horizon - defs.Retention(), missed: func(row *event.Row) (missed event.GroupMask) {
		e, mayBeImported := &row.Event, row.Flags&event.Forward != 0
		for m := defs.Affected(e, horizon) &^ defs.FormerlyAffected(e, now); m != 0; m &= m - 1 {
			if f := defs.Group(m.First()); mayBeImported || e.Version < f.Since {
				missed |= 1 << f.Slot
			}
		}
		return missed
	}}
}
