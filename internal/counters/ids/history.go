package ids

import (
	"bytes"
	"math/bits"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A Copy is an encoded row, and the log entry that has it.
type Copy struct {
	Row   []byte
	Index uint64
}

// A history is what all the copies of one id come to on each key. One more costs the same however many there were.
type history struct {
	id       event.Hash
	erasures *event.Erasures // under which the chains were made; they are nil until then
	chains   map[event.Hash]chains

	// The chains can be made again from these: the copies that decided something, and the last one.
	copies []Copy
	latest Copy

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

func (c Copy) clone() Copy { return Copy{bytes.Clone(c.Row), c.Index} }

func (x *Index) begin(id event.Hash, copies []Copy, hasOlder bool) *history {
	h := &history{id: id}
	for _, c := range copies {
		h.copies = append(h.copies, c.clone())
	}
	if hasOlder {
		h.lookup = &Lookup{ID: id, history: h}
		x.wanted = append(x.wanted, h.lookup)
	}
	x.histories.byID[id] = h
	return h
}

// Wanted returns the look-ups that have become necessary since it was last called.
func (x *Index) Wanted() []*Lookup {
	wanted := x.wanted
	x.wanted = nil
	return wanted
}

// Resolve takes the older copies of a look-up's id, and gives the verdicts that waited for them. visit may be nil.
func (x *Index) Resolve(l *Lookup, older []Copy, visit func(*Verdict)) {
	h := l.history
	h.copies, h.lookup = append(h.copies, older...), nil
	for _, p := range l.waiting {
		var row located
		row.at = p.question.row.at
		row.size, _ = row.Decode(p.question.batch.Rows[row.at:])
		q := p.question
		q.row = &row
		v := x.decide(h, &q)
		if p.verdict.Store(&v); visit != nil {
			visit(&v)
		}
	}
	l.history, l.waiting = nil, nil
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
	if h.lookup == nil {
		return x.decide(h, q)
	}
	p := &Pending{question: *q}
	p.question.row = &located{at: q.row.at}
	h.lookup.waiting = append(h.lookup.waiting, p)
	return Verdict{Row: q.ordinal, Pending: p}
}

func (x *Index) decide(h *history, q *question) Verdict {
	if h.chains == nil || h.erasures != q.rules.Erasures {
		h.rebuild(x, q.rules, h.copies)
		h.addAll(x, q.rules, []Copy{h.latest})
	}
	v, decisive := h.judge(x, q)
	if decisive {
		h.copies = append(h.copies, q.copy().clone())
		x.keep(h.id, q.batch.Index)
	} else if q.adds {
		h.latest = Copy{append(h.latest.Row[:0], q.copy().Row...), q.batch.Index}
	}
	return v
}

// rebuild makes the chains from copies that have been counted already.
func (h *history) rebuild(x *Index, rules *record.Rules, copies []Copy) {
	if h.erasures = rules.Erasures; h.chains == nil {
		h.chains = map[event.Hash]chains{}
	}
	clear(h.chains)
	h.addAll(x, rules, copies)
}

func (h *history) addAll(x *Index, rules *record.Rules, copies []Copy) {
	var row event.Row
	for _, c := range copies {
		if _, err := row.Decode(c.Row); err != nil { // there is no latest copy yet
			continue
		}
		x.scratch.changes = rules.AppendChanges(x.scratch.changes[:0], &row)
		for i := range x.scratch.changes {
			a := arrival{Change: &x.scratch.changes[i], sender: row.Event.Sender, index: c.Index, memory: rules.Defs.IDMemory}
			h.chains[a.Key] = h.chains[a.Key].add(&a)
		}
	}
}

// judge also reports whether the row decided anything, so that the chains couldn't be made again without it.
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
