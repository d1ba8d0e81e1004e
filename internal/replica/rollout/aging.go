package rollout

import (
	"slices"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
)

// The rows of a backfill or a move of keys are older than their entries. So a replica notes where its log has them, and prunes
// those stretches as their events outlive the retention. A retiring shard passes on no event that has.
// A log may then lack old events though it has all its entries, which whoever asks what has expired must be told.

const (
	// mostFillings are noted apart. Any more share a stretch.
	mostFillings = 32
	// announcedEarly is how long before a log may lose an event that it says so. That covers replicas whose times differ.
	announcedEarly = 2 * feature.Hour
)

// A Filling is the entries that were logged during one rollout.
type Filling struct {
	From    uint64 `json:"from"`
	To      uint64 `json:"to"`                 // entry.NoIndex until it has ended
	EndedAt int64  `json:"ended_ms,omitempty"` // a log time
}

// fillingsAfter returns them once some definitions have been logged in an entry.
func (b *Backfill) fillingsAfter(defs *feature.Set, index uint64, now int64) []Filling {
	all := slices.DeleteFunc(slices.Clone(b.Fillings), func(f Filling) bool { return f.EndedAt != 0 && f.EndedAt < now-defs.Retention() })
	last := len(all) - 1
	switch open := last >= 0 && all[last].To == entry.NoIndex; {
	case open && !defs.Backfilling:
		all[last].To, all[last].EndedAt = index, max(now, 1)
	case open || !defs.Backfilling:
	case len(all) < mostFillings:
		all = append(all, Filling{From: index, To: entry.NoIndex})
	default:
		all[last].To, all[last].EndedAt = entry.NoIndex, 0
	}
	return all
}

// Filled returns the stretches of the log that may have rows which are older than their entries.
func (r *Rollout) Filled() (spans []shardlog.Span) {
	for _, f := range r.backfill.Fillings {
		spans = append(spans, shardlog.Span{From: f.From, To: f.To})
	}
	return spans
}

// mayAgeByArrival waits for the end of an upgrade, since release 0.6 would take a log that has all its entries for whole.
func (r *Rollout) mayAgeByArrival() bool {
	return r.Node.Map().Active >= version.Fourth && r.Defs != nil && r.Defs.BeganAt != 0
}

// outliving has no event while there are lifetime features. Their carrying, and the backups of it, rely on a log's expiring in its order.
func (r *Rollout) outliving() entry.Outliving {
	if !r.mayAgeByArrival() || r.Defs.HasLifetime() {
		return entry.Outliving{}
	}
	return entry.Outliving{Before: entry.Horizon(r.Time) - r.Defs.Retention(), BeganAt: r.Defs.BeganAt}
}

// Outliving says which whole events may be pruned from those stretches.
func (r *Rollout) Outliving() entry.Outliving {
	if !r.Node.Map().HasRetiredShards() {
		return entry.Outliving{}
	}
	return r.outliving()
}

// mayHaveExpiredBefore returns the time before which any shard may have let events go, under these definitions or earlier ones.
func (r *Rollout) mayHaveExpiredBefore() int64 {
	return max(entry.Horizon(r.Time)-r.Defs.Retention(), r.backfill.ShorterBefore)
}

// Outlived says what may have been pruned so, on any replica.
func (r *Rollout) Outlived() (o entry.Outlived) {
	if !r.mayAgeByArrival() || !r.Node.Map().HasRetiredShards() {
		return o
	}
	horizon := entry.Horizon(r.Time)
	if before := r.mayHaveExpiredBefore(); r.Defs.BeganAt < before+announcedEarly {
		o.Before, o.LoggedBefore = before, horizon-(horizon-before)/entry.AgingSteps
	}
	if all := r.backfill.Fillings; len(all) > 0 {
		o.Through = all[len(all)-1].To
	}
	return o
}
