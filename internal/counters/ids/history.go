package ids

import (
	"math"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Copy is an encoded row, and the log entry that has it.
type Copy struct {
	Row   []byte
	Index uint64
}

// A heldCopy is a Copy that the Index may still have.
type heldCopy struct {
	position uint64
	shared   bool // another call has brought an equal one
}

// A history is what all the copies of one id come to on each key. One more costs the same however many there were.
type history struct {
	id     event.Hash
	keys   map[event.Hash]onKey // nil until they are gathered
	copies int                  // how many have gone into them

	earliest int64  // the time of any of those
	unlisted uint64 // the log entry that has that copy, if the id file must yet list it

	// An erasure changes which copies decide, so the chains are then made again from these and the older ones.
	held     []heldCopy
	erasures *event.Erasures
	renewals int

	hasOlder bool       // Older had the id when the keys were gathered
	listing  int        // of Older, when the copies under the id were last sought
	waiting  []*Pending // the first awaits a Lookup
	usedAt   uint64     // a position

	charged int // the keys that batches have in their Extra
	gone    int // the rows that have gone into the keys, and aren't held
}

// onKey is a history's part of one key.
type onKey struct {
	chains chains
	name   event.Hash
	sought bool // its older copies are among them, or on their way
	due    bool // the id file must list it by its name
}

// A Lookup asks for the copies of an id that the Index no longer has.
type Lookup struct {
	Sought
	history *history
}

func (h *history) stale(x *Index, q *question) bool {
	return h.keys == nil || h.erasures != q.rules.Erasures || h.renewals != x.renewals
}

// gather starts a history afresh from the copies that are held.
func (h *history) gather(x *Index, rules *record.Rules, held []heldCopy) {
	if h.erasures, h.renewals, h.copies = rules.Erasures, x.renewals, 0; h.keys == nil {
		h.keys = map[event.Hash]onKey{}
	}
	clear(h.keys)
	h.earliest = math.MaxInt64
	var row located
	for _, c := range held {
		if c.position >= x.table.oldest {
			b := x.rowAt(c.position, &row)
			h.addCounted(x, rules, &row.Row, arrival{index: b.Index, shared: c.shared})
		}
	}
}

// addCounted takes in a copy that has been counted already. Doing so twice changes no chain.
func (h *history) addCounted(x *Index, rules *record.Rules, row *event.Row, a arrival) {
	h.copies, h.earliest = h.copies+1, min(h.earliest, row.Event.Time)
	a.sender = row.Event.Sender
	for i := range x.changesOf(rules, row) {
		a.Change = &x.scratch.changes[i]
		k := h.keys[a.Key]
		k.chains = k.chains.add(&a)
		h.keys[a.Key] = k
	}
}

func (x *Index) changesOf(rules *record.Rules, row *event.Row) []record.Change {
	x.scratch.changes = rules.AppendChanges(x.scratch.changes[:0], row)
	return x.scratch.changes
}

// lacksOlder reports whether a row can't be judged without a look-up.
func (h *history) lacksOlder(x *Index, q *question) bool {
	if h.stale(x, q) {
		h.gather(x, q.rules, h.held)
		h.hasOlder = x.Older.MayHave(h.id, math.MinInt64, math.MaxInt64)
		return h.hasOlder
	}
	return h.hasOlder && slices.ContainsFunc(x.changesOf(q.rules, &q.row.Row), func(c record.Change) bool {
		return !h.keys[c.Key].sought && (h.listing != x.listing || x.Older.MayHave(Name(&q.row.Event, &c), math.MinInt64, math.MaxInt64))
	})
}

// Relist says that Older may now list a copy under its id, and no longer by its key.
func (x *Index) Relist() { x.listing++ }

// Renew says that Older has been made again after an erasure, and may name other copies than it did.
func (x *Index) Renew() { x.renewals++ }

// Wanted returns the look-ups that have become necessary since it was last called. Each is for all the rows that wait by now.
func (x *Index) Wanted() []*Lookup {
	wanted := x.wanted
	x.wanted = nil
	for _, l := range wanted {
		l.history.listing = x.listing
		for _, p := range l.history.waiting {
			q := p.decoded(&x.scratch.waiting)
			for _, c := range x.changesOf(q.rules, &q.row.Row) {
				if k := l.history.keys[c.Key]; !k.sought {
					k.sought, l.Names = true, append(l.Names, Name(&q.row.Event, &c))
					l.history.keys[c.Key] = k
				}
			}
		}
	}
	return wanted
}

func (x *Index) want(h *history) {
	x.wanted = append(x.wanted, &Lookup{Sought{ID: h.id}, h})
}

// Resolve takes the older copies of a look-up's id, and gives the verdicts that waited for them. visit may be nil.
// For any that need more, as after a Renew, another look-up is Wanted.
func (x *Index) Resolve(l *Lookup, older []Copy, visit func(*Verdict)) {
	h := l.history
	var row event.Row
	for _, c := range older {
		_, _ = row.Decode(c.Row) // it has been decoded before
		h.addCounted(x, h.waiting[0].question.rules, &row, arrival{index: c.Index})
	}
	for ; len(h.waiting) > 0; h.waiting = h.waiting[1:] {
		q := h.waiting[0].decoded(&x.scratch.waiting)
		if h.lacksOlder(x, &q) {
			x.want(h)
			return
		}
		v := h.decide(x, &q)
		x.waiting--
		if h.waiting[0].verdict.Store(&v); visit != nil {
			visit(&v)
		}
	}
	h.waiting = nil
	x.shrink(h)
}

// End is for an index that takes no more rows of an id, and tells Keep of its earliest copy and of the names in its history.
func (x *Index) End(id event.Hash) {
	h := x.histories.byID[id]
	if h == nil {
		return
	}
	if h.unlisted != 0 {
		x.keep(EarliestName(id), Complete)
		x.keep(EarliestName(id), h.unlisted)
	}
	var entries []uint64
	for _, k := range h.keys {
		if k.due {
			entries = k.chains.appendEntries(append(entries[:0], Complete))
			slices.Sort(entries)
			for _, index := range slices.Compact(entries) {
				x.keep(k.name, index)
			}
		}
	}
	*h = history{}
	delete(x.histories.byID, id)
}

// EndAll is End for every id.
func (x *Index) EndAll() {
	for id := range x.histories.byID {
		x.End(id)
	}
}

func (x *Index) consult(h *history, q *question) Verdict {
	if h.waiting == nil {
		if !h.lacksOlder(x, q) {
			v := h.decide(x, q)
			h.charge(q, len(h.keys))
			x.shrink(h)
			return v
		}
		x.want(h)
	}
	p := &Pending{question: *q, at: q.row.at}
	p.question.row, h.waiting = nil, append(h.waiting, p)
	x.waiting++
	h.charge(q, max(h.charged, len(h.keys))+bits.OnesCount64(uint64(q.row.Families)))
	return Verdict{Row: q.ordinal, Pending: p}
}

// decide judges a row whose older copies the history has.
func (h *history) decide(x *Index, q *question) Verdict {
	v := h.judge(x, q)
	if q.adds {
		h.held = append(h.held, heldCopy{position: q.position()})
	} else {
		h.gone++
	}
	return v
}

func (h *history) judge(x *Index, q *question) Verdict {
	v := Verdict{Row: q.ordinal, Unseen: new([feature.MaxFamilies]uint8)}
	byKey := h.copies >= fewCopies
	if q.adds {
		if h.copies++; byKey {
			x.keep(q.id(), ByKey)
		} else {
			x.keep(q.id(), q.batch.Index)
		}
		if q.row.Event.Time < h.earliest {
			if h.earliest = q.row.Event.Time; byKey {
				h.unlisted = q.batch.Index
			}
		}
	}
	for i := range x.changesOf(q.rules, &q.row.Row) {
		a := arrival{Change: &x.scratch.changes[i], sender: q.row.Event.Sender, index: q.batch.Index}
		k, family := h.keys[a.Key], a.Shape.Family
		if q.adds {
			a.changes = &x.scratch.made
			if k.chains, k.sought = k.chains.add(&a), true; byKey && !k.due {
				k.name, k.due = Name(&q.row.Event, a.Change), true
			}
			h.keys[a.Key] = k
		}
		if c := k.chains.near(anyCopy, &a); c != nil && (c.shared || c.sender != a.sender) {
			v.Duplicate |= 1 << family.Slot
		}
		for m := a.Features; m != 0; m &= m - 1 {
			bit := uint8(bits.TrailingZeros8(m))
			if c := k.chains.near(bit, &a); c == nil || c.first.time < family.Features[bit].WindowStart(q.asOf) {
				v.Unseen[family.Slot] |= 1 << bit
			}
		}
	}
	if v.Changes, x.scratch.made = x.scratch.made, x.scratch.made[:0]; !x.Fleeting {
		v.Changes = append([]record.Change(nil), v.Changes...)
	}
	return v
}
