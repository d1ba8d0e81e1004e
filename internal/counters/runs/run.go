// Package runs keeps what ranges of a shard's log come to, in sorted files that never change.
//
// A run has two tables: what its range adds to each member's record, and to each key's. The runs of a Set cover the log
// from its start without a gap: first the base, which laps make of the oldest ones, then the recompute's exact ones, and
// then the stream's provisional ones. docs/formats/runs.md has the layout.
package runs

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/vfs"
)

// A Table is one of the sorted parts of a run.
type Table int

// The tables.
const (
	Members Table = iota
	Keys
	tableCount
)

// Info describes a run.
type Info struct {
	After, Through uint64 // the log entries that it covers
	Exact          bool
	// Horizon is the earliest time as of which it may be read.
	Horizon int64
	// Made is the log's time when the oldest part of it was folded.
	Made int64
	// Displaced has the keys of a provisional run that takes a copy out of an earlier run's extreme, which may leave that unsure.
	Displaced []event.Hash
}

// A Run is an open file. It is safe for concurrent use, and stays open while any Set retains it.
type Run struct {
	Info
	*contents
}

// contents are shared by a provisional run and the exact one that confirms it.
type contents struct {
	base *base // in place of all else but folder and users
	// stretch is how many such files it takes to cover all keys: 1, but for a slice.
	stretch uint64
	tables  [tableCount]table
	digest  uint64 // of all that lies before the footer

	folder   *Folder
	number   uint64
	checksum uint32 // of its footer, by which the manifest knows it
	size     int64
	wanted   int64 // of the folder's FilterRoom
	file     vfs.File
	held     *heldFile // that file, if it is in RAM only
	users    atomic.Int32
	listed   atomic.Bool // the manifest names it
	unfilled atomic.Bool // its filters have yet to be read
}

type table struct {
	count   int64
	until   int64    // no read as of this time or later needs any of its records
	firsts  []uint64 // the high bits of each block's first key
	offsets []int64  // where each block starts, and then the filter

	filter     filter // see filterOf
	filterSize int64  // as it is stored
	filterSum  uint32
}

func (r *Run) placeOf(key event.Hash) place { return place(key.Hi * r.stretch) }

func (t *table) neededAt(horizon int64) bool { return t.until > horizon && t.count > 0 }

// A blockStart is a block's place in the index.
type blockStart struct {
	first  uint64
	offset int64
}

// setIndex takes all the blocks, and the end of the last.
func (t *table) setIndex(blocks []blockStart, end int64) {
	t.firsts, t.offsets = make([]uint64, len(blocks)), make([]int64, len(blocks)+1)
	for i, block := range blocks {
		t.firsts[i], t.offsets[i] = block.first, block.offset
	}
	t.offsets[len(blocks)] = end
}

// Displaces reports that the recompute must write the run again, since it may leave an extreme unsure.
func (r *Run) Displaces() bool { return len(r.Displaced) > 0 }

// AppendSummary appends what two runs of the same contents have in common: the footer, without the time at which each was made.
func (r *Run) AppendSummary(dst []byte) []byte {
	undated := *r
	undated.Made = 0
	return undated.appendFooter(slices.Grow(dst, r.usualFooterSize()))
}

// Confirmed returns the run as an exact one, retained once.
func (r *Run) Confirmed() *Run {
	exact := &Run{r.Info, r.contents}
	exact.Exact = true
	r.users.Add(1)
	return exact
}

// A run's file ends with its footer's offset (8) and checksum (4), and this.
var magic = string([]byte{'V', 'R', 'N', version.First.Formats().Run})

const trailerSize = 16

// usualFooterSize is enough unless many blocks have over 16 KiB, or many keys are displaced.
func (r *Run) usualFooterSize() int {
	const head, perBlock = 256, 10
	return head + perBlock*(len(r.tables[Members].firsts)+len(r.tables[Keys].firsts))
}

func (r *Run) appendFooter(dst []byte) []byte {
	dst = codec.AppendUvarints(dst, r.After, r.Through, uint64(r.Made), uint64(r.Horizon))
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, r.digest), uint64(len(r.Displaced)))
	for _, key := range r.Displaced {
		dst = key.Append(dst)
	}
	for i := range r.tables {
		t := &r.tables[i]
		dst = codec.AppendUvarints(dst, uint64(t.count), uint64(t.until), uint64(t.filterSize), uint64(t.filterSum))
		dst = codec.AppendUvarints(dst, uint64(t.offsets[0]), uint64(len(t.firsts)))
		for block, first := range t.firsts {
			dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, first), uint64(t.offsets[block+1]-t.offsets[block]))
		}
	}
	return dst
}

func (r *Run) loadFooter(f vfs.File) (err error) {
	if r.size, err = f.Size(); err != nil {
		return err
	}
	trailer := make([]byte, trailerSize)
	if err := r.read(f, trailer, r.size-trailerSize); err != nil {
		return err
	}
	start := int64(binary.LittleEndian.Uint64(trailer))
	if string(trailer[12:]) != magic || binary.LittleEndian.Uint32(trailer[8:]) != r.checksum || start < 0 || start > r.size-trailerSize {
		return r.damaged("it isn't the file that the manifest names")
	}
	footer := make([]byte, r.size-trailerSize-start)
	if err := r.readChecked(f, footer, start, r.checksum); err != nil {
		return err
	}
	in := codec.NewReader(footer)
	r.After, r.Through, r.Made, r.Horizon = in.Uvarint(), in.Uvarint(), int64(in.Uvarint()), int64(in.Uvarint())
	r.digest = in.Uint64()
	for range in.Count() {
		r.Displaced = append(r.Displaced, event.ReadHash(in.Take(event.HashSize)))
	}
	for i := range r.tables {
		t := &r.tables[i]
		t.count, t.until, t.filterSize, t.filterSum = int64(in.Uvarint()), int64(in.Uvarint()), int64(in.Uvarint()), uint32(in.Uvarint())
		at := int64(in.Uvarint())
		blocks := make([]blockStart, in.Count())
		for i := range blocks {
			blocks[i] = blockStart{in.Uint64(), at}
			at += int64(in.Uvarint())
		}
		t.setIndex(blocks, at)
		r.want(t)
	}
	return in.Err()
}

func (r *Run) readChecked(f vfs.File, dst []byte, offset int64, checksum uint32) error {
	if err := r.read(f, dst, offset); err != nil {
		return err
	}
	if vfs.Checksum(0, dst) != checksum {
		return r.damaged("wrong checksum at offset %d", offset)
	}
	return nil
}

func (r *Run) read(f vfs.File, dst []byte, offset int64) error {
	if offset < 0 || offset+int64(len(dst)) > r.size {
		return r.damaged("it is too short")
	}
	if len(dst) == 0 {
		return nil
	}
	_, err := f.ReadAt(dst, offset)
	return err
}

func (r *Run) path() string { return r.folder.pathOf(r.number) }

func (r *Run) damaged(format string, args ...any) error {
	return vfs.Damaged(r.path(), format, args...)
}
