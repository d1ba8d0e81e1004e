package rollout

import (
	"example.com/velocity/internal/counters/sieve"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
)

// Each replica expires and prunes its log in its own time. So when the definitions begin to keep more, one may be left with old
// copies that another has let go. The leader's log is then no proof that the shard has them.

// Trust says which of the log's copies may stand for an offered row.
func (r *Rollout) Trust() sieve.Trust {
	now := max(r.Time, r.member.AgreedTime())
	return sieve.Trust{
		From: max(r.backfill.alikeFromUnder(r.Defs), now-r.Defs.Retention()), Now: now, MarkedFor: r.MarkedFor.Milliseconds(),
		KeysArrived: r.backfill.Arrivals.Last(), Upgraded: r.Node.Map().Active >= version.Fourth,
	}
}

func (b *Backfill) alikeFromUnder(defs *feature.Set) int64 {
	switch {
	case b.AlikeFrom != 0:
		return b.AlikeFrom
	case b.KeptFrom != 0 && (defs.Lean || defs.LeanerAt != 0): // any change that release 0.6 made may have been such
		return b.KeptFrom + defs.Reach()
	}
	return b.KeptFrom
}

// alikeFromAfter returns AlikeFrom once some definitions have replaced others, or none, at a log time.
func (b *Backfill) alikeFromAfter(former, next *feature.Set, now int64) int64 {
	if former == nil {
		return max(b.alikeFromUnder(next), 1)
	}
	from := max(b.alikeFromUnder(former), 1)
	if next.Retention() > former.Retention() {
		from = max(from, now-former.Retention())
	}
	if age, outlasts := feature.RetentionOf(next).Outlasts(feature.RetentionOf(former)); outlasts {
		from = max(from, now-age)
	}
	return from
}
