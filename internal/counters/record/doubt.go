package record

import (
	"slices"

	"example.com/velocity/internal/model/feature"
)

// A Doubt finds the bound of the events that a key's lifetime last_seen has forgotten. It forgets those for two later ones, so the bound
// matters once corrections have moved two carried events back. It goes by whole seconds, since a history may have only those.
type Doubt [2]struct {
	id     uint64 // as in a Change
	second int64
}

func wholeSecond(time int64) int64 { return time - time%feature.Second }

// IsMovedBack reports that one of the other copies of its id takes a copy's event out of its second.
func (c *Change) IsMovedBack(f *feature.Feature, others []Change) bool {
	return slices.ContainsFunc(others, func(other Change) bool {
		return other.Key == c.Key && (c.Features&other.Features)>>f.Bit&1 != 0 && other.Time < wholeSecond(c.Time) && c.Time-other.Time <= f.IDMemory
	})
}

// Note takes a copy that IsMovedBack, and that the feature HasReliedOn.
func (d *Doubt) Note(id uint64, time int64) {
	switch second := wholeSecond(time); {
	case d[0].id == id:
		d[0].second = max(d[0].second, second)
	case second > d[0].second:
		d[1] = d[0]
		d[0].id, d[0].second = id, second
	case second > d[1].second:
		d[1].id, d[1].second = id, second
	}
}

// Bound returns the time before which the key may have forgotten events, or zero.
func (d *Doubt) Bound() int64 { return d[1].second }

// Doubt drops the events that a forgotten one may beat. If that leaves none, the list is unsure until a later event comes.
func (l *Shortlist) Doubt(d *Doubt) {
	if d.Bound() != 0 {
		l.ranking.merge(&Ranking{bucket: l.ranking.bucket, more: true, scores: [ranked]int64{d.Bound()}})
	}
}
