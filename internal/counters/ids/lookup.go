package ids

import (
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// olderCopies says which of an id's copies in Older a history has taken in.
type olderCopies struct {
	met     Need    // all such, but for those that are listed by name
	sought  nameSet // and all under these names, once a look-up has ended. It is nil unless some that were needed may have one
	relists int     // of the Index, at the last look-up
	// erasedMembers has, by key, the features in which one of them has lost its member to an unamended erasure.
	erasedMembers map[event.Hash]uint8
	unamended     *event.Erasures // as of the rows that they are for
}

// A Lookup asks for the copies of an id that the Index no longer has.
type Lookup struct {
	Sought
	history *history
	index   *Index
}

// needOf returns the copies that could be one event with a row, by way of any that the history has.
func (h *history) needOf(x *Index, q *question) Need {
	need := NeedOf(q.rules, &q.row.Row)
	if len(h.keys) == 0 {
		return need
	}
	for _, c := range x.changesOf(q.rules, &q.row.Row) {
		first, last := h.keys[c.Key].extent(&c)
		need = need.With(Need{first - c.Shape.Group.IDMemory, last + c.Shape.Group.IDMemory, need.Since})
	}
	return need
}

// lacksOlder reports whether a row can't be judged without a look-up. What one brings may show the event to be longer, and call for another.
func (h *history) lacksOlder(x *Index, q *question) bool {
	if h.stale(x, q) {
		h.gather(x, q.rules, h.held)
		h.older.unamended = q.unamended
	}
	if need := h.older.met.With(h.needOf(x, q)); need != h.older.met {
		if q.mayHaveOlder && h.older.met == noCopies || x.MayHave(h.id, need) {
			return true
		}
		h.older.met = need
	}
	return h.older.sought != nil && slices.ContainsFunc(x.changesOf(q.rules, &q.row.Row), func(c record.Change) bool {
		return h.older.lacks(x, stemOf(&q.row.Event, &c).near(h.keys[c.Key].extent(&c)))
	})
}

// lacks reports whether any of some names must be sought. Those that Older doesn't have needn't be.
func (o *olderCopies) lacks(x *Index, n Names) bool {
	for next := o.sought.firstWithout(n.stem, n.first); next <= n.last; next = o.sought.firstWithout(n.stem, next+1) {
		if o.relists != x.relists || x.MayHave(n.name(next), Names{n.stem, next, next}.need()) {
			return true
		}
		o.sought.put(n.stem, next)
	}
	return false
}

// Relist says that Older may now list a copy under its id's Key, and no longer by name.
func (x *Index) Relist() { x.relists++ }

// Renew says that Older has been made again after an erasure, and may name other copies than it did.
func (x *Index) Renew() { x.renewals++ }

func (x *Index) want(h *history) {
	x.wanted = append(x.wanted, &Lookup{Sought{ID: h.id, Need: h.older.met}, h, x})
}

// Wanted returns the look-ups that have become necessary since it was last called. Each is for all the rows that wait by now.
func (x *Index) Wanted() []*Lookup {
	wanted := x.wanted
	x.wanted = nil
	for _, l := range wanted {
		l.history.older.relists = x.relists
		if l.history.older.sought != nil {
			l.Names = make([]Names, 0, len(l.history.waiting))
		}
		for _, p := range l.history.waiting {
			q := p.decoded(&x.scratch.waiting)
			l.include(x, &q)
		}
	}
	return wanted
}

// include has a look-up serve a row. It seeks as far again as an event is known to reach, so that a long one takes few look-ups.
func (l *Lookup) include(x *Index, q *question) {
	h := l.history
	l.Need = l.Need.With(h.needOf(x, q))
	if h.older.sought == nil {
		return
	}
	for _, c := range x.changesOf(q.rules, &q.row.Row) {
		first, last := h.keys[c.Key].extent(&c)
		l.Names = h.older.sought.add(l.Names, stemOf(&q.row.Event, &c).near(2*first-last, 2*last-first))
	}
}

// Resolve takes what a look-up has found, and gives the verdicts that waited for it. visit may be nil.
// It reports whether that was all of them. For any that need more, another look-up is Wanted.
func (x *Index) Resolve(l *Lookup, found Found, visit func(*Verdict)) (all bool) {
	h := l.history
	if l.index != x { // that one has been replaced
		return true
	}
	if len(found.Copies) == 0 && !found.HasNames && x.acquit(h) {
		return true
	}
	h.takeIn(x, found)
	for ; len(h.waiting) > 0; h.waiting = h.waiting[1:] {
		q := h.waiting[0].decoded(&x.scratch.waiting)
		if h.lacksOlder(x, &q) {
			x.want(h)
			return false
		}
		v := h.decide(x, &q)
		x.waiting -= q.waitingBytes()
		h.waiting[0].verdict.Store(&v)
		if visit != nil {
			visit(&v)
		}
	}
	h.waiting = nil
	x.shrink(h)
	return true
}

// acquit ends a history that only a filter's error began, and takes its one row for new. It reports false if the history has any other.
func (x *Index) acquit(h *history) bool {
	p := h.waiting[0]
	q := &p.question
	if x.Keep != nil || !q.adds || len(h.waiting) > 1 || len(h.held)+h.copies > 0 || h.stale(x, q) {
		return false
	}
	_, free := x.table.find(x.scratch.found[:0], h.id)
	x.table.take(free, h.id, sole, q.batch.position+uint64(p.at))
	delete(x.histories.byID, h.id)
	*h = history{}
	x.waiting -= q.waitingBytes()
	p.verdict.Store(&simplyNew)
	return true
}

func (h *history) takeIn(x *Index, found Found) {
	var row event.Row
	for _, c := range found.Copies {
		_, _ = row.Decode(c.Row) // it has been decoded before
		h.addCounted(x, h.waiting[0].question.rules, &row, arrival{index: c.Index})
		if h.older.unamended != nil {
			h.older.noteErasedMembers(x.scratch.changes, &row.Event)
		}
	}
	h.older.met = found.Met
	if !found.HasNames {
		h.older.sought = nil
	} else if h.older.sought == nil {
		h.older.sought = nameSet{}
	}
}

// SoughtBy returns what some look-ups ask for.
func SoughtBy(lookups []*Lookup) []Sought {
	sought := make([]Sought, len(lookups))
	for i, l := range lookups {
		sought[i] = l.Sought
	}
	return sought
}
