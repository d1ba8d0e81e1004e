package shardlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/vfs"
)

// A piece's first byte says how its entries are compressed.
const (
	methodS2      = 1 // S2 block
	methodColumns = 2 // their term | their number | their size | their checksum | what a Codec made of them
)

// compress returns encoded entries as a piece, in buf if it fits.
func compress(buf, entries []byte) []byte { return appendS2(append(buf[:0], methodS2), entries) }

func appendS2(dst, entries []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(entries)))
	return dst[:len(dst)+len(s2.Encode(dst[len(dst):], entries))] //nolint:staticcheck // S2 is the stored format, and its successor writes another
}

// decompress returns a piece's encoded entries, in buf if they fit.
func decompress(buf, piece []byte, c Codec) ([]byte, error) {
	if p, ok := readColumnPiece(piece); ok {
		return unpackColumns(buf, c, p.columns)
	}
	if len(piece) == 0 || piece[0] != methodS2 {
		return buf[:0], codec.ErrMalformed
	}
	return decodeS2(buf, piece[1:])
}

func decodeS2(buf, block []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(block); err != nil || size > maxUnpacked {
		return buf[:0], codec.ErrMalformed
	}
	return s2.Decode(buf[:cap(buf)], block)
}

// columns are the checksum of some encoded entries, and what a Codec made of them.
type columns []byte

func (c columns) block() []byte { return c[min(len(c), checksumSize):] }

const checksumSize = 4

// A columnPiece says all that Open needs to know of its entries, so that it needn't be unpacked.
type columnPiece struct {
	term, count, size uint64
	columns           columns
}

func readColumnPiece(piece []byte) (_ columnPiece, ok bool) {
	r := codec.NewReader(piece)
	method, p := r.Byte(), columnPiece{r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Rest()}
	return p, method == methodColumns && r.Err() == nil && 0 < p.count && p.count <= p.size && p.size <= maxUnpacked
}

// A columnPacker holds the memory for putting encoded entries into columns.
type columnPacker struct {
	entries []Entry
	checked []byte
}

// piece is compress for columns. It uses S2 if the entries are of several terms, or wouldn't read back the same.
func (p *columnPacker) piece(buf, encoded []byte, c Codec) []byte {
	p.split(encoded)
	if term := p.entries[0].Term; !slices.ContainsFunc(p.entries, func(e Entry) bool { return e.Term != term }) {
		head := codec.AppendUvarints(append(buf[:0], methodColumns), term, uint64(len(p.entries)), uint64(len(encoded)))
		if buf = p.append(head, encoded, c); p.givesBack(buf[len(head):], encoded, c) {
			return buf
		}
	}
	return compress(buf, encoded)
}

func (p *columnPacker) split(encoded []byte) {
	p.entries = p.entries[:0]
	for r := codec.NewReader(encoded); r.Len() > 0; {
		p.entries = append(p.entries, readEntry(&r, 0))
	}
}

// append appends the columns of the entries that were split.
func (p *columnPacker) append(dst, encoded []byte, c Codec) []byte {
	return c.Pack(binary.LittleEndian.AppendUint32(dst, vfs.Checksum(0, encoded)), p.entries)
}

// givesBack must hold of all columns that are stored. Every replica runs the same Codec, so its mistake would destroy every copy.
func (p *columnPacker) givesBack(packed columns, encoded []byte, c Codec) bool {
	var err error
	p.checked, err = unpackColumns(p.checked, c, packed)
	return err == nil && bytes.Equal(p.checked, encoded)
}

var errNoCodec = errors.New("the log has columns, and was opened without their codec")

// unpackColumns returns the encoded entries, in buf if they fit.
func unpackColumns(buf []byte, c Codec, packed columns) ([]byte, error) {
	buf = buf[:0]
	if c == nil {
		return buf, errNoCodec
	}
	r := codec.NewReader(packed)
	checksum := r.Uint32()
	err := c.Unpack(packed.block(), func(e Entry) { buf = appendEntry(buf, e) })
	if err == nil && (r.Err() != nil || vfs.Checksum(0, buf) != checksum) {
		err = codec.ErrMalformed
	}
	return buf, err
}
