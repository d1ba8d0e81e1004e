package runs

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// blockSize is where a block of the finest grain is closed, and so about what a look-up reads.
	blockSize = 1000
	// stepSize is how much is written or scanned at once.
	stepSize     = 256 << 10
	checksumSize = 4
)

var stepBuffers = sync.Pool{New: func() any { return new([stepSize]byte) }}

// A Writer makes a run, one table after another and each in the order of its keys. It blocks.
// After an error it does nothing, and Finish reports that.
type Writer struct {
	*Info
	// Pace, if set, is called while a table is read back for its filter.
	Pace func() error

	run   *Run
	fs    vfs.FS
	file  vfs.File
	table *table
	begun Table
	err   error

	grain   int
	blocks  []blockStart // of the table so far
	block   []byte
	lastKey uint64 // its high bits
	buffer  []byte
	written int64
	filled  int64 // the file had so many bytes before
	digest  xxhash.Digest
}

// NewWriter starts a run of about some size. Its Info may be changed until Finish.
func (f *Folder) NewWriter(p host.Priority, info Info, size int64) *Writer {
	return f.NewHoldingWriter(p, info, size, Holding{})
}

// NewHoldingWriter is NewWriter for a run that may be held.
func (f *Folder) NewHoldingWriter(p host.Priority, info Info, size int64, holding Holding) *Writer {
	w := NewTrial(info)
	w.run.folder, w.run.number = f, f.lastNumber.Add(1)
	w.fs, w.buffer = f.Paced(p), stepBuffers.Get().(*[stepSize]byte)[:0]
	if held, _ := f.Held(); holding.takes(size, held) {
		w.run.held = f.newHeldFile(size)
		w.file = w.run.held
		return w
	}
	w.file, w.filled, w.err = f.Create(w.fs, w.run.path(), size)
	if paced, ok := w.file.(interface{ KeepCached() }); ok { // or every cold key would go to the disk after each merge
		paced.KeepCached()
	}
	return w
}

// NewTrial starts a run that has no file. Matches takes the place of Finish.
func NewTrial(info Info) *Writer {
	r := &Run{info, &contents{stretch: 1}}
	w := &Writer{Info: &r.Info, run: r, grain: 1}
	w.digest.Reset()
	return w
}

// Matches ends a trial, and reports whether it has come to the same as a run.
func (w *Writer) Matches(r *Run) bool {
	w.endTable()
	w.run.freeFilters()
	return w.digest.Sum64() == r.digest && w.run.sameIndex(r)
}

func (c *contents) sameIndex(r *Run) bool {
	return slices.EqualFunc(c.tables[:], r.tables[:], func(a, b table) bool {
		return a.count == b.count && a.until == b.until && slices.Equal(a.firsts, b.firsts) && slices.Equal(a.offsets, b.offsets)
	})
}

// Begin starts a table that will have about so many keys, or fewer. Each table must be begun once.
func (w *Writer) Begin(t Table, mostKeys int64) {
	w.endTable()
	w.table, w.begun = &w.run.tables[t], t
	w.table.filterSize = filterSize(t, mostKeys)
	if w.run.folder == nil || w.run.folder.Filters.canBuild(w.table.filterSize) {
		w.table.filter = newFilter(w.table.filterSize, lineWords)
	}
}

// Add appends a key's value, which no read as of until or later needs.
func (w *Writer) Add(key event.Hash, value []byte, until int64) {
	t := w.table
	if len(w.block) >= w.grain*blockSize && key.Hi != w.lastKey {
		w.endBlock()
	}
	if len(w.block) == 0 {
		w.blocks, w.lastKey = offheap.Append(offheap.ForJobs, w.blocks, blockStart{key.Hi, w.offset()}), key.Hi
	}
	t.count, t.until = t.count+1, max(t.until, until)
	gap := key.Hi - w.lastKey
	gapSize := (uint(bits.Len64(gap|1)) + 7) / 8
	block := binary.LittleEndian.AppendUint64(binary.AppendUvarint(w.block, uint64(len(value))<<3|uint64(gapSize-1)), gap)
	block = binary.LittleEndian.AppendUint32(block[:uint(len(block))-8+gapSize], key.Lo)
	if w.lastKey = key.Hi; t.filter.bytes != nil {
		t.filter.add(w.run.placeOf(key), key)
	}
	block = append(block, value...)
	w.block = block
}

func (w *Writer) offset() int64 { return w.written + int64(len(w.buffer)) }

func (w *Writer) endBlock() {
	if len(w.block) > 0 {
		w.write(binary.LittleEndian.AppendUint32(w.block, vfs.Checksum(0, w.block)))
		w.block = w.block[:0]
	}
}

func (w *Writer) endTable() {
	if t := w.table; t != nil {
		w.endBlock()
		t.setIndex(w.blocks, w.offset())
		w.freeBlocks()
		w.writeFilter(t)
	}
}

func (w *Writer) freeBlocks() {
	offheap.Free(w.blocks)
	w.blocks = nil
}

func (w *Writer) write(data []byte) {
	if _, _ = w.digest.Write(data); w.fs == nil { // hashing can't fail
		w.written += int64(len(data))
		return
	}
	for len(data) > 0 {
		n := min(len(data), stepSize-len(w.buffer))
		if w.buffer, data = append(w.buffer, data[:n]...), data[n:]; len(w.buffer) == stepSize {
			w.flush()
		}
	}
}

func (w *Writer) flush() {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.file.WriteAt(w.buffer, w.written)
	}
	w.written, w.buffer = w.offset(), w.buffer[:0]
}

// Err returns the first error.
func (w *Writer) Err() error { return w.err }

// Finish makes the run durable unless it is held, and returns it retained once. With an error of the caller's, it removes the file instead.
func (w *Writer) Finish(cause error) (*Run, error) {
	r := w.run
	if w.err == nil && cause == nil {
		w.endTable()
		w.writeFooter()
	}
	w.freeBlocks()
	stepBuffers.Put((*[stepSize]byte)(w.buffer[:stepSize]))
	w.buffer = nil
	err := errors.Join(cause, w.err)
	if w.file != nil {
		if err == nil && w.filled > w.written {
			err = w.file.Truncate(w.written)
		}
		if err == nil {
			err = w.file.Sync()
		}
		err = errors.Join(err, w.file.Close())
	}
	if err == nil {
		r.size, err = w.written, r.open()
	}
	if err == nil {
		return r, nil
	}
	if r.freeFilters(); r.IsHeld() {
		r.held.free()
	} else {
		r.folder.discard(w.fs, r.path())
	}
	return nil, err
}

// writeFooter pads the file to whole blocks, so that writing over a spare reads nothing.
func (w *Writer) writeFooter() {
	w.run.digest = w.digest.Sum64()
	start, footer := w.offset(), w.run.appendFooter(make([]byte, 0, w.run.usualFooterSize()+vfs.BlockSize))
	footer = append(footer, make([]byte, -(start+int64(len(footer))+trailerSize)&(vfs.BlockSize-1))...)
	w.run.checksum = vfs.Checksum(0, footer)
	footer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(footer, uint64(start)), w.run.checksum)
	w.write(append(footer, magic...))
	w.flush()
}
