package shardlog

import (
	"encoding/binary"

	"github.com/klauspost/compress/s2"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
)

// A frame's body starts with its kind.
const (
	kindBatch      = 1 // seq | state | first index | entries
	kindCompressed = 2 // first index | S2 block of entries
	kindFrameIndex = 3 // count | marks of frames
	kindPieceIndex = 4 // count | marks of pieces
)

const (
	// maxEntrySize is the longest Entry.Data.
	maxEntrySize = 16 << 20
	// A piece or a compressed frame holds entries up to pieceSize, or one larger entry. It is the least that is read.
	pieceSize = 64 << 10
	// maxUnpacked is the most in a compressed frame. Version 1 added an entry to anything under 128 KiB.
	maxUnpacked = 128<<10 + maxEntrySize + 32
)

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

// appendEntryHead appends what precedes an entry's data.
func appendEntryHead(dst []byte, e Entry) []byte {
	return binary.AppendUvarint(append(binary.AppendUvarint(dst, e.Term), e.Type), uint64(len(e.Data)))
}

func appendEntry(dst []byte, e Entry) []byte { return append(appendEntryHead(dst, e), e.Data...) }

// fits reports whether an entry may join a piece or a compressed frame that has some bytes already.
func fits(e Entry, used int) bool { return used+len(e.Data) <= pieceSize }

func readEntry(r *codec.Reader, index uint64) Entry {
	return Entry{Index: index, Term: r.Uvarint(), Type: r.Byte(), Data: r.Bytes()}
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
	if size, err := s2.DecodedLen(packed); kind != kindCompressed || err != nil || size > maxUnpacked {
		return 0, nil, codec.ErrMalformed
	}
	*buf, err = s2.Decode((*buf)[:cap(*buf)], packed)
	return first, *buf, err
}

func isIndex(kind byte) bool { return kind == kindFrameIndex || kind == kindPieceIndex }

// encodeIndex returns a file's marks as a finished frame.
func encodeIndex(kind byte, marks []mark, salt uint64) []byte {
	buf := binary.AppendUvarint(startFrame(nil, kind), uint64(len(marks)))
	var previous mark
	for _, m := range marks {
		gap := m.offset - previous.offset - previous.size
		buf = codec.AppendUvarints(buf, m.first-previous.first, uint64(gap), uint64(m.size))
		if kind == kindPieceIndex {
			buf = binary.LittleEndian.AppendUint32(buf, m.checksum)
		}
		previous = m
	}
	frame.Finish(buf, salt)
	return buf
}

// decodeIndex appends the marks in a frame's body to dst. All of them must end at or before limit.
func decodeIndex(dst []mark, body []byte, limit int64) ([]mark, error) {
	r := codec.NewReader(body)
	kind := r.Byte()
	if !isIndex(kind) {
		r.Fail()
	}
	var first, end uint64
	for range r.Count() {
		next, gap, size := first+r.Uvarint(), r.Uvarint(), r.Uvarint()
		if room := uint64(limit) - end; next <= first || gap > room || size > room-gap {
			return dst, codec.ErrMalformed
		}
		first = next
		m := mark{first: first, offset: int64(end + gap), size: int64(size), piece: kind == kindPieceIndex}
		if m.piece {
			m.checksum = r.Uint32()
		}
		dst = append(dst, m)
		end += gap + size
	}
	return dst, r.Err()
}
