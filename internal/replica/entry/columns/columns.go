// Package columns packs log entries into blocks, in which like parts of all the rows are stored together.
// What it saves is what a compressor can't: ids' hashes, which it works out again, the text of UUIDs, and the rows' heads.
// docs/formats/segments.md has the layout.
package columns

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/shardlog"
)

// The columns' numbers are stored.
const (
	entryColumn       = iota // each entry's head, and the whole of those without rows
	coordinatorColumn        // for each frame, a number in the block's list of sources
	frameNumberColumn        // its number, less that of its source's frame before
	rowCountColumn
	shapeColumn // for each row, a number in the block's list of shapes
	timeColumn  // its time, less that of the row before
	integerColumn
	labelColumn // for each label, a number in the block's list of them
	listColumn  // the members of the three lists, each where it is first used
	idSizeColumn
	idTextColumn
	repeatColumn // for each identifier that the block has already: how many came since the last such, and which it is
	identifierColumn
	idBytesColumn // the rest of each UUID, and the hashes of ids that have no text
	callColumn
	arrivalColumn // for each row with a stamp: its arrival, less its time
	uuidColumn    // for each UUID, the two digits that have its version and its variant

	columnCount
)

// How a column is stored.
const (
	plain    = iota
	constant // one byte, repeated
	huffman
)

// mostInColumn is more than a block's entries can take.
const mostInColumn = 32 << 20

// A Codec is the shardlog.Codec of a data shard.
type Codec struct {
	hasher *event.Hasher
	pace   func()
}

// New returns the codec of the cluster that has this hasher. No other can unpack its blocks.
func New(hasher *event.Hasher) Codec { return Codec{hasher, func() {}} }

// Paced implements shardlog.Codec.
func (c Codec) Paced(pace func()) shardlog.Codec { return Codec{c.hasher, pace} }

// Packing rowsPerStep takes up to 100 µs, and unpacking them less.
const rowsPerStep = 128

// steps divide a block's rows, since one entry may have thousands.
type steps struct {
	pace func()
	rows int
}

func (s *steps) noteRow() {
	if s.rows++; s.rows%rowsPerStep == 0 {
		s.pace()
	}
}

// Key returns what a log's index has for the identifier with this mark, which is from event.Marker.Mark.
func Key(mark event.Hash) uint64 { return mark.Hi }

// ChecksumKey is what it has for an event with the checksum of an earlier release, which any erasure removes.
const ChecksumKey = 0

var (
	packers   = sync.Pool{New: func() any { return new(packer) }}
	unpackers = sync.Pool{New: func() any { return new(unpacker) }}
)

// Pack implements shardlog.Codec.
func (c Codec) Pack(dst []byte, entries []shardlog.Entry) []byte {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.reset()
	p.steps = steps{pace: c.pace}
	for _, e := range entries {
		p.addEntry(e)
	}
	for number, column := range p.columns {
		if len(column) > 0 {
			dst = appendColumn(dst, number, column, &p.huffman)
		}
	}
	return dst
}

// Keys implements shardlog.Codec. The columns that it reads are stored as they are.
func (c Codec) Keys(keys []uint64, block []byte) ([]uint64, error) {
	r := codec.NewReader(block)
	for r.Len() > 0 {
		number, _, _, stored := r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Bytes()
		switch {
		case number == identifierColumn:
			c.hasher.Marker().EachMark(stored, func(mark event.Hash) { keys = append(keys, Key(mark)) })
		case number == callColumn && hasChecksum(stored):
			keys = append(keys, ChecksumKey)
		}
	}
	return keys, r.Err()
}

func hasChecksum(calls []byte) bool {
	for r := codec.NewReader(calls); r.Len() > 0; {
		if event.IsChecksum(r.Uint64()) {
			return true
		}
	}
	return false
}

// Unpack implements shardlog.Codec.
func (c Codec) Unpack(block []byte, visit func(shardlog.Entry)) error {
	u := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	if err := u.reset(c.hasher, block); err != nil {
		return err
	}
	u.steps = steps{pace: c.pace}
	for u.columns[entryColumn].Len() > 0 {
		e := u.nextEntry()
		if err := u.err(); err != nil {
			return err
		}
		visit(e)
	}
	return nil
}

// appendColumn appends: number | how it is stored | size | stored bytes.
func appendColumn(dst []byte, number int, column []byte, scratch *huff0.Scratch) []byte {
	how, stored := uint64(plain), column
	switch number {
	case identifierColumn, idBytesColumn, callColumn: // they are random, and Log.ScanFor seeks identifiers as they are
	case entryColumn, integerColumn, listColumn, repeatColumn:
		how, stored = shorten(column, leastOfManyValues, scratch)
	default:
		how, stored = shorten(column, leastOfFewValues, scratch)
	}
	return codec.AppendBytes(codec.AppendUvarints(dst, uint64(number), how, uint64(len(column))), stored)
}

// How long a column must be to be worth a Huffman table. That takes more room and time the more values its bytes have.
const (
	leastOfFewValues  = 64
	leastOfManyValues = 1024
)

func shorten(column []byte, leastCoded int, scratch *huff0.Scratch) (how uint64, stored []byte) {
	if slices.Equal(column[1:], column[:len(column)-1]) {
		return constant, column[:1]
	}
	if len(column) < leastCoded {
		return plain, column
	}
	scratch.Reuse = huff0.ReusePolicyNone
	coded, _, err := huff0.Compress1X(column, scratch)
	if err != nil { // it is too even, or too long
		return plain, column
	}
	return huffman, coded
}

// expand is the inverse of shorten. It uses *buf unless the column is plain.
func expand(how, size uint64, stored []byte, buf *[]byte, scratch *huff0.Scratch) (column []byte, err error) {
	switch {
	case how == plain:
		column = stored
	case how == constant && len(stored) == 1 && size <= mostInColumn:
		*buf = slices.Grow((*buf)[:0], int(size))
		column = (*buf)[:size]
		for i := range column {
			column[i] = stored[0]
		}
	case how == huffman && size <= huff0.BlockSizeMax:
		*buf = slices.Grow((*buf)[:0], int(size))
		_, stored, err = huff0.ReadTable(stored, scratch)
		if err == nil {
			column, err = scratch.Decoder().Decompress1X((*buf)[:0:size], stored)
		}
	}
	if err != nil || uint64(len(column)) != size {
		return nil, errors.Join(codec.ErrMalformed, err)
	}
	return column, nil
}
