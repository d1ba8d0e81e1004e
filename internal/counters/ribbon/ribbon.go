// Package ribbon is a filter for a set of keys that never changes: a homogeneous ribbon filter (Dillinger and Walzer, 2021).
//
// A filter has about 1.1 slots for each key, and each slot has one bit in each plane. A key picks some of 64 neighbouring
// slots, and passes if their parity is even in every plane. So each plane halves the errors, and a filter can give up planes
// without its keys. Keys must be uniform. docs/formats/ids.md has the layout.
package ribbon

import (
	"math/bits"

	"example.com/velocity/internal/platform/offheap"
)

const (
	// MostPlanes is where more would gain little: crowded slots alone pass about one key in 5,000.
	MostPlanes = 12
	// The planes lie in bands. The first stops 15 absent keys in 16, with a read of 64 bytes.
	planesPerBand = 4
	// A block has one word in each plane.
	slotsPerBlock, wordSize = 64, 8
	// A piece is solved by itself, within a core's own cache.
	keysPerPiece = 1 << 14
)

// A Shape is the size of a filter.
type Shape struct {
	Pieces, Blocks uint64 // Blocks are those of one piece
	Planes         int
}

// ShapeFor has room for so many keys.
func ShapeFor(keys int64, planes int) Shape {
	pieces := uint64(keys)/keysPerPiece + 1
	slots := uint64(keys) / pieces * uint64(272+planes) / 256 // the paper's advice for this width
	return Shape{Pieces: pieces, Blocks: slots/slotsPerBlock + 2, Planes: planes}
}

// PlaneBytes returns the size of one plane.
func (s Shape) PlaneBytes() int64 { return int64(s.Pieces * s.Blocks * wordSize) }

// place returns a key's piece, its first slot there, and which slots from that one on it picks. Keys in order have places in order.
func (s *Shape) place(key uint64) (piece, slot, picks uint64) {
	piece, within := bits.Mul64(key, s.Pieces)
	slot, _ = bits.Mul64(within, (s.Blocks-1)*slotsPerBlock)
	return piece, slot, mix(key) | 1
}

func mix(x uint64) uint64 {
	hi, lo := bits.Mul64(x^x>>32, 0x9e3779b97f4a7c15)
	return (hi ^ lo) * 0xbf58476d1ce4e5b9
}

// A Filter is safe for concurrent probes.
type Filter struct {
	Shape
	bands [MostPlanes / planesPerBand][]byte
}

// New returns a filter whose Bands are yet to be filled. It has those bands of a shape that hold its first so many planes.
func New(shape Shape, planes int) *Filter {
	f := &Filter{Shape: shape}
	f.Planes = min(shape.Planes, bandsFor(planes)*planesPerBand)
	for band := range bandsFor(f.Planes) {
		f.bands[band] = f.newBand(band)
	}
	return f
}

func bandsFor(planes int) int { return (planes + planesPerBand - 1) / planesPerBand }

// BandBytes returns the size of each of a whole filter's bands.
func (s Shape) BandBytes() (sizes []int64) {
	for planes := s.Planes; planes > 0; planes -= planesPerBand {
		sizes = append(sizes, s.PlaneBytes()*int64(min(planes, planesPerBand)))
	}
	return sizes
}

// stride returns the bytes of one block in a band.
func (f *Filter) stride(band int) int {
	return wordSize * min(f.Planes-band*planesPerBand, planesPerBand)
}

func (f *Filter) newBand(band int) []byte {
	return offheap.Make[byte](offheap.ForJobs, int(f.Pieces*f.Blocks)*f.stride(band))
}

// Bands returns the filter's own memory.
func (f *Filter) Bands() [][]byte { return f.bands[:bandsFor(f.Planes)] }

// Bytes returns the size of that.
func (f *Filter) Bytes() int64 { return f.PlaneBytes() * int64(f.Planes) }

// Narrow gives up some of the last band's planes, so that so many are left in all. Nothing may probe the filter meanwhile.
func (f *Filter) Narrow(planes int) {
	if planes == f.Planes {
		return
	}
	last := bandsFor(planes) - 1
	wide, from := f.bands[last], f.stride(last)
	f.Planes = planes
	narrow, to := f.newBand(last), f.stride(last)
	for block := range len(narrow) / to {
		copy(narrow[block*to:][:to], wide[block*from:])
	}
	f.bands[last] = narrow
	offheap.Free(wide)
}

// Free gives back the filter's memory.
func (f *Filter) Free() {
	for _, band := range f.Bands() {
		offheap.Free(band)
	}
	clear(f.bands[:])
}
