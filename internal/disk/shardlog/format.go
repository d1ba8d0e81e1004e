package shardlog

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/frame"
)

// A frame's body starts with its kind.
const (
	kindBatch      = 1 // seq | state | first index | entries
	kindCompressed = 2 // first index | S2 block of entries
	kindIndex      = 3 // count | marks
)

const (
	// maxEntrySize is the longest Entry.Data.
	maxEntrySize = 16 << 20
	// A compressed frame is closed once its entries reach blockSize, so they never exceed maxBlockSize.
	blockSize    = 128 << 10
	maxBlockSize = blockSize + maxEntrySize + 32
)

// A batch is what one Append stores.
type batch struct {
	seq     uint64
	state   State
	entries []Entry
}

func startFrame(dst []byte, kind byte) []byte {
	return append(append(dst[:0], make([]byte, frame.HeaderSize)...), kind)
}

func appendState(dst []byte, s State) []byte {
	dst = binary.AppendVarint(codec.AppendUvarints(dst, s.RaftID, s.Term, s.Vote, s.Commit), s.Time)
	return codec.AppendBytes(codec.AppendBool(dst, s.Meta != nil), s.Meta)
}

func readState(r *codec.Reader) State {
	s := State{RaftID: r.Uvarint(), Term: r.Uvarint(), Vote: r.Uvarint(), Commit: r.Uvarint(), Time: r.Varint()}
	if present, meta := r.Bool(), r.Bytes(); present {
		s.Meta = meta
	}
	return s
}

func appendEntry(dst []byte, e Entry) []byte {
	return codec.AppendBytes(append(binary.AppendUvarint(dst, e.Term), e.Type), e.Data)
}

func readEntry(r *codec.Reader, index uint64) Entry {
	return Entry{Index: index, Term: r.Uvarint(), Type: r.Byte(), Data: r.Bytes()}
}

// encode returns the batch as an unfinished frame, in buf if it fits.
func (b *batch) encode(buf []byte) []byte {
	var first uint64
	if len(b.entries) > 0 {
		first = b.entries[0].Index
	}
	buf = appendState(binary.AppendUvarint(startFrame(buf, kindBatch), b.seq), b.state)
	buf = binary.AppendUvarint(buf, first)
	for _, e := range b.entries {
		buf = appendEntry(buf, e)
	}
	return buf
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

// encodeCompressed returns encoded entries as an unfinished frame, in buf if it fits.
func encodeCompressed(buf []byte, first uint64, entries []byte) []byte {
	buf = binary.AppendUvarint(startFrame(buf, kindCompressed), first)
	head := len(buf)
	buf = append(buf, make([]byte, s2.MaxEncodedLen(len(entries)))...)
	return buf[:head+len(s2.Encode(buf[head:], entries))]
}

// entriesOf returns the encoded entries of a batch or a compressed frame. The latter are unpacked into *buf.
func entriesOf(body []byte, buf *[]byte) (first uint64, entries []byte, err error) {
	r := codec.NewReader(body)
	kind := r.Byte()
	if kind == kindBatch {
		r.Uvarint()
		readState(&r)
		return r.Uvarint(), r.Rest(), r.Err()
	}
	first, packed := r.Uvarint(), r.Rest()
	if size, err := s2.DecodedLen(packed); kind != kindCompressed || err != nil || size > maxBlockSize {
		return 0, nil, codec.ErrMalformed
	}
	*buf, err = s2.Decode((*buf)[:cap(*buf)], packed)
	return first, *buf, err
}

// encodeIndex returns a file's marks as a finished frame.
func encodeIndex(marks []mark, salt uint64) []byte {
	buf := binary.AppendUvarint(startFrame(nil, kindIndex), uint64(len(marks)))
	var previous mark
	for _, m := range marks {
		gap := m.offset - previous.offset - previous.size
		buf = codec.AppendUvarints(buf, m.first-previous.first, uint64(gap), uint64(m.size))
		previous = m
	}
	frame.Finish(buf, salt)
	return buf
}

// decodeIndex appends the marks in a frame's body to dst. All of them must end at or before limit.
func decodeIndex(dst []mark, body []byte, limit int64) ([]mark, error) {
	r := codec.NewReader(body)
	if r.Byte() != kindIndex {
		r.Fail()
	}
	var first, end uint64
	for range r.Count() {
		next, gap, size := first+r.Uvarint(), r.Uvarint(), r.Uvarint()
		if room := uint64(limit) - end; next <= first || gap > room || size > room-gap {
			return dst, codec.ErrMalformed
		}
		first = next
		dst = append(dst, mark{first, int64(end + gap), int64(size)})
		end += gap + size
	}
	return dst, r.Err()
}
