package table

import "iter"

const (
	partBits     = 6
	smallestPart = 8
	splitAt      = 2048 // Refs
	bytesPerRef  = 16   // a slot has 8, and a part is about half full
)

// An Index maps uniform hashes to Refs, with any number of Refs for one hash.
// It keeps only the low 32 bits of each hash, so callers check what they find. The zero value is empty.
//
// A small index is one open-addressed table. A large one is 64, each doubling on its own, which keeps pauses short.
type Index struct {
	whole part
	parts *[1 << partBits]part // nil until it is split
	used  int
}

type part struct {
	slots []slot // a power of two, at most three quarters used
	used  int
}

type slot struct {
	tag uint32 // its top bits choose the part, and its low bits the home position
	ref Ref
}

func (x *Index) part(tag uint32) *part {
	if x.parts == nil {
		return &x.whole
	}
	return &x.parts[tag>>(32-partBits)]
}

// Insert adds ref under hash.
func (x *Index) Insert(hash uint64, ref Ref) {
	if x.used++; x.used > splitAt && x.parts == nil {
		x.split()
	}
	x.part(uint32(hash)).insert(slot{uint32(hash), ref})
}

func (x *Index) split() {
	x.parts = new([1 << partBits]part)
	for _, s := range x.whole.slots {
		if s.ref != 0 {
			x.part(s.tag).insert(s)
		}
	}
	x.whole = part{}
}

func (p *part) insert(s slot) {
	if p.used++; p.used*4 > len(p.slots)*3 {
		p.grow()
	}
	p.place(s)
}

func (p *part) grow() {
	old := p.slots
	p.slots = make([]slot, max(smallestPart, 2*len(old)))
	for _, s := range old {
		if s.ref != 0 {
			p.place(s)
		}
	}
}

func (p *part) place(s slot) {
	mask := uint32(len(p.slots) - 1)
	at := s.tag & mask
	for p.slots[at].ref != 0 {
		at = (at + 1) & mask
	}
	p.slots[at] = s
}

// Candidates yields every Ref that was inserted under hash, and rarely another.
func (x *Index) Candidates(hash uint64) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		p := x.part(uint32(hash))
		if p.used == 0 {
			return
		}
		slots, mask := p.slots, uint32(len(p.slots)-1)
		for at := uint32(hash) & mask; slots[at].ref != 0; at = (at + 1) & mask {
			if slots[at].tag == uint32(hash) && !yield(slots[at].ref) {
				return
			}
		}
	}
}

// Delete removes a ref that was inserted under hash.
func (x *Index) Delete(hash uint64, ref Ref) {
	p := x.part(uint32(hash))
	mask := uint32(len(p.slots) - 1)
	hole := uint32(hash) & mask
	for p.slots[hole] != (slot{uint32(hash), ref}) {
		hole = (hole + 1) & mask
	}
	// Pull back each later slot of the run that the hole would cut off from its home.
	for at := (hole + 1) & mask; p.slots[at].ref != 0; at = (at + 1) & mask {
		if (at-p.slots[at].tag)&mask >= (at-hole)&mask {
			p.slots[hole], hole = p.slots[at], at
		}
	}
	p.slots[hole] = slot{}
	p.used--
	x.used--
}

// Reset empties the index. A large one keeps the parts that were well used, so that as many Refs again move nothing.
func (x *Index) Reset() {
	if x.used <= splitAt {
		*x = Index{}
		return
	}
	x.used = 0
	for i := range x.parts {
		p := &x.parts[i]
		if p.used*4 < len(p.slots) {
			p.slots = nil
		}
		clear(p.slots)
		p.used = 0
	}
}

// Bytes returns about how much memory its Refs need.
func (x *Index) Bytes() int64 { return int64(x.used) * bytesPerRef }
