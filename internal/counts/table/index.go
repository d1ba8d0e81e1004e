package table

import (
	"iter"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

const (
	partBits    = 8
	lineSlots   = prefetch.LineSize / int(unsafe.Sizeof(slot{}))
	splitAt     = 1280 // Refs
	bytesPerRef = 18   // a slot has 8, and a part is under half full on average
)

// An Index maps uniform hashes to Refs, with any number of Refs for one hash.
// It keeps only the low 32 bits of each hash, so callers check what they find. The zero value is empty.
//
// A small index is one open-addressed table. A large one is 256, each doubling on its own, which keeps pauses short.
type Index struct {
	parts [1 << partBits]part // until it is split, all are the one table
	fill  [1 << partBits]uint32
	used  int
	split bool
}

type slot struct {
	tag uint32 // its top bits choose the part, and its low bits the home position
	ref Ref
}

// A part is a power of two of slots, at most five eighths used. It takes one word, which look-ups only read, so
// every core can keep all of them cached: the slots start on a cache line, and it points log2(slots) bytes into that.
type part struct{ word atomic.Pointer[byte] }

func (p *part) slots() []slot {
	word := unsafe.Pointer(p.word.Load())
	if word == nil {
		return nil
	}
	log := int(uintptr(word) % prefetch.LineSize)
	return unsafe.Slice((*slot)(unsafe.Add(word, -log)), 1<<log)
}

func (p *part) set(slots []slot) {
	p.word.Store((*byte)(unsafe.Add(unsafe.Pointer(&slots[0]), bits.TrailingZeros(uint(len(slots))))))
}

func partOf(tag uint32) uint32 { return tag >> (32 - partBits) }

// home is the first slot of a cache line, so that few searches touch a second one.
func home(tag, mask uint32) uint32 { return tag & mask &^ uint32(lineSlots-1) }

// PrefetchPart lists the line that Home reads. Like Home, it may run beside any method.
func (x *Index) PrefetchPart(lines *prefetch.List, hash uint64) {
	lines.Read(prefetch.Address(&x.parts[partOf(uint32(hash))]))
}

// Home returns the address at which a search for hash starts. Unlike the other methods, it may run beside any of them.
func (x *Index) Home(hash uint64) uintptr {
	word := prefetch.Address(x.parts[partOf(uint32(hash))].word.Load())
	log := word % prefetch.LineSize
	return word - log + uintptr(home(uint32(hash), 1<<log-1))*unsafe.Sizeof(slot{})
}

// PrefetchInsert lists the lines that an Insert under hash will change.
func (x *Index) PrefetchInsert(lines *prefetch.List, hash uint64) {
	lines.Write(x.Home(hash))
	lines.Write(prefetch.Address(&x.fill[partOf(uint32(hash))]))
}

// Insert adds ref under hash.
func (x *Index) Insert(hash uint64, ref Ref) {
	x.used++
	if x.used > splitAt && !x.split {
		x.splitUp()
	}
	x.insert(slot{uint32(hash), ref})
}

func (x *Index) insert(s slot) {
	number := partOf(s.tag)
	x.fill[number]++
	sharing, fill := x.parts[:], x.used
	if x.split {
		sharing, fill = x.parts[number:number+1], int(x.fill[number])
	}
	slots := x.parts[number].slots()
	if fill*8 > len(slots)*5 {
		slots = doubled(slots)
		for i := range sharing {
			sharing[i].set(slots)
		}
	}
	place(slots, s)
}

func (x *Index) splitUp() {
	const partSize = 4 * lineSlots
	whole, first := x.parts[0].slots(), make([]slot, len(x.parts)*partSize)
	for i := range x.parts {
		x.parts[i].set(first[i*partSize:][:partSize])
	}
	x.split, x.fill = true, [len(x.fill)]uint32{}
	for _, s := range whole {
		if s.ref != 0 {
			x.insert(s)
		}
	}
	offheap.Free(whole)
}

func doubled(old []slot) []slot {
	slots := offheap.Zeroed[slot](max(lineSlots, 2*len(old)))
	for _, s := range old {
		if s.ref != 0 {
			place(slots, s)
		}
	}
	offheap.Free(old)
	return slots
}

func place(slots []slot, s slot) {
	mask := uint32(len(slots) - 1)
	at := home(s.tag, mask)
	for slots[at].ref != 0 {
		at = (at + 1) & mask
	}
	slots[at] = s
}

// Candidates yields every Ref that was inserted under hash, and rarely another.
func (x *Index) Candidates(hash uint64) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		slots := x.parts[partOf(uint32(hash))].slots()
		if slots == nil {
			return
		}
		mask := uint32(len(slots) - 1)
		for at := home(uint32(hash), mask); slots[at].ref != 0; at = (at + 1) & mask {
			if slots[at].tag == uint32(hash) && !yield(slots[at].ref) {
				return
			}
		}
	}
}

// Likely returns the first of Candidates, or 0.
func (x *Index) Likely(hash uint64) Ref {
	for r := range x.Candidates(hash) {
		return r
	}
	return 0
}

// Delete removes a ref that was inserted under hash.
func (x *Index) Delete(hash uint64, ref Ref) {
	number := partOf(uint32(hash))
	slots := x.parts[number].slots()
	mask := uint32(len(slots) - 1)
	hole := home(uint32(hash), mask)
	for slots[hole] != (slot{uint32(hash), ref}) {
		hole = (hole + 1) & mask
	}
	// Pull back each later slot of the run that the hole would cut off from its home.
	for at := (hole + 1) & mask; slots[at].ref != 0; at = (at + 1) & mask {
		if (at-home(slots[at].tag, mask))&mask >= (at-hole)&mask {
			slots[hole], hole = slots[at], at
		}
	}
	slots[hole] = slot{}
	x.fill[number]--
	x.used--
}

// Free empties the index, and gives its memory back.
func (x *Index) Free() {
	for i := range x.parts {
		if x.split || i == 0 {
			offheap.Free(x.parts[i].slots())
		}
		x.parts[i].word.Store(nil)
	}
	x.fill, x.used, x.split = [len(x.fill)]uint32{}, 0, false
}

// Bytes returns about how much memory its Refs need.
func (x *Index) Bytes() int64 { return int64(x.used) * bytesPerRef }
