package inline

import (
	"iter"

	"example.com/velocity/internal/counts/table"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// walkedPending is how many of a key's oldest pending copies are found by walking. Later ones are indexed.
const walkedPending = 8

// queues holds the pending copies that aren't in cells.
type queues struct {
	heads table.Pool[Queue]
	held  table.Pool[Held]
	byKey table.Index
	byID  table.Index
}

// A Queue is one key's pending copies, in order of arrival.
type Queue struct {
	key               event.Hash
	self, first, last table.Ref
	length            int32
}

// Len returns the number of copies. A nil Queue has none.
func (q *Queue) Len() int {
	if q == nil {
		return 0
	}
	return int(q.length)
}

// A Held is a pending copy, with what was last found out about it.
type Held struct {
	Fact feature.Fact

	self, queue, prev, next table.Ref
	indexed                 bool

	// Prior covers the batch view of that epoch, and the live views up to that log index.
	Epoch   Epoch
	Applied uint64
	Prior   tally.Prior
}

// of returns a key's queue, or nil.
func (p *queues) of(key event.Hash) *Queue {
	for r := range p.byKey.Candidates(key.Hi) {
		if q := p.heads.At(r); q.key == key {
			return q
		}
	}
	return nil
}

// add appends a copy to q, which is nil or the key's queue, and returns the queue.
func (p *queues) add(q *Queue, key event.Hash, fact *feature.Fact) *Queue {
	if q == nil {
		var r table.Ref
		r, q = p.heads.Take()
		*q = Queue{key: key, self: r}
		p.byKey.Insert(key.Hi, r)
	}
	r, h := p.held.Take()
	h.Fact, h.Epoch = *fact, 0
	h.self, h.queue, h.prev, h.next, h.indexed = r, q.self, q.last, 0, q.length >= walkedPending
	if h.indexed {
		p.byID.Insert(key.Hi+fact.ID.Hi, r)
	}
	if q.last == 0 {
		q.first = r
	} else {
		p.held.At(q.last).next = r
	}
	q.last = r
	q.length++
	return q
}

// remove takes a copy out of its queue. Both stay readable until the next add.
func (p *queues) remove(q *Queue, h *Held) {
	if h.prev == 0 {
		q.first = h.next
	} else {
		p.held.At(h.prev).next = h.next
	}
	if h.next == 0 {
		q.last = h.prev
	} else {
		p.held.At(h.next).prev = h.prev
	}
	if h.indexed {
		p.byID.Delete(q.key.Hi+h.Fact.ID.Hi, h.self)
	}
	p.held.Give(h.self)
	q.length--
	if q.length == 0 {
		p.byKey.Delete(q.key.Hi, q.self)
		p.heads.Give(q.self)
	}
}

// All yields the copies of a queue, which may be nil.
func (p *Pending) All(q *Queue) iter.Seq[*Held] {
	return func(yield func(*Held) bool) {
		if q == nil {
			return
		}
		for r := q.first; r != 0 && yield(p.queues.held.At(r)); {
			r = p.queues.held.At(r).next
		}
	}
}

// After yields the copies of a queue that came after the newest one that matches, or all if none does.
func (p *Pending) After(q *Queue, matches func(*Held) bool) iter.Seq[*Held] {
	return func(yield func(*Held) bool) {
		if q == nil {
			return
		}
		var first table.Ref
		for r := q.last; r != 0 && !matches(p.queues.held.At(r)); r = p.queues.held.At(r).prev {
			first = r
		}
		for r := first; r != 0 && yield(p.queues.held.At(r)); {
			r = p.queues.held.At(r).next
		}
	}
}

// Find returns the copy with that very fact, or nil, and whether the queue has another copy of its id.
func (p *Pending) Find(q *Queue, fact *feature.Fact) (same *Held, other bool) {
	if q == nil {
		return nil, false
	}
	check := func(h *Held) {
		if h.Fact.ID != fact.ID {
			return
		}
		if h.Fact == *fact {
			same = h
		} else {
			other = true
		}
	}
	// A copy that isn't indexed arrived among the first few, and has only moved forward since.
	r := q.first
	for range min(q.length, walkedPending) {
		h := p.queues.held.At(r)
		check(h)
		r = h.next
	}
	if r != 0 {
		for r := range p.queues.byID.Candidates(q.key.Hi + fact.ID.Hi) {
			if h := p.queues.held.At(r); h.queue == q.self {
				check(h)
			}
		}
	}
	return same, other
}

func (p *queues) bytes() int64 {
	return p.byKey.Bytes() + p.byID.Bytes() + p.heads.Bytes() + p.held.Bytes()
}

func (p *queues) free() {
	p.byKey.Free()
	p.byID.Free()
	p.heads.Free()
	p.held.Free()
}
