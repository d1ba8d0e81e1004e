package fold

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// Package carry lets an old row expire if no lifetime feature needs it at that time. A late copy can change that: it loses to the
// row, and would count once that had gone, or it displaces a better event, so that the row steps in.
// A fold sees both happen, and has such rows logged again. Each replica's does, since their logs expire at different times.

// judgedEarly is how much sooner a fold takes an entry for judged than carry does. It is well over the slack of their horizons.
const judgedEarly = feature.Hour

// lastJudged returns an entry after which carry has judged none without this fold's rows. It is zero if no row needs a rescue.
func (f *Fold) lastJudged() uint64 {
	if !f.rescues() || len(f.pieces) == 0 {
		return 0
	}
	return f.Log.Before(f.Horizon+judgedEarly-f.Rules.Defs.Reach(), f.pieces[0].index)
}

func (f *Fold) rescues() bool { return f.Rescue != nil && f.Rules.Lifetimes != 0 }

// mayNeedRescue reports that an older copy has been judged, or is a loose bound.
func (f *Fold) mayNeedRescue(c ids.Copy) bool {
	if c.Index <= f.judged || !f.rescues() {
		return c.Index <= f.judged
	}
	var row event.Row
	_, _ = row.Decode(c.Row) // it has been decoded before
	return isLoose(&row.Event)
}

// A rescue takes the copies of one id at a time.
type rescue struct {
	*lane
	copies []lifetimeCopy
	rows   []byte // that are to be logged again
}

// A lifetimeCopy is what a row asks of one key of a lifetime group.
type lifetimeCopy struct {
	record.Change
	ids.Copy
	loose bool // as by isLoose
}

func (r *rescue) add(c ids.Copy) {
	var row event.Row
	_, _ = row.Decode(c.Row) // it has been decoded before
	r.changes = r.Rules.AppendChanges(r.changes[:0], &row)
	for _, change := range r.changes {
		if change.Shape.Group.IsLifetime {
			r.copies = append(r.copies, lifetimeCopy{change, c, isLoose(&row.Event)})
		}
	}
}

// endID rescues the judged copies that some events rest on: the winner, and any that may link the others to it.
func (r *rescue) endID(wanted func(*feature.Feature, lifetimeCopy) bool) {
	slices.SortStableFunc(r.copies, func(a, b lifetimeCopy) int { return a.Key.Compare(b.Key) })
	for rest := r.copies; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Key == rest[0].Key {
			n++
		}
		var needed []lifetimeCopy
		corrected := false
		for _, f := range rest[0].Shape.Group.Features {
			counted := slices.DeleteFunc(slices.Clone(rest[:n]), func(c lifetimeCopy) bool { return c.Features>>f.Bit&1 == 0 || f.CarriedOf != nil })
			for ranked, extent := range feature.EventsOf(f, counted, func(c lifetimeCopy) feature.Claim { return c.Claim(f) }) {
				if slices.ContainsFunc(ranked, func(c lifetimeCopy) bool { return wanted(f, c) }) {
					needed = r.appendJudged(needed, f, ranked, extent.Last-extent.First > f.IDMemory)
					corrected = corrected || correctsBound(f, ranked)
					r.makeFirm(f, ranked)
				}
			}
		}
		for _, c := range needed {
			var row event.Row
			_, _ = row.Decode(c.Row) // it has been decoded before
			r.rows = event.AppendRow(r.rows, 0, 1<<c.Shape.Group.Slot, rescued(&row.Event, corrected))
		}
		rest = rest[n:]
	}
	r.copies = r.copies[:0]
}

// rescued returns a copy to be logged again. If its event corrects a bound, it has event.KeptPrefix already.
func rescued(e *event.Event, corrects bool) []byte {
	if !corrects || e.Bounds() {
		return e.Bytes()
	}
	kept := e.AppendCarried(nil, e.Present(), event.KeptPrefix, e.Tags())
	if stamp, found := e.Stamp(); found {
		return stamp.Append(kept, e.Time)
	}
	return kept
}

// correctsBound reports that an event's winner was logged after a more extreme copy had come to bound a max or a min.
func correctsBound(f *feature.Feature, ranked []lifetimeCopy) bool {
	if f.Carried == nil {
		return false
	}
	bound := slices.IndexFunc(ranked, func(c lifetimeCopy) bool { return c.Bounds(f) })
	return bound > 0 && ranked[bound].Index < ranked[0].Index && ranked[bound].Exceeds(f, &ranked[0].Change)
}

// appendJudged appends an event's winner, or all its copies, unless an equal one is appended already or has yet to be judged.
func (r *rescue) appendJudged(dst []lifetimeCopy, f *feature.Feature, ranked []lifetimeCopy, all bool) []lifetimeCopy {
	for i := 0; i == 0 || all && i < len(ranked); i++ {
		c := ranked[i]
		equals := func(other lifetimeCopy) bool { return other.Features>>f.Bit&1 != 0 && other.Claim(f) == c.Claim(f) }
		if !slices.ContainsFunc(dst, equals) && !slices.ContainsFunc(ranked, func(other lifetimeCopy) bool { return other.Index > r.judged && equals(other) }) {
			dst = append(dst, c)
		}
	}
	return dst
}

func (r *rescue) end() {
	if len(r.rows) > 0 {
		r.Rescue(r.rows)
	}
}

// rescueWinners takes the fold's copies of some ids, and the older copies of those among them that have one which mayNeedRescue.
func (l *lane) rescueWinners(places []copyPlace, older map[event.Hash][]ids.Copy) {
	r := rescue{lane: l}
	for len(older) > 0 && len(places) > 0 {
		own := places[:nextID(places, 1)]
		if copies := older[l.idAt(own[0])]; copies != nil {
			for _, c := range copies {
				r.add(c)
			}
			for _, place := range own {
				r.add(ids.Copy{Row: l.rowsAt(place), Index: l.pieces[place.piece].index})
			}
			r.endID(func(_ *feature.Feature, c lifetimeCopy) bool { return c.Index >= l.pieces[0].index })
		}
		places = places[len(own):]
	}
	r.end()
}

// rescueBest takes contests that have been decided.
func (l *lane) rescueBest(contests []*contest) error {
	var sought []ids.Sought
	byID := map[event.Hash][]*contest{}
	for _, c := range contests {
		for _, best := range c.best() {
			sought, byID[best.id] = append(sought, ids.SoughtNear(best.id, best.names)), append(byID[best.id], c)
		}
	}
	found, err := l.Base.IDs.Copies(pacedLog{l.Log, l.Pace}, sought)
	if err != nil {
		return err
	}
	own := map[event.Hash][]ids.Copy{}
	err = l.eachRow(0, len(l.pieces), func(piece int, _, at uint32, row *event.Row) {
		if id := row.Event.Copy.ID(); byID[id] != nil {
			own[id] = append(own[id], ids.Copy{Row: l.pieces[piece].rows[at:], Index: l.pieces[piece].index})
		}
	})
	r := rescue{lane: l}
	for i := 0; i < len(sought) && err == nil; i++ {
		id := sought[i].ID
		if byID[id] == nil {
			continue
		}
		for _, c := range slices.Concat(found[i].Copies, own[id]) {
			r.add(c)
		}
		r.endID(func(f *feature.Feature, one lifetimeCopy) bool {
			return slices.ContainsFunc(byID[id], func(c *contest) bool { return c.Feature == f && c.key == one.Key })
		})
		delete(byID, id)
	}
	r.end()
	return err
}
