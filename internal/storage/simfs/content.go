package simfs

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

const sectorSize = 512

// A sector never changes, so the cache, the disk, the writes between them and copies of the disk all share it.
type sector [sectorSize]byte

var blank sector

// A content is the bytes of a file. What its last sector has past its size is zeros.
type content struct {
	sectors []*sector
	size    int
}

func (c content) clone() content { return content{slices.Clone(c.sectors), c.size} }

func (c content) read(p []byte, offset int) (n int) {
	for at := offset; at < c.size && n < len(p); at = offset + n {
		n += copy(p[n:min(len(p), c.size-offset)], c.sectors[at/sectorSize][at%sectorSize:])
	}
	return n
}

// edit puts a copy in place of the sector that has an offset, and returns its bytes from there on.
func (c *content) edit(offset int) []byte {
	edited := *c.sectors[offset/sectorSize]
	c.sectors[offset/sectorSize] = &edited
	return edited[offset%sectorSize:]
}

func (c *content) extend(size int) {
	for c.size = max(c.size, size); len(c.sectors)*sectorSize < size; {
		c.sectors = append(c.sectors, &blank)
	}
}

func (c *content) truncate(size int) {
	c.extend(size)
	c.sectors, c.size = c.sectors[:(size+sectorSize-1)/sectorSize], size
	if size%sectorSize != 0 {
		clear(c.edit(size))
	}
}

// A write puts data at offset, in pieces that each lie in one sector. With none it sets the size to offset.
type write struct {
	offset int
	pieces [][]byte
}

func newWrite(offset int, data []byte) write {
	w := write{offset, make([][]byte, 0, len(data)/sectorSize+2)}
	for len(data) > 0 {
		size := min(len(data), sectorSize-offset%sectorSize)
		piece := blank[:size]
		if !bytes.Equal(piece, data[:size]) { // most of a write-ahead log is zeros
			piece = bytes.Clone(data[:size])
		}
		w.pieces, offset, data = append(w.pieces, piece), offset+size, data[size:]
	}
	return w
}

// put writes one piece.
func (c *content) put(offset int, piece []byte) {
	if c.extend(offset + len(piece)); len(piece) == sectorSize {
		c.sectors[offset/sectorSize] = (*sector)(piece)
	} else {
		copy(c.edit(offset), piece)
	}
}

func (c *content) apply(writes ...write) {
	for _, w := range writes {
		if w.pieces == nil {
			c.truncate(w.offset)
		}
		for _, piece := range w.pieces {
			c.put(w.offset, piece)
			w.offset += len(piece)
		}
	}
}

// tear applies a write that a power loss interrupted.
func (c *content) tear(w write, r *rand.Rand) {
	if r.IntN(2) == 0 {
		end := w.offset
		for _, piece := range w.pieces {
			end += len(piece)
		}
		c.extend(end)
	}
	for _, piece := range w.pieces {
		switch start, fate := w.offset/sectorSize*sectorSize, r.IntN(8); {
		case fate > 2:
			c.put(w.offset, piece)
		case fate == 2 && start < c.size:
			garbage := c.edit(start)[:min(sectorSize, c.size-start)]
			for i := range garbage {
				garbage[i] = byte(r.Uint32())
			}
		}
		w.offset += len(piece)
	}
}
