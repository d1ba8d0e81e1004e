package witness

import (
	"sync/atomic"

	"example.com/velocity/internal/storage/vfs"
)

const (
	// BufferSize is the most that a Buffer holds.
	BufferSize = 8 << 20
	// growthStep is a whole number of pages on any machine.
	growthStep = 64 << 10
)

var zeros [growthStep]byte

type bufferState struct {
	start, end atomic.Uint64
	allocated  atomic.Uint64 // the bytes that aren't holes
}

// A Buffer is where the write-ahead log gathers records, and keeps them until they are synced. It has one user at a time.
type Buffer struct {
	witness *Witness
	number  int
	state   *bufferState
}

// Buffers returns both buffers.
func (w *Witness) Buffers() [2]Buffer {
	return [2]Buffer{{w, 0, &w.memory.buffers[0]}, {w, 1, &w.memory.buffers[1]}}
}

// Grow returns the buffer's memory, which starts on a block boundary and may have moved. New bytes are zeros.
// It is shorter than size if that is over BufferSize, or if the witness's folder is full.
func (b Buffer) Grow(size int) []byte {
	w, size := b.witness, min(size, BufferSize)
	if w.file == nil {
		if memory := &w.private[b.number]; size > len(*memory) {
			grown := min((size/growthStep+1)*2*growthStep, BufferSize)
			*memory = append(vfs.AlignedBuffer(grown), *memory...)[:grown]
		}
		return w.private[b.number]
	}
	offset, allocated := b.number*BufferSize, int(b.state.allocated.Load())
	for allocated < size {
		if _, err := w.file.WriteAt(zeros[:], int64(buffersOffset+offset+allocated)); err != nil {
			break
		}
		allocated += growthStep
		b.state.allocated.Store(uint64(allocated))
	}
	return w.buffers[offset:][:allocated:allocated]
}

// Span returns the positions of the records that the buffer should hold. It has none unless end is the greater.
func (b Buffer) Span() (start, end uint64) { return b.state.start.Load(), b.state.end.Load() }

// SetStart comes before an empty buffer's first record.
func (b Buffer) SetStart(pos uint64) { b.state.start.Store(pos) }

// SetEnd follows the copying of each record. An end of 0 empties the buffer, and comes before its bytes are changed.
func (b Buffer) SetEnd(pos uint64) { b.state.end.Store(pos) }

// Anchor returns the number by which a log knows the buffers' records for its own.
func (w *Witness) Anchor() uint64 { return w.memory.anchor.Load() }

// SetAnchor sets what Anchor returns.
func (w *Witness) SetAnchor(anchor uint64) { w.memory.anchor.Store(anchor) }

// Forgot reports whether SetForgot has been called since Distrust or Clear.
func (w *Witness) Forgot() bool { return w.memory.forgot.Load() != 0 }

// SetForgot notes that the log has let go of a record that it never synced.
func (w *Witness) SetForgot() { w.memory.forgot.Store(1) }
