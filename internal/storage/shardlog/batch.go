package shardlog

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
)

// A batch is what one Append stores.
type batch struct {
	seq     uint64
	state   State
	entries []Entry

	// Known once it is stored:
	marks    []mark
	unpacked int64 // the bytes of its entries
}

// head returns what precedes the pieces in the batch's frame body.
func (b *batch) head() []byte {
	var first uint64
	if len(b.entries) > 0 {
		first = b.entries[0].Index
	}
	return binary.AppendUvarint(appendState(binary.AppendUvarint([]byte{kindBatch}, b.seq), b.state), first)
}

// decode reads the body of the frame at an offset. It leaves out the entries' data, and b.state points into the body.
func (b *batch) decode(body []byte, offset int64, buf *[]byte) (err error) {
	r := codec.NewReader(body)
	kind := r.Byte()
	*b = batch{seq: r.Uvarint(), state: readState(&r), entries: b.entries[:0], marks: b.marks[:0]}
	first, size := r.Uvarint(), int64(frame.HeaderSize+len(body))
	if kind == kindRawBatch && r.Len() > 0 {
		b.marks = append(b.marks, mark{first: first, offset: offset, size: size})
		return b.list(first, r.Rest())
	}
	if kind != kindRawBatch && kind != kindBatch {
		r.Fail()
	}
	for r.Len() > 0 {
		index, piece := first+uint64(len(b.entries)), r.Bytes()
		b.marks = append(b.marks, markPiece(index, offset+size-int64(r.Len()+len(piece)), piece))
		if p, ok := readColumnPiece(piece); ok {
			for i := range p.count {
				b.entries = append(b.entries, Entry{Index: index + i, Term: p.term})
			}
			b.unpacked += int64(p.size)
			continue
		}
		if *buf, err = decompress(*buf, piece, nil); err != nil {
			return err
		}
		if err := b.list(index, *buf); err != nil {
			return err
		}
	}
	return r.Err()
}

// list notes one or more encoded entries, without their data.
func (b *batch) list(index uint64, entries []byte) error {
	b.unpacked += int64(len(entries))
	for r := codec.NewReader(entries); ; index++ {
		b.entries = append(b.entries, Entry{Index: index, Term: readEntry(&r, index).Term})
		if r.Len() == 0 {
			return r.Err()
		}
	}
}
