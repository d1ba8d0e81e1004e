package audit

import (
	"math/bits"
	"unsafe"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

// Keys and ids are divided into parts by their first bits. A pass over the log takes as many parts as fit in memory.
const (
	partBits = 10
	parts    = 1 << partBits
)

func partOf(h event.Hash) int { return int(h.Hi >> (64 - partBits)) }

func firstOf(part int) event.Hash { return event.Hash{Hi: uint64(part) << (64 - partBits)} }

// A span is the parts from one, and before another.
type span struct{ from, to int }

var everything = span{0, parts}

func (s span) has(h event.Hash) bool { return s.from <= partOf(h) && partOf(h) < s.to }

// shrink gives up the last part, unless it is the only one.
func (s *span) shrink() bool {
	if s.to-s.from == 1 {
		return false
	}
	s.to--
	return true
}

// A table maps uniform hashes other than zero to values without pointers. Each part can be dropped by itself.
type table[V any] struct {
	slots [parts][]slot[V]
	used  [parts]int
	bytes int64
}

// A slot's hash is in two fields so that a small value fills the padding.
type slot[V any] struct {
	hi    uint64
	lo    uint32
	value V
}

func (s *slot[V]) empty() bool { return s.hi == 0 && s.lo == 0 }

// spread is odd, so multiplying by it loses nothing, and makes the high bits depend on all the others.
const spread = 0x9e3779b97f4a7c15

// home doesn't keep the hashes' order, or those that come sorted would pile up.
func home(hi uint64, slots int) int {
	at, _ := bits.Mul64(hi*spread, uint64(slots))
	return int(at)
}

// probe returns the slot that has a hash, or else the empty one where it belongs.
func probe[V any](slots []slot[V], hi uint64, lo uint32) *slot[V] {
	for at := home(hi, len(slots)); ; at++ {
		if at == len(slots) {
			at = 0
		}
		if s := &slots[at]; s.hi == hi && s.lo == lo || s.empty() {
			return s
		}
	}
}

func (t *table[V]) prefetch(lines *prefetch.List, part int, h event.Hash) {
	if slots := t.slots[part]; len(slots) > 0 {
		at := prefetch.Address(&slots[home(h.Hi, len(slots))])
		lines.Read(at)
		lines.Read(at + prefetch.LineSize)
	}
}

// find returns a hash's value, or nil.
func (t *table[V]) find(part int, h event.Hash) *V {
	if t.used[part] == 0 {
		return nil
	}
	if s := probe(t.slots[part], h.Hi, h.Lo); !s.empty() {
		return &s.value
	}
	return nil
}

// take returns a hash's value, which is zero if it is new. It is valid until the next call.
func (t *table[V]) take(part int, h event.Hash) (value *V, isNew bool) {
	if 5*(t.used[part]+1) > 4*len(t.slots[part]) {
		t.grow(part)
	}
	s := probe(t.slots[part], h.Hi, h.Lo)
	if isNew = s.empty(); isNew {
		s.hi, s.lo = h.Hi, h.Lo
		t.used[part]++
	}
	return &s.value, isNew
}

func (t *table[V]) grow(part int) {
	larger := offheap.Zeroed[slot[V]](offheap.ForJobs, len(t.slots[part])*3/2+2)
	for i := range t.slots[part] {
		if s := &t.slots[part][i]; !s.empty() {
			*probe(larger, s.hi, s.lo) = *s
		}
	}
	t.replace(part, larger)
}

func (t *table[V]) replace(part int, slots []slot[V]) {
	t.bytes += int64(len(slots)-len(t.slots[part])) * int64(unsafe.Sizeof(slot[V]{}))
	offheap.Free(t.slots[part])
	t.slots[part] = slots
}

func (t *table[V]) values(part int) (all []V) {
	for i := range t.slots[part] {
		if s := &t.slots[part][i]; !s.empty() {
			all = append(all, s.value)
		}
	}
	return all
}

func (t *table[V]) drop(part int) {
	if t.used[part] > 0 {
		t.replace(part, nil)
		t.used[part] = 0
	}
}

// free empties the table.
func (t *table[V]) free() {
	for part := range parts {
		t.drop(part)
	}
}
