package routing

import "slices"

// A giver keeps the rows of the keys that it gives away. If those keys later return to it, their history needn't be sent back.
// The definitions say which keys do, so that the giver and the taker agree. See journal/returning-keys.md.

// NoteOrigins must be called when a move begins. It notes which keys return to a shard that still has their rows.
func (r *Routing) NoteOrigins() {
	former, cuts := r.Origins, cutsOf(r.Ranges, r.Target, r.Origins)
	r.Origins, r.Returning = nil, nil
	for i, cut := range cuts {
		giver, taker := r.Ranges.ShardOf(cut.From), r.Target.ShardOf(cut.From)
		origin := giver
		if former != nil {
			origin = former.ShardOf(cut.From)
		}
		if giver != taker && origin == taker {
			r.Returning = append(r.Returning, Span{cut.From, cuts.last(i)})
		}
		if giver != taker {
			origin = giver
		}
		if !r.Target.Has(origin) {
			origin = taker
		}
		r.Origins = append(r.Origins, Range{cut.From, origin})
	}
	r.Origins = slices.CompactFunc(r.Origins, sameShard)
}

// ForgetOrigins must be called whenever a shard may have lost rows, since no origin can then be relied on.
func (r *Routing) ForgetOrigins() { r.Origins, r.Returning = nil, nil }

// Filled returns the arrivals with a note that a move's double writes begin at an entry.
func (as Arrivals) Filled(r *Routing, index uint64) Arrivals {
	next := slices.Clone(as)
	for i := range next {
		if next[i].Move == r.Began {
			next[i].Move, next[i].FilledAt = 0, index
		}
	}
	return next
}

// CameFromOrigin reports that the shard which last gave a key away has the key's rows in an entry.
func (as Arrivals) CameFromOrigin(hash, index uint64) bool {
	return slices.ContainsFunc(as, func(a Arrival) bool { return index < a.FilledAt && a.has(hash) })
}
