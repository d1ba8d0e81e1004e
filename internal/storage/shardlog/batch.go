package shardlog

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

// A batch is what one Append stores.
type batch struct {
	seq     uint64
	state   State
	entries []Entry
}

// head returns what precedes the entries in the batch's frame body.
func (b *batch) head() []byte {
	var first uint64
	if len(b.entries) > 0 {
		first = b.entries[0].Index
	}
	return binary.AppendUvarint(appendState(binary.AppendUvarint([]byte{kindBatch}, b.seq), b.state), first)
}

// parts yields the batch's frame body, without copying the entries' data. A part is valid until the next.
func (b *batch) parts(yield func([]byte) bool) {
	head := b.head()
	if !yield(head) {
		return
	}
	for _, e := range b.entries {
		if head = appendEntryHead(head[:0], e); !yield(head) || !yield(e.Data) {
			return
		}
	}
}

// appendMarks divides the entries into pieces, given where the batch's frame starts.
func (b *batch) appendMarks(marks []mark, offset int64) []mark {
	head := b.head()
	offset += int64(frame.HeaderSize + len(head))
	var m *mark
	for _, e := range b.entries {
		if m == nil || !fits(e, int(m.size)) {
			marks = append(marks, mark{first: e.Index, offset: offset, piece: true})
			m = &marks[len(marks)-1]
		}
		head = appendEntryHead(head[:0], e)
		m.checksum = vfs.Checksum(vfs.Checksum(m.checksum, head), e.Data)
		m.size += int64(len(head) + len(e.Data))
		offset = m.offset + m.size
	}
	return marks
}

// decode points b into a frame's body.
func (b *batch) decode(body []byte) error {
	r := codec.NewReader(body)
	if r.Byte() != kindBatch {
		r.Fail()
	}
	b.seq, b.state, b.entries = r.Uvarint(), readState(&r), b.entries[:0]
	for index := r.Uvarint(); r.Len() > 0; index++ {
		b.entries = append(b.entries, readEntry(&r, index))
	}
	return r.Err()
}
