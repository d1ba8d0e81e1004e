package wal

import (
	"encoding/binary"
	"time"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
)

// A group is one frame. Its body is: start position (8) | released position (8) | records (length and bytes each).
const (
	recordsOffset = frame.HeaderSize + 16
	maxGroupSize  = frame.MaxBody
)

// A group collects the records that one write will make durable. It lies in one of the witness's buffers, and the disk
// reads it from there. One that outgrows the buffer moves to the heap.
type group struct {
	buffer witness.Buffer
	buf    []byte // aligned, with zeros up to a capacity of whole blocks
	left   []byte // what stayed in the buffer when the group moved; nil until then
	heap   []byte // kept for the next move

	start uint64
	bytes int           // of records, without their lengths
	since time.Duration // when the first record came
	sent  time.Duration // to the disk

	released, anchor uint64 // once it is sealed
}

// A slot is the place of a group in a file.
type slot struct {
	handle vfs.File
	salt   uint64
	offset int64
}

// newGroup discards whatever the buffer holds.
func newGroup(buffer witness.Buffer) *group {
	g := &group{buffer: buffer, buf: buffer.Grow(0)}
	g.wipe()
	return g
}

// begin readies a wiped group for the records from a position on.
func (g *group) begin(start uint64) {
	g.start = start
	g.buffer.SetStart(start)
	g.grow(recordsOffset)
	g.buf = g.buf[:recordsOffset]
}

// sizeWith returns the most that the group would take with one more record.
func (g *group) sizeWith(size int) int { return len(g.buf) + binary.MaxVarintLen32 + size }

func (g *group) add(size int, parts [][]byte) {
	g.grow(g.sizeWith(size))
	g.buf = binary.AppendUvarint(g.buf, uint64(size))
	for _, part := range parts {
		g.buf = append(g.buf, part...)
	}
	g.bytes += size
	g.buffer.SetEnd(g.end())
}

func (g *group) grow(size int) {
	if size <= cap(g.buf) {
		return
	}
	if g.left == nil {
		memory := g.buffer.Grow(size)
		if g.buf = memory[:len(g.buf)]; size <= len(memory) {
			return
		}
		g.left = g.buf
	}
	if size > cap(g.heap) {
		g.heap = vfs.AlignedBuffer(frame.Padded(2 * size))
	}
	g.buf = append(g.heap, g.buf...)
}

func (g *group) end() uint64 { return g.start + uint64(g.bytes) }

func (g *group) paddedSize() int64 { return int64(frame.Padded(len(g.buf))) }

// seal returns what to write.
func (g *group) seal(salt, released uint64) []byte {
	binary.LittleEndian.PutUint64(g.buf[frame.HeaderSize:], g.start)
	binary.LittleEndian.PutUint64(g.buf[frame.HeaderSize+8:], released)
	frame.Finish(g.buf, salt)
	g.released, g.anchor = released, anchorOf(salt, g.buf)
	return g.buf[:g.paddedSize()]
}

// anchorOf tells a stored group from any other, by its file's salt and the checksum that its frame starts with.
func anchorOf(salt uint64, framed []byte) uint64 {
	return salt ^ uint64(binary.LittleEndian.Uint32(framed))
}

// wipe empties the group. So memory holds no record that is synced, which an erasure may rely on.
func (g *group) wipe() {
	g.buffer.SetEnd(0)
	clear(g.buf)
	clear(g.left)
	if cap(g.heap) > witness.BufferSize { // one burst mustn't hold memory for good
		g.heap = nil
	}
	g.buf, g.left, g.bytes = g.buffer.Grow(0)[:0], nil, 0
}

// A span is what a stored group says about positions.
type span struct{ start, end, released uint64 }

// decodeGroup visits each record with the position after it.
func decodeGroup(body []byte, visit func(record []byte, end uint64)) (span, error) {
	r := codec.NewReader(body)
	s := span{start: r.Uint64(), released: r.Uint64()}
	for s.end = s.start; r.Len() > 0; {
		record := r.Bytes()
		s.end += uint64(len(record))
		visit(record, s.end)
	}
	if s.end < s.start || s.released > s.end {
		r.Fail()
	}
	return s, r.Err()
}
