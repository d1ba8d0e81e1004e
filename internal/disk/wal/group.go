package wal

import (
	"encoding/binary"
	"time"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/frame"
	"example.com/velocity/internal/disk/vfs"
)

// A group is one frame. Its body is: start position (8) | released position (8) | records (length and bytes each).
const (
	recordsOffset = frame.HeaderSize + 16
	maxGroupSize  = frame.MaxBody
	// maxKeptBuffer keeps one burst from holding memory for good.
	maxKeptBuffer = 4 << 20
)

// A group collects the records that one write will make durable.
type group struct {
	buf       []byte        // aligned, with a capacity of whole blocks
	bytes     int           // of records, without their lengths
	since     time.Duration // when the first record came
	callbacks []func(error)
	err       error // the outcome, once finished

	start, released uint64
}

// A slot is the place of a group in a file.
type slot struct {
	handle vfs.File
	salt   uint64
	offset int64
}

func newGroup() *group { return &group{buf: vfs.AlignedBuffer(vfs.BlockSize)[:recordsOffset]} }

func (g *group) add(record []byte) {
	if need := len(g.buf) + binary.MaxVarintLen32 + len(record); need > cap(g.buf) {
		g.buf = append(vfs.AlignedBuffer(frame.Padded(2*need)), g.buf...)
	}
	g.buf = codec.AppendBytes(g.buf, record)
	g.bytes += len(record)
}

func (g *group) end() uint64 { return g.start + uint64(g.bytes) }

func (g *group) writeTo(s slot) error {
	binary.LittleEndian.PutUint64(g.buf[frame.HeaderSize:], g.start)
	binary.LittleEndian.PutUint64(g.buf[frame.HeaderSize+8:], g.released)
	frame.Finish(g.buf, s.salt)
	if _, err := s.handle.WriteAt(frame.Pad(g.buf), s.offset); err != nil {
		return err
	}
	return s.handle.Sync()
}

func (g *group) reset() {
	clear(g.callbacks)
	*g = group{buf: g.buf[:recordsOffset], callbacks: g.callbacks[:0]}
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
