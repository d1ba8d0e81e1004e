package counters

import (
	"bytes"
	"slices"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/platform/buffers"
	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/platform/slab"
)

const (
	// A period bounds how far apart the writes in one chunk arrived. So a write that is dropped, as by an erasure, isn't kept by later ones.
	chunkPeriod = 500 * time.Millisecond
	// A period's rows take about so many chunks, which bounds the room that is never used.
	chunksPerPeriod = 8
	mostChunkBytes  = 256 << 10
	// After longestLoan, a chunk no longer waits for a job or a command, which may have failed and never end.
	longestLoan = time.Minute
)

// A rowStore owns the rows of callers' writes, which stay for seconds, and reuses their memory. It keeps them in chunks.
// A chunk is reused once the log has all its writes, and all of these have finished with their entries:
//
//  1. the store's user, who says so to Recycle;
//  2. the stream and the id index, and so the commands that counted the rows;
//  3. the commands that read the rows again;
//  4. the jobs that have borrowed the tail.
//
// Any other reader must abandon the chunks to the collector. See journal/less-garbage.md.
type rowStore struct {
	chunks  fifo.Queue[*chunk] // oldest first
	filling *chunk             // is not among them, and may be nil
	batches slab.Of[Batch]
	reads   []counting
	loans   int

	periodBegan           time.Duration
	bytes, bytesInTheLast int // of this period, and of the one before
}

type chunk struct {
	bytes    []byte
	unlogged int    // of its batches
	last     uint64 // the last entry with any of them
	began    time.Duration
}

// Hold returns a batch with a copy of a write's rows. Count must follow. The rows are valid until Recycle names their entry.
func (s *Store) Hold(rows []byte) *Batch {
	if s.retired {
		return NewBatch(rows)
	}
	return s.held.newBatch(rows, s.applied)
}

// NewBatch returns a batch with a copy of some rows, which is valid for good.
func NewBatch(rows []byte) *Batch {
	b := new(Batch)
	b.Rows = bytes.Clone(rows)
	return b
}

// Recycle says that the store's user has finished with the batches that the log has up to an entry, and with their rows.
func (s *Store) Recycle(through uint64) {
	s.held.endPeriodIfDue(s.Host.Now())
	s.held.recycle(min(through, s.judge.FinishedThrough()))
}

// newBatch copies rows into the chunk that is being filled. applied is the last entry that has been applied.
func (r *rowStore) newBatch(rows []byte, applied uint64) *Batch {
	if r.filling == nil || len(rows) > cap(r.filling.bytes)-len(r.filling.bytes) {
		r.closeChunk()
		usual := min(max(r.bytes, r.bytesInTheLast)/chunksPerPeriod, mostChunkBytes)
		r.filling = &chunk{bytes: buffers.Get(max(usual, len(rows))), began: r.periodBegan}
	}
	c, b := r.filling, r.batches.New()
	c.bytes = append(c.bytes, rows...)
	c.unlogged++
	c.last = max(c.last, applied+1)
	b.Rows, b.chunk = c.bytes[len(c.bytes)-len(rows):], c // not clipped, so that the id index can join them
	r.bytes += len(rows)
	return b
}

func (r *rowStore) closeChunk() {
	if r.filling != nil {
		r.chunks.Add(r.filling)
		r.filling = nil
	}
}

func (r *rowStore) endPeriodIfDue(now time.Duration) {
	if now-r.periodBegan > chunkPeriod {
		r.closeChunk()
		r.periodBegan, r.bytes, r.bytesInTheLast, r.batches = now, 0, r.bytes, slab.Of[Batch]{}
	}
}

// logged follows the logging of a batch in the chunk, which may be nil.
func (c *chunk) logged(index uint64) {
	if c != nil {
		c.unlogged, c.last = c.unlogged-1, max(c.last, index)
	}
}

// noteRead has a batch's rows stay until a command is complete.
func (r *rowStore) noteRead(b *Batch, cmd *inline.Command) {
	if b.chunk != nil {
		r.reads = append(r.reads, counting{b, cmd})
	}
}

// abandon leaves all the present rows to the collector.
func (r *rowStore) abandon() { r.chunks, r.filling = fifo.Queue[*chunk]{}, nil }

// lend has all the rows stay until giveBack is called.
func (r *rowStore) lend() (giveBack func()) {
	r.loans++
	return func() { r.loans-- }
}

// recycle reuses the chunks whose entries all users have finished with. A chunk with a write that the log still lacks is left
// to the collector, since the later ones would wait behind it. So is one that has waited for too long.
func (r *rowStore) recycle(through uint64) {
	r.reads = slices.DeleteFunc(r.reads, func(read counting) bool { return read.command.Complete() })
	for _, read := range r.reads {
		through = min(through, read.batch.Follows)
	}
	for r.loans == 0 && r.chunks.Len() > 0 && (*r.chunks.At(0)).last <= through {
		c := r.chunks.TakeFirst()
		if c.unlogged == 0 {
			buffers.Put(c.bytes)
		}
	}
	for (r.loans > 0 || len(r.reads) > 0) && r.chunks.Len() > 0 && r.periodBegan-(*r.chunks.At(0)).began > longestLoan {
		r.chunks.TakeFirst()
	}
}
