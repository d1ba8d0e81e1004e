package event

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A markIndex leads from a mark to the positions that may have it. It only grows, and readers take no lock.
// Sequences that go on differently can share one, since each checks the positions against its own tombstones.
type markIndex struct {
	adding sync.Mutex
	// Each part grows by itself, and at a load of its own, so that no addition takes long.
	parts [markParts]atomic.Pointer[markTable]
	// filter is a Bloom filter, which takes one load. With 40,000 tombstones it errs for one mark in 400, and with 400,000 for one in 3.
	filter [1 << 14]atomic.Uint64
}

const markParts, leastSlots = 256, 8

// A markTable is open addressing.
type markTable struct {
	slots []atomic.Uint64 // a mark's Lo, and then its position plus 1
	used  int
}

func (x *markIndex) filterBits(lo uint32) (word *atomic.Uint64, bits uint64) {
	return &x.filter[lo%uint32(len(x.filter))], 1<<(lo>>26) | 1<<(lo>>20%64) | 1<<(lo>>14%64)
}

func (x *markIndex) mayHave(lo uint32) bool {
	word, bits := x.filterBits(lo)
	return word.Load()&bits == bits
}

func (x *markIndex) mayHaveAny(lows []uint32) bool {
	return slices.ContainsFunc(lows, func(lo uint32) bool { return x.mayHave(lo) })
}

// add takes the tombstones from some position on.
func (x *markIndex) add(first int, list TombstoneList) {
	x.adding.Lock()
	defer x.adding.Unlock()
	for i := range list.Len() {
		mark := list.Get(i).Mark
		part := int(mark.Hi % markParts)
		t := x.parts[part].Load()
		if t == nil || t.used >= len(t.slots)*3*(markParts+part)/(8*markParts) {
			t = t.grown()
			x.parts[part].Store(t)
		}
		t.insert(uint64(mark.Lo)<<32 | uint64(first+i+1))
		word, bits := x.filterBits(mark.Lo)
		word.Or(bits)
	}
}

func (t *markTable) grown() *markTable {
	var old []atomic.Uint64
	if t != nil {
		old = t.slots
	}
	grown := &markTable{slots: make([]atomic.Uint64, max(2*len(old), leastSlots))}
	clear(grown.slots) // a fresh page that is read first faults again when it is written, which interrupts every core
	for i := range old {
		if slot := old[i].Load(); slot != 0 {
			grown.insert(slot)
		}
	}
	return grown
}

func (t *markTable) insert(slot uint64) {
	lo := uint32(slot >> 32)
	for i := int(lo); ; i++ {
		switch at := &t.slots[i&(len(t.slots)-1)]; at.Load() {
		case slot:
			return
		case 0:
			at.Store(slot)
			t.used++
			return
		}
	}
}

func (x *markIndex) appendPositions(dst []int, mark Hash) []int {
	if !x.mayHave(mark.Lo) {
		return dst
	}
	t := x.parts[mark.Hi%markParts].Load()
	if t == nil {
		return dst
	}
	for i := int(mark.Lo); ; i++ {
		slot := t.slots[i&(len(t.slots)-1)].Load()
		if slot == 0 {
			return dst
		}
		if uint32(slot>>32) == mark.Lo {
			dst = append(dst, int(uint32(slot))-1)
		}
	}
}
