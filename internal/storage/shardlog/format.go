package shardlog

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/frame"
)

// A frame's body starts with its kind. The first is only in version 1.
const (
	kindRawBatch   = 1 // seq | state | first index | entries
	kindCompressed = 2 // first index | S2 block of entries
	kindFrameIndex = 3 // count | marks of frames
	kindPieceIndex = 4 // count | marks of pieces
	kindBatch      = 5 // seq | state | first index | pieces
	kindColumns    = 6 // first index | checksum of the entries | what a Codec made of them
	kindParts      = 7 // the size of each part of a joined segment
)

const (
	// maxEntrySize is the longest Entry.Data.
	maxEntrySize = 16 << 20
	// maxEntryHead is the most that precedes an entry's data.
	maxEntryHead = 2*binary.MaxVarintLen64 + 1
	// maxBatchSize is the most that an Append's entries take. It leaves a frame room for what doesn't compress.
	maxBatchSize = frame.MaxBody - maxEntrySize
	// A piece holds entries up to pieceSize, or one larger entry. It is the least that is read.
	pieceSize = 64 << 10
	// maxUnpacked is the most in a piece or a compressed frame. Version 1 added an entry to anything under 128 KiB.
	maxUnpacked = 128<<10 + maxEntrySize + 32
)

// A state's flags.
const (
	hasMeta = 1 << iota
	hasNote
)

func appendState(dst []byte, s State) []byte {
	dst = binary.AppendVarint(codec.AppendUvarints(dst, s.RaftID, s.Term, s.Vote, s.Commit), s.Time)
	var flags byte
	if s.Meta != nil {
		flags = hasMeta
	}
	if len(s.Note) == 0 {
		return codec.AppendBytes(append(dst, flags), s.Meta)
	}
	return codec.AppendBytes(codec.AppendBytes(append(dst, flags|hasNote), s.Meta), s.Note)
}

func readState(r *codec.Reader) State {
	s := State{RaftID: r.Uvarint(), Term: r.Uvarint(), Vote: r.Uvarint(), Commit: r.Uvarint(), Time: r.Varint()}
	flags, meta := r.Byte(), r.Bytes()
	if flags&hasMeta != 0 {
		s.Meta = meta
	}
	if flags&hasNote != 0 {
		s.Note = r.Bytes()
	}
	return s
}

func appendEntry(dst []byte, e Entry) []byte {
	return codec.AppendBytes(append(binary.AppendUvarint(dst, e.Term), e.Type), e.Data)
}

func readEntry(r *codec.Reader, index uint64) Entry {
	return Entry{Index: index, Term: r.Uvarint(), Type: r.Byte(), Data: r.Bytes()}
}

// entriesOf returns the encoded entries of a frame that a mark locates. It may unpack them into *buf.
func entriesOf(body []byte, c Codec, buf *[]byte) (first uint64, entries []byte, err error) {
	r := codec.NewReader(body)
	switch r.Byte() {
	case kindRawBatch:
		r.Uvarint()
		readState(&r)
		return r.Uvarint(), r.Rest(), r.Err()
	case kindCompressed:
		first = r.Uvarint()
		*buf, err = decodeS2(*buf, r.Rest())
		return first, *buf, err
	case kindColumns:
		first = r.Uvarint()
		*buf, err = unpackColumns(*buf, c, r.Rest())
		return first, *buf, err
	default:
		return 0, nil, codec.ErrMalformed
	}
}

func isIndex(kind byte) bool { return kind == kindFrameIndex || kind == kindPieceIndex }

// encodeIndex returns a file's marks, which are all of one kind, as a finished frame.
func encodeIndex(marks []mark, salt uint64) []byte {
	kind := byte(kindFrameIndex)
	if len(marks) == 0 || marks[0].piece {
		kind = kindPieceIndex
	}
	buf := binary.AppendUvarint(append(make([]byte, frame.HeaderSize), kind), uint64(len(marks)))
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
