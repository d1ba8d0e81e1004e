package inline

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

const (
	unit          = 8 // places are aligned to this many bytes
	chunkBits     = 15
	chunkSize     = unit << chunkBits
	linearClasses = 64
	// A place above largestShared lies in no chunk.
	largestShared = chunkSize / 8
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

func (c class) size() int {
	if c <= linearClasses {
		return int(c) * unit
	}
	steps := int(c) - linearClasses - 1
	return (steps%4 + 5) << (steps/4 + 4) * unit
}

// A heap holds one worker's records, outside the garbage collector's sight.
type heap struct {
	chunks     [][]byte
	large      [][]byte
	spareLarge []ref
	next, end  ref         // the unused part of the newest chunk
	free       [1 << 8]ref // by class, a list through the places' first bytes
	bytes      int64       // in places that are in use
	mostBytes  int64
	unused     int64 // the rest of the chunks

	uses        []chunkUse // by chunk
	spareChunks []ref
	emptying    int   // chunks
	vacated     int64 // the bytes that have left those
}

type chunkUse struct {
	bytes    int32
	emptying bool // its records are being moved out, and its free places are on no list
}

func (h *heap) at(r ref) []byte {
	if r >= firstLarge {
		return h.large[r-firstLarge]
	}
	return h.chunks[r>>chunkBits][r%(1<<chunkBits)*unit:]
}

func (h *heap) addChunk() (r ref) {
	if len(h.chunks) == 0 {
		h.chunks, h.uses = append(h.chunks, nil), append(h.uses, chunkUse{})
	}
	if last := len(h.spareChunks) - 1; last >= 0 {
		r, h.spareChunks = h.spareChunks[last], h.spareChunks[:last]
	} else if r = ref(len(h.chunks)) << chunkBits; r == firstLarge {
		panic("a worker's records have outgrown their references")
	} else {
		h.chunks, h.uses = append(h.chunks, nil), append(h.uses, chunkUse{})
	}
	h.chunks[r>>chunkBits], h.unused = offheap.Make[byte](offheap.ForRecords, chunkSize), h.unused+chunkSize
	return r
}

func (h *heap) freeIfEmptied(chunk ref) {
	if h.uses[chunk].bytes == 0 {
		offheap.Free(h.chunks[chunk])
		h.chunks[chunk], h.uses[chunk], h.spareChunks = nil, chunkUse{}, append(h.spareChunks, chunk<<chunkBits)
		h.unused, h.emptying = h.unused-chunkSize, h.emptying-1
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
	case h.end-h.next < ref(size/unit):
		h.next = h.addChunk()
		h.end = h.next + chunkSize/unit
		fallthrough
	default:
		r, h.next = h.next, h.next+ref(size/unit)
	}
	h.uses[r>>chunkBits].bytes += int32(size)
	h.unused -= int64(size)
	return r
}

func (h *heap) give(r ref, c class) {
	if h.bytes -= int64(c.size()); c.size() > largestShared {
		offheap.Free(h.at(r))
		h.large[r-firstLarge], h.spareLarge = nil, append(h.spareLarge, r)
		return
	}
	use := &h.uses[r>>chunkBits]
	if use.bytes, h.unused = use.bytes-int32(c.size()), h.unused+int64(c.size()); use.emptying {
		h.vacated += int64(c.size())
		h.freeIfEmptied(r >> chunkBits)
		return
	}
	binary.LittleEndian.PutUint32(h.at(r), uint32(h.free[c]))
	h.free[c] = r
}

// mostHeapBytes leaves room below the chunks that a ref can name.
const mostHeapBytes = chunkSize << (32 - chunkBits) / 4 * 3

func (h *heap) release() {
	for _, chunk := range slices.Concat(h.chunks, h.large) {
		offheap.Free(chunk)
	}
	*h = heap{}
}
