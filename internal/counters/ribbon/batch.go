package ribbon

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"example.com/velocity/internal/platform/prefetch"
)

const (
	// MostKeys are told apart in a Batch.
	MostKeys = 64
	// probesTogether have lines that fit a core's first cache.
	probesTogether = 256
	wholeStride    = planesPerBand * wordSize
)

// Keys are named by the bits of a word.
type Keys [MostKeys]uint64

// A Batch asks any filters for some keys, a band at a time, so that the cache misses overlap. The zero value is empty.
type Batch struct {
	passed  uint64
	started uint
	probes  [probesTogether]probe
	lines   prefetch.Burst
}

type probe struct {
	filter *Filter
	picks  uint64
	slot   uint64 // the first that it picks, among all the filter's
	key    uint8
}

// Ask has Finish report those of some keys that the filter may have.
func (b *Batch) Ask(f *Filter, keys *Keys, which uint64) {
	if b.started+uint(bits.OnesCount64(which)) > probesTogether {
		b.settle()
	}
	at, band, stride := b.started, f.bands[0], f.stride(0)
	for ; which != 0; which, at = which&(which-1), at+1 {
		key := bits.TrailingZeros64(which)
		piece, slot, picks := f.place(keys[key%MostKeys])
		p := &b.probes[at%probesTogether]
		p.filter, p.picks, p.slot, p.key = f, picks, piece*f.Blocks*slotsPerBlock+slot, uint8(key)
		b.want(band[int(p.slot/slotsPerBlock)*stride:][:2*stride])
	}
	b.started = at
}

// want lists the ends of a probe's two blocks, even if they are in one line: that is quicker than a branch which can't be foreseen.
func (b *Batch) want(blocks []byte) {
	b.lines.Add(&blocks[0])
	b.lines.Add(&blocks[len(blocks)-1])
}

// Finish empties the batch, and returns the keys that have passed any filter.
func (b *Batch) Finish() (passed uint64) {
	b.settle()
	passed, b.passed = b.passed, 0
	return passed
}

func (b *Batch) settle() {
	for band := 0; b.started > 0; band++ {
		b.lines.Issue()
		started := b.probes[:b.started]
		b.started = 0
		for some := range slices.Chunk(started, 64) {
			for even := evenAmong(some, band); even != 0; even &= even - 1 {
				b.advance(some[bits.TrailingZeros64(even)], band+1)
			}
		}
	}
}

// advance takes a probe that has passed all the bands before one.
func (b *Batch) advance(p probe, band int) {
	if band == bandsFor(p.filter.Planes) {
		b.passed |= 1 << p.key
		return
	}
	stride := p.filter.stride(band)
	b.want(p.filter.bands[band][int(p.slot/slotsPerBlock)*stride:][:2*stride])
	b.probes[b.started] = p
	b.started++
}

// evenAmong has a bit for each probe whose slots have an even parity in all planes of a band.
// No branch and no store's address depends on which those are, so the CPU works on several at once.
func evenAmong(probes []probe, band int) (even uint64) {
	for i := range probes {
		p := &probes[i]
		own, next := p.picks<<(p.slot%slotsPerBlock), p.picks>>1>>(^p.slot%slotsPerBlock)
		var odd uint64
		if stride, block := p.filter.stride(band), int(p.slot/slotsPerBlock); stride == wholeStride {
			odd = oddInFour((*[2 * wholeStride]byte)(p.filter.bands[band][block*wholeStride:]), own, next)
		} else {
			odd = oddInAny(p.filter.bands[band][block*stride:][:2*stride], own, next)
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
