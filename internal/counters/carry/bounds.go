package carry

import (
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A max or a min forgets events for a carried copy that is more extreme, and its twin keeps that copy's amount as their bound.
// The id of a carried copy says what it means to the twin:
//
//   - event.BoundPrefix is for a copy that is not known to lose there, or that flags the value already. Its bound stands whatever comes later, from any region.
//   - event.CarriedPrefix is for one that may be carried beside its winner, as a tip is. Such copies rank as usual, below the firm ones.
//   - event.KeptPrefix is for a correction, which must not displace one of those.

// noteBounds chooses among those for the copies of one id on one key.
func (j *judge) noteBounds(copies []keyedCopy) {
	corrected, group := false, copies[0].Shape.Group
	for i := 0; i < len(group.Features) && len(copies) > 1; i++ {
		if f := group.Features[i]; f.Carried != nil {
			j.eachEvent(f, copies, func(ranked []rankedCopy, _ feature.Extent) {
				bound := slices.IndexFunc(ranked, func(c rankedCopy) bool { return c.bounds })
				flags := bound > 0 && ranked[bound].Exceeds(f, &ranked[0].Change)
				corrected = corrected || flags
				j.noteTies(f, ranked)
				for _, c := range ranked[1:] {
					keepsFlag := flags && c.bounds && c.claim == ranked[bound].claim
					if row := &j.rows[c.row]; !keepsFlag && !c.claim.SameValue(&ranked[0].claim) && !slices.Contains(row.losesIn, f) {
						row.losesIn = append(row.losesIn, f)
					}
				}
			})
		}
	}
	for _, c := range copies {
		if row := &j.rows[c.row]; corrected && !c.bounds {
			row.kept, j.corrects = row.kept|1<<group.Slot, true
		}
	}
}

// divide returns the features for which a row is carried as a firm bound, and the others that it is carried for as a bound.
func (r *Row) divide(defs *feature.Set, e *event.Event) (firm, others feature.Selection) {
	others = defs.LifetimesCounting(e, r.Groups&^r.kept)
	for m := others.Groups(); m != 0; m &= m - 1 {
		for _, f := range defs.Group(m.First()).Features {
			isOwn := func(lost *feature.Feature) bool { return lost.Slot == f.Slot && lost.Bit == f.Bit }
			if f.Carried != nil && !slices.ContainsFunc(r.losesIn, isOwn) {
				firm[f.Slot] |= others[f.Slot] & f.Bits()
				others[f.Slot] &^= f.Bits()
			}
		}
	}
	return firm, others
}

func (j *judge) isCorrected(c *keyedCopy) bool {
	return j.rows[c.row].kept&(1<<c.Shape.Group.Slot) != 0
}

// willBound reports that the twin will have the amount of an event's winner. It is sure of that only if no loser is firm, or a winner is.
func (j *judge) willBound(winner *keyedCopy, equal, losers []rankedCopy) bool {
	isFirm := func(c rankedCopy) bool { return c.Firm }
	return !j.isCorrected(winner) && (slices.ContainsFunc(equal, isFirm) || !slices.ContainsFunc(losers, isFirm))
}

// noteStale takes the copies of one id on one key. A last_seen has no twin, and is flagged by the carried copies that have lost (record.Doubt).
// So a copy that has lost before it is carried, or may have, must be told from those.
func (j *judge) noteStale(copies []keyedCopy) {
	for _, f := range copies[0].Shape.Group.Features {
		for i := 0; i < len(copies) && f.Kind == feature.LastSeen; i++ {
			c, row := &copies[i], &j.rows[copies[i].row]
			beats := func(other keyedCopy) bool {
				return other.Features>>f.Bit&1 != 0 && other.Time < c.Time && c.Time-other.Time <= f.IDMemory
			}
			if !c.isReliedOnBy(f) && (row.given || slices.ContainsFunc(copies, beats)) {
				row.stale = append(row.stale, f)
			}
		}
	}
}
