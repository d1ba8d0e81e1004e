package inline

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/platform/offheap"
)

const (
	unit          = 8 // places are aligned to this many bytes
	chunkBits     = 15
	chunkSize     = unit << chunkBits
	linearClasses = 64
	// A place above largestShared is a chunk of its own.
	largestShared = chunkSize / 8
)

// A ref names a place: its chunk, and its offset in units. Zero is none.
type ref uint32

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

// A heap holds one worker's records, outside the garbage collector's sight. Places never move.
type heap struct {
	chunks      [][]byte
	spareChunks []ref
	next, end   ref         // the unused part of the newest shared chunk
	free        [1 << 8]ref // by class, a list through the places' first bytes
	bytes       int64       // in places that are in use
}

func (h *heap) at(r ref) []byte { return h.chunks[r>>chunkBits][r%(1<<chunkBits)*unit:] }

func (h *heap) addChunk(size int) (r ref) {
	if len(h.chunks) == 0 {
		h.chunks = append(h.chunks, nil)
	}
	if last := len(h.spareChunks) - 1; last >= 0 {
		r, h.spareChunks = h.spareChunks[last], h.spareChunks[:last]
	} else {
		r, h.chunks = ref(len(h.chunks))<<chunkBits, append(h.chunks, nil)
	}
	h.chunks[r>>chunkBits] = offheap.Make[byte](offheap.ForRequests, size)
	return r
}

func (h *heap) take(c class) (r ref) {
	size := c.size()
	h.bytes += int64(size)
	switch {
	case size > largestShared:
		return h.addChunk(size)
	case h.free[c] != 0:
		r = h.free[c]
		h.free[c] = ref(binary.LittleEndian.Uint32(h.at(r)))
		return r
	case h.end-h.next < ref(size/unit):
		h.next = h.addChunk(chunkSize)
		h.end = h.next + chunkSize/unit
	}
	r, h.next = h.next, h.next+ref(size/unit)
	return r
}

func (h *heap) give(r ref, c class) {
	if h.bytes -= int64(c.size()); c.size() > largestShared {
		offheap.Free(h.chunks[r>>chunkBits])
		h.chunks[r>>chunkBits], h.spareChunks = nil, append(h.spareChunks, r)
		return
	}
	binary.LittleEndian.PutUint32(h.at(r), uint32(h.free[c]))
	h.free[c] = r
}

// mostHeapBytes leaves room below what a ref can name.
const mostHeapBytes = chunkSize << (32 - chunkBits) / 4 * 3

func (h *heap) release() {
	for _, chunk := range h.chunks {
		offheap.Free(chunk)
	}
	*h = heap{}
}
