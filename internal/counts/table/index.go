package table

import "iter"

const (
	partBits     = 6
	smallestPart = 8
	bytesPerRef  = 16 // a slot has 8, and a part is about half full
)

// An Index maps uniform 64-bit hashes to Refs, with any number of Refs for one hash.
// It keeps only part of each hash, so callers check what they find. The zero value is empty.
//
// The top bits of a hash choose one of 64 open-addressed parts. Each doubles on its own, which keeps pauses short.
type Index struct {
	parts *[1 << partBits]part
	used  int64
}

type part struct {
	slots []slot // a power of two, at most three quarters used
	used  int
}

type slot struct {
	tag uint32 // the hash's low bits, which also give the home position
	ref Ref
}

func (x *Index) part(hash uint64) *part { return &x.parts[hash>>(64-partBits)] }

// Insert adds ref under hash.
func (x *Index) Insert(hash uint64, ref Ref) {
	if x.parts == nil {
		x.parts = new([1 << partBits]part)
	}
	p := x.part(hash)
	x.used++
	if p.used++; p.used*4 > len(p.slots)*3 {
		p.grow()
	}
	p.place(slot{uint32(hash), ref})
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
		if x.parts == nil {
			return
		}
		slots := x.part(hash).slots
		if len(slots) == 0 {
			return
		}
		mask := uint32(len(slots) - 1)
		for at := uint32(hash) & mask; slots[at].ref != 0; at = (at + 1) & mask {
			if slots[at].tag == uint32(hash) && !yield(slots[at].ref) {
				return
			}
		}
	}
}

// Delete removes a ref that was inserted under hash.
func (x *Index) Delete(hash uint64, ref Ref) {
	p := x.part(hash)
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

// Reset empties the index. It keeps the parts that were well used, so that as many Refs again move nothing.
func (x *Index) Reset() {
	if x.used == 0 {
		x.parts = nil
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
func (x *Index) Bytes() int64 { return x.used * bytesPerRef }
