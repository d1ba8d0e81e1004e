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

// Pending holds the copies that a replica has stored and its log hasn't brought yet. The zero value is empty.
type Pending struct {
	byKey  table.Index
	byID   table.Index
	queues table.Pool[Queue]
	held   table.Pool[Held]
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

	// Prior covers the batch view of that epoch, and the live views up to that log index. Epoch 0 is none.
	Epoch, Applied uint64
	Prior          tally.Prior
}

// Queue returns a key's queue, or nil. It is valid until the key's last copy is removed.
func (p *Pending) Queue(key event.Hash) *Queue {
	for r := range p.byKey.Candidates(key.Hi) {
		if q := p.queues.At(r); q.key == key {
			return q
		}
	}
	return nil
}

// Add appends a copy to q, which is nil or the key's queue, and returns the queue.
func (p *Pending) Add(q *Queue, key event.Hash, fact *feature.Fact) *Queue {
	if q == nil {
		var r table.Ref
		r, q = p.queues.Take()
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

// Remove takes a copy out of its queue. The copy stays readable until the next Add.
func (p *Pending) Remove(q *Queue, h *Held) {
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
	if q.length--; q.length == 0 {
		p.byKey.Delete(q.key.Hi, q.self)
		p.queues.Give(q.self)
	}
}

// All yields the copies of a queue, which may be nil.
func (p *Pending) All(q *Queue) iter.Seq[*Held] {
	return func(yield func(*Held) bool) {
		if q == nil {
			return
		}
		for r := q.first; r != 0 && yield(p.held.At(r)); {
			r = p.held.At(r).next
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
		h := p.held.At(r)
		check(h)
		r = h.next
	}
	if r != 0 {
		for r := range p.byID.Candidates(q.key.Hi + fact.ID.Hi) {
			if h := p.held.At(r); h.queue == q.self {
				check(h)
			}
		}
	}
	return same, other
}

// Len returns the number of copies on all keys.
func (p *Pending) Len() int { return p.held.InUse() }

// Bytes returns the memory in use.
func (p *Pending) Bytes() int64 {
	return p.byKey.Bytes() + p.byID.Bytes() + p.queues.Bytes() + p.held.Bytes()
}

// Free empties the set, and gives its memory back.
func (p *Pending) Free() {
	p.byKey.Free()
	p.byID.Free()
	p.queues.Free()
	p.held.Free()
}
