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

// agesByArrival waits for the end of an upgrade, since release 0.6 would take a log that has all its entries for whole.
func (r *Rollout) agesByArrival() bool {
	m := r.Node.Map()
	return m.Active >= version.Fourth && m.HasRetiredShards() && r.Defs != nil && r.Defs.BeganAt != 0
}

// Outliving says which whole events may be pruned from those stretches.
func (r *Rollout) Outliving() entry.Outliving {
	if !r.agesByArrival() {
		return entry.Outliving{}
	}
	return r.outliving()
}

func (r *Rollout) outliving() entry.Outliving {
	return entry.Outliving{Before: entry.Horizon(r.Time) - r.Defs.Retention(), BeganAt: r.Defs.BeganAt, Uncarried: r.Uncarried()}
}

// OutlivedBefore returns an arrival before which events may have been pruned so, on any replica. It is zero if none can have been.
func (r *Rollout) OutlivedBefore() int64 {
	if !r.agesByArrival() {
		return 0
	}
	if before := max(r.outliving().Before, r.backfill.ShorterBefore); r.Defs.BeganAt < before+announcedEarly {
		return before
	}
	return 0
}
