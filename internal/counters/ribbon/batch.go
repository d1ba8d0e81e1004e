package ribbon

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// MostKeys are told apart in a Batch.
	MostKeys = 64
	// probesTogether have lines that fit a core's first cache.
	probesTogether = 128
	wholeStride    = planesPerBand * wordSize
)

// Keys are named by the bits of a word.
type Keys [MostKeys]uint64

// A Batch asks any filters for some keys, a band at a time, so that the cache misses overlap. The zero value is empty.
type Batch struct {
	passed  uint64
	started uint
	probes  [probesTogether]probe
	touched byte // keeps fetch from being optimized away
}

type probe struct {
	blocks    []byte // the two in which it picks slots, in one band
	own, next uint64 // the slots that it picks in each
	filter    *Filter
	block     uint32
	key       uint8
}

// Ask has Finish report those of some keys that the filter may have.
func (b *Batch) Ask(f *Filter, keys *Keys, which uint64) {
	if b.started+uint(bits.OnesCount64(which)) > probesTogether {
		b.settle()
	}
	at, band, stride, shape := b.started, f.bands[0], uint64(f.stride(0)), f.Shape
	for ; which != 0; which, at = which&(which-1), at+1 {
		key := bits.TrailingZeros64(which)
		piece, slot, picks := shape.place(keys[key%MostKeys])
		p, block := &b.probes[at%probesTogether], piece*shape.Blocks+slot/slotsPerBlock
		p.own, p.next = picks<<(slot%slotsPerBlock), picks>>1>>(^slot%slotsPerBlock)
		p.blocks, p.filter, p.block, p.key = band[block*stride:(block+2)*stride], f, uint32(block), uint8(key)
	}
	b.started = at
}

// Finish empties the batch, and returns the keys that have passed any filter.
func (b *Batch) Finish() (passed uint64) {
	b.settle()
	passed, b.passed = b.passed, 0
	return passed
}

func (b *Batch) settle() {
	for band := 1; b.started > 0; band++ {
		started := b.probes[:b.started]
		b.started, b.touched = 0, fetch(started)
		for some := range slices.Chunk(started, 64) {
			for even := evenAmong(some); even != 0; even &= even - 1 {
				b.advance(&some[bits.TrailingZeros64(even)], band)
			}
		}
	}
}

// fetch is a prefetch.Burst of the ends of each probe's blocks, even if they are in one line: that is quicker than a branch which can't be foreseen.
func fetch(probes []probe) (sum byte) {
	for i := range probes {
		blocks := probes[i].blocks
		sum += blocks[0] + blocks[len(blocks)-1]
	}
	return sum
}

// advance takes a probe that has passed all the bands before one.
func (b *Batch) advance(p *probe, band int) {
	if band == bandsFor(p.filter.Planes) {
		b.passed |= 1 << p.key
		return
	}
	stride, next := p.filter.stride(band), &b.probes[b.started]
	*next = *p
	next.blocks = p.filter.bands[band][int(p.block)*stride:][:2*stride]
	b.started++
}

// evenAmong has a bit for each probe whose slots have an even parity in all planes of a band.
// No branch and no store's address depends on which those are, so the CPU works on several at once.
func evenAmong(probes []probe) (even uint64) {
	for i := range probes {
		var odd uint64
		if p := &probes[i]; len(p.blocks) == 2*wholeStride {
			odd = oddInFour((*[2 * wholeStride]byte)(p.blocks), p.own, p.next)
		} else {
			odd = oddInAny(p.blocks, p.own, p.next)
		}
		even |= (odd ^ 1) << (i & 63)
	}
	return even
}

// oddInAny returns 1 if the slots that are picked in two blocks have an odd parity in any plane, and otherwise 0.
func oddInAny(blocks []byte, own, next uint64) (odd uint64) {
	for at, stride := 0, len(blocks)/2; at < stride; at += wordSize {
		odd |= uint64(bits.OnesCount64(word(blocks[at:])&own ^ word(blocks[stride+at:])&next))
	}
	return odd & 1
}

// oddInFour is oddInAny for a whole band.
func oddInFour(w *[2 * wholeStride]byte, own, next uint64) uint64 {
	a, b := word(w[0:])&own^word(w[32:])&next, word(w[8:])&own^word(w[40:])&next
	c, d := word(w[16:])&own^word(w[48:])&next, word(w[24:])&own^word(w[56:])&next
	return uint64(bits.OnesCount64(a)|bits.OnesCount64(b)|bits.OnesCount64(c)|bits.OnesCount64(d)) & 1
}

func word(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }
