package ids

import (
	"math"
	"math/bits"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Copy is an encoded row, and the log entry that has it.
type Copy struct {
	Row   []byte
	Index uint64

	shared bool // another call has brought an equal one
}

// A heldCopy is a Copy that the Index may still have.
type heldCopy struct {
	position uint64
	shared   bool
}

// A history is what all the copies of one id come to on each key. One more costs the same however many there were.
type history struct {
	id     event.Hash
	chains map[event.Hash]chains // nil until they are made from copies
	copies []Copy

	// An erasure changes which copies decide, so the chains are then made again from these and the older ones.
	held     []heldCopy
	erasures *event.Erasures
	renewals int

	lookup *Lookup // nil unless its older copies are awaited
	usedAt uint64  // a position
}

// A Lookup asks for the copies of an id that the Index no longer has.
type Lookup struct {
	ID      event.Hash
	history *history
	waiting []*Pending
}

// histories last until the rows that used them have been dropped.
type histories struct {
	byID map[event.Hash]*history
	uses []use // oldest first
}

type use struct {
	history  *history
	position uint64
}

func (hs *histories) use(h *history, position uint64) {
	if h.usedAt != position {
		h.usedAt, hs.uses = position, append(hs.uses, use{h, position})
	}
}

func (hs *histories) expire(oldest uint64) {
	for len(hs.uses) > 0 && hs.uses[0].position < oldest {
		if h := hs.uses[0].history; h.usedAt < oldest && hs.byID[h.id] == h {
			delete(hs.byID, h.id)
		}
		hs.uses[0], hs.uses = use{}, hs.uses[1:]
	}
}

// gather starts a history afresh from the copies that are held, and asks for any older ones.
func (x *Index) gather(h *history) {
	h.chains, h.copies, h.renewals = nil, x.appendCopies(nil, h.held), x.renewals
	if x.Older.MayHave(h.id, math.MinInt64, math.MaxInt64) {
		h.lookup = &Lookup{ID: h.id, history: h}
		x.wanted = append(x.wanted, h.lookup)
	}
}

func (x *Index) appendCopies(dst []Copy, held []heldCopy) []Copy {
	var row located
	for _, c := range held {
		if c.position >= x.table.oldest {
			b := x.rowAt(c.position, &row)
			dst = append(dst, Copy{b.Rows[row.at:][:row.size], b.Index, c.shared})
		}
	}
	return dst
}

// Renew says that Older has been made again after an erasure, and may name other copies than it did.
func (x *Index) Renew() { x.renewals++ }

// Wanted returns the look-ups that have become necessary since it was last called.
func (x *Index) Wanted() []*Lookup {
	wanted := x.wanted
	x.wanted = nil
	return wanted
}

// Resolve takes the older copies of a look-up's id, and gives the verdicts that waited for them. visit may be nil.
// If Renew has come between, the look-up is Wanted again instead.
func (x *Index) Resolve(l *Lookup, older []Copy, visit func(*Verdict)) {
	h := l.history
	if h.renewals != x.renewals {
		h.renewals, x.wanted = x.renewals, append(x.wanted, l)
		return
	}
	h.copies, h.lookup = append(h.copies, older...), nil
	for _, p := range l.waiting {
		var row located
		row.at = p.question.row.at
		row.size, _ = row.Decode(p.question.batch.Rows[row.at:])
		q := p.question
		q.row = &row
		v := x.decide(h, &q)
		if q.adds {
			h.copies = append(h.copies, q.copy()) // the next may be under other erasures
		}
		if p.verdict.Store(&v); visit != nil {
			visit(&v)
		}
	}
	l.history, l.waiting, h.copies = nil, nil, nil
}

// End is for an index that takes no more rows of an id, and tells Keep of the last copies in its history.
func (x *Index) End(id event.Hash) {
	if h := x.histories.byID[id]; h != nil {
		for _, list := range h.chains {
			for i := range list {
				x.keep(id, list[i].lastIndex)
			}
		}
		*h = history{}
		delete(x.histories.byID, id)
	}
}

// EndAll is End for every id.
func (x *Index) EndAll() {
	for id := range x.histories.byID {
		x.End(id)
	}
}

func (x *Index) consult(h *history, q *question) Verdict {
	x.histories.use(h, x.table.end)
	if h.lookup == nil && (h.chains == nil || h.erasures != q.rules.Erasures || h.renewals != x.renewals) {
		x.gather(h)
	}
	if q.adds {
		for len(h.held) > 0 && h.held[0].position < x.table.oldest {
			h.held = h.held[1:]
		}
		h.held = append(h.held, heldCopy{position: q.position()})
	}
	if h.lookup == nil {
		v := x.decide(h, q)
		h.copies = nil
		return v
	}
	p := &Pending{question: *q}
	p.question.row = &located{at: q.row.at}
	h.lookup.waiting = append(h.lookup.waiting, p)
	return Verdict{Row: q.ordinal, Pending: p}
}

func (x *Index) decide(h *history, q *question) Verdict {
	if h.chains == nil || h.erasures != q.rules.Erasures {
		h.rebuild(x, q.rules, h.copies)
	}
	v, decisive := h.judge(x, q)
	if decisive {
		x.keep(h.id, q.batch.Index)
	}
	return v
}

// rebuild makes the chains from copies that have been counted already.
func (h *history) rebuild(x *Index, rules *record.Rules, copies []Copy) {
	if h.erasures = rules.Erasures; h.chains == nil {
		h.chains = map[event.Hash]chains{}
	}
	clear(h.chains)
	var row event.Row
	for _, c := range copies {
		_, _ = row.Decode(c.Row) // it has been decoded before
		x.scratch.changes = rules.AppendChanges(x.scratch.changes[:0], &row)
		for i := range x.scratch.changes {
			a := arrival{Change: &x.scratch.changes[i], sender: row.Event.Sender, shared: c.shared, index: c.Index, memory: rules.Defs.IDMemory}
			h.chains[a.Key] = h.chains[a.Key].add(&a)
		}
	}
}

// judge also reports whether the row decided anything, so that an id file must name it.
func (h *history) judge(x *Index, q *question) (v Verdict, decisive bool) {
	v = Verdict{Row: q.ordinal, Unseen: new([feature.MaxFamilies]uint8)}
	x.scratch.changes = q.rules.AppendChanges(x.scratch.changes[:0], &q.row.Row)
	for i := range x.scratch.changes {
		a := arrival{Change: &x.scratch.changes[i], sender: q.row.Event.Sender, index: q.batch.Index, memory: q.rules.Defs.IDMemory}
		list, family := h.chains[a.Key], a.Shape.Family
		if q.adds {
			a.changes = &v.Changes
			a.keep = func(index uint64) { x.keep(q.id(), index) }
			list = list.add(&a)
			h.chains[a.Key], decisive = list, decisive || a.decisive
		}
		if c := list.near(anyCopy, &a); c != nil && (c.shared || c.sender != a.sender) {
			v.Duplicate |= 1 << family.Slot
		}
		for m := a.Features; m != 0; m &= m - 1 {
			bit := uint8(bits.TrailingZeros8(m))
			if c := list.near(bit, &a); c == nil || c.first < family.Features[bit].WindowStart(q.asOf) {
				v.Unseen[family.Slot] |= 1 << bit
			}
		}
	}
	return v, decisive
}
