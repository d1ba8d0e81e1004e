package event

import (
	"sync"
	"sync/atomic"
)

// A markIndex leads from a mark to the positions that may have it. It only grows, and readers take no lock.
// Sequences that go on differently can share one, since each checks the positions against its own tombstones.
type markIndex struct {
	adding sync.Mutex
	// Each part grows by itself, and at a load of its own, so that no addition takes long.
	parts [markParts]atomic.Pointer[markTable]
	// filter is replaced by one of twice the size whenever it is full.
	filter atomic.Pointer[markFilter]
}

const markParts, leastSlots = 256, 8

// A markTable is open addressing.
type markTable struct {
	slots []atomic.Uint64 // a mark's Lo, and then its position plus 1
	used  int
}

// A markFilter is a Bloom filter of the marks' low bits, which takes one load. Its length is a power of two.
type markFilter []atomic.Uint64

// With filterBitsPerMark, a full filter errs for about one mark in 350. The least one fits in the CPU's first cache.
const filterBitsPerMark, leastFilterWords = 25, 1 << 10

func (f markFilter) wordOf(lo uint32) *atomic.Uint64 { return &f[int(lo)&(len(f)-1)] }

func bitsOf(lo uint32) uint64 {
	mixed := uint64(lo) * 0x9e3779b97f4a7c15 // a large filter's word takes too many of the 32 bits to leave 18
	return 1<<(mixed>>58) | 1<<(mixed>>52%64) | 1<<(mixed>>46%64)
}

func hasBitsOf(word uint64, lo uint32) bool { return bitsOf(lo)&^word == 0 }

func (f markFilter) add(lo uint32)          { f.wordOf(lo).Or(bitsOf(lo)) }
func (f markFilter) mayHave(lo uint32) bool { return hasBitsOf(f.wordOf(lo).Load(), lo) }

// filterFor returns the filter, once it has room for so many marks.
func (x *markIndex) filterFor(marks int) markFilter {
	words := leastFilterWords
	for 64*words < filterBitsPerMark*marks {
		words *= 2
	}
	if present := x.filter.Load(); present != nil && len(*present) >= words {
		return *present
	}
	grown := make(markFilter, words)
	for part := range x.parts {
		if t := x.parts[part].Load(); t != nil {
			t.addTo(grown)
		}
	}
	x.filter.Store(&grown)
	return grown
}

func (t *markTable) addTo(filter markFilter) {
	for i := range t.slots {
		if slot := t.slots[i].Load(); slot != 0 {
			filter.add(uint32(slot >> 32))
		}
	}
}

// add takes the tombstones from some position on.
func (x *markIndex) add(first int, list TombstoneList) {
	x.adding.Lock()
	defer x.adding.Unlock()
	filter := x.filterFor(first + list.Len())
	for i := range list.Len() {
		mark := list.Get(i).Mark
		part := int(mark.Hi % markParts)
		t := x.parts[part].Load()
		if t == nil || t.used >= len(t.slots)*3*(markParts+part)/(8*markParts) {
			t = t.grown()
			x.parts[part].Store(t)
		}
		t.insert(uint64(mark.Lo)<<32 | uint64(first+i+1))
		filter.add(mark.Lo)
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
	if !x.filter.Load().mayHave(mark.Lo) {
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
