package inline

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	unit          = 8 // places are aligned to this many bytes
	linearClasses = 64
	// A heap's chunks are small until it has mostInSmallChunks bytes, so that a small heap leaves little unused.
	// Later ones are full, so that a large heap's list of chunks stays in the core's cache: every touch reads it.
	chunkBits         = 18
	fullChunk         = unit << chunkBits
	smallChunk        = 256 << 10
	mostInSmallChunks = 64 << 20
	// A place above largestShared lies in no chunk.
	largestShared = smallChunk / 8
)

// A ref names a place: its chunk and its offset in units, or from firstLarge on a large one by its number. Zero is none.
type ref uint32

const firstLarge ref = 7 << 29

// A class is a size of place: every multiple of the unit up to 512 bytes, and then four for each doubling.
type class uint8

func classFor(size int) class {
	units := (size + unit - 1) / unit
	if units <= linearClasses {
		return class(units)
	}
	shift := bits.Len(uint(units-1)) - 3
	return class(linearClasses + 4*(shift-4) + (units-1)>>shift - 3)
}

func (c class) size() int { return classSizes[c] }

var classSizes = func() (sizes [1 << 8]int) {
	for c := range sizes {
		sizes[c] = c * unit
		if steps := c - linearClasses - 1; steps >= 0 {
			sizes[c] = (steps%4 + 5) << (steps/4 + 4) * unit
		}
	}
	return sizes
}()

// A heap holds one worker's records, outside the garbage collector's sight.
type heap struct {
	chunks     []chunk
	large      [][]byte
	spareLarge []ref
	next, end  ref         // the unused part of the newest chunk
	free       [1 << 8]ref // by class, a list through the places' first bytes
	bytes      int64       // in places that are in use
	mostBytes  int64
	unused     int64 // the rest of the chunks

	spareChunks []ref
	emptying    int   // chunks
	vacated     int64 // the bytes that have left those
}

type chunk struct {
	memory   []byte
	used     int32 // bytes
	emptying bool  // its records are being moved out, and its free places are on no list
}

func (h *heap) at(r ref) []byte {
	if r >= firstLarge {
		return h.large[r-firstLarge]
	}
	return h.chunks[r>>chunkBits].memory[r%(1<<chunkBits)*unit:]
}

// addChunk makes a new one the newest, unless no number is left for it.
func (h *heap) addChunk() (added bool) {
	if len(h.chunks) == 0 {
		h.chunks = append(h.chunks, chunk{})
	}
	var r ref
	if last := len(h.spareChunks) - 1; last >= 0 {
		r, h.spareChunks = h.spareChunks[last], h.spareChunks[:last]
	} else if r = ref(len(h.chunks)) << chunkBits; r >= firstLarge {
		return false
	} else {
		h.chunks = append(h.chunks, chunk{})
	}
	size := smallChunk
	if h.bytes+h.unused >= mostInSmallChunks {
		size = fullChunk
	}
	h.chunks[r>>chunkBits].memory, h.unused = offheap.Make[byte](offheap.ForRecords, size), h.unused+int64(size)
	h.next, h.end = r, r+ref(size/unit)
	return true
}

func (h *heap) freeIfEmptied(number ref) {
	if c := &h.chunks[number]; c.used == 0 {
		offheap.Free(c.memory)
		h.unused, h.emptying = h.unused-int64(len(c.memory)), h.emptying-1
		*c, h.spareChunks = chunk{}, append(h.spareChunks, number<<chunkBits)
	}
}

func (h *heap) addLarge(size int) (r ref) {
	if last := len(h.spareLarge) - 1; last >= 0 {
		r, h.spareLarge = h.spareLarge[last], h.spareLarge[:last]
	} else {
		r, h.large = firstLarge+ref(len(h.large)), append(h.large, nil)
	}
	h.large[r-firstLarge] = offheap.Make[byte](offheap.ForRequests, size)
	return r
}

func (h *heap) take(c class) (r ref) {
	size := c.size()
	h.bytes += int64(size)
	switch {
	case size > largestShared:
		return h.addLarge(size)
	case h.free[c] != 0:
		r = h.free[c]
		h.free[c] = ref(binary.LittleEndian.Uint32(h.at(r)))
		if next := h.free[c]; next != 0 {
			prefetch.ForWriting(prefetch.Address(unsafe.SliceData(h.at(next))))
		}
	case h.end-h.next < ref(size/unit) && !h.addChunk(): // only records that can't be evicted yet come so far
		return h.addLarge(size)
	default:
		r, h.next = h.next, h.next+ref(size/unit)
	}
	h.chunks[r>>chunkBits].used += int32(size)
	h.unused -= int64(size)
	return r
}

func (h *heap) give(r ref, c class) {
	if h.bytes -= int64(c.size()); r >= firstLarge {
		offheap.Free(h.at(r))
		h.large[r-firstLarge], h.spareLarge = nil, append(h.spareLarge, r)
		return
	}
	in := &h.chunks[r>>chunkBits]
	if in.used, h.unused = in.used-int32(c.size()), h.unused+int64(c.size()); in.emptying {
		h.vacated += int64(c.size())
		h.freeIfEmptied(r >> chunkBits)
		return
	}
	binary.LittleEndian.PutUint32(h.at(r), uint32(h.free[c]))
	h.free[c] = r
}

// mostHeapBytes leaves room in the chunks that a ref can name for the unused places, and for records that are twice there as they move.
const mostHeapBytes = int64(firstLarge) * unit / 3 * 2

func (h *heap) release() {
	for _, c := range h.chunks {
		offheap.Free(c.memory)
	}
	for _, place := range h.large {
		offheap.Free(place)
	}
	*h = heap{}
}
