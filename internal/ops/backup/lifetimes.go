package backup

import (
	"math"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/entry"
)

// The shards log each event that a lifetime feature rests on again and again, however old it is. So a backup has them all
// if it has everything that was logged lately, and for such features it keeps its parts by their rounds too.

// neededFrom returns the log time from which a backup must have every whole event, for one lifetime feature.
func (r *round) neededFrom(f *feature.Feature) int64 {
	if r.carriedUntil > f.FilledAt {
		return r.carriedUntil - entry.ExpirySlack
	}
	return min(r.carriedUntil, f.FilledAt-r.defs.Retention()) - entry.ExpirySlack // its rows are younger than their events' homes
}

// roundsForLifetimes returns the first round that must be kept, whatever the times of its events.
func (r *round) roundsForLifetimes(horizon int64) int64 {
	from := int64(math.MaxInt64)
	for _, f := range r.defs.Features {
		if f.IsLifetime {
			from = min(from, horizon, r.neededFrom(f))
		}
	}
	return from
}

// limitLifetimes has a backup that began late, or has paused, vouch for a lifetime feature only as far as its own events go.
// That lasts until the shards have carried what it has missed.
func (r *round) limitLifetimes(w *whole) {
	for _, f := range r.defs.Features {
		from, known := w.WholeFrom[f.Name]
		if missed := r.Missed.Round; f.IsLifetime && known && missed != 0 && r.neededFrom(f) < entry.Horizon(missed)-r.defs.Retention()-entry.ExpirySlack {
			w.WholeFrom[f.Name] = max(from, missed-r.defs.Reach())
		}
	}
}
