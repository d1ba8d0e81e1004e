package ids

import (
	"cmp"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/event"
)

// A Batch is rows that are held together. They must be well formed, and never change.
type Batch struct {
	Rows []byte
	// Index is that of the log entry that has them, or zero while there is none. Once they have been added, only Log may change it.
	Index  uint64
	HeldAt time.Duration
	// Follows is an entry up to which all rows were added before these, or were older.
	Follows uint64
	// ClearOf, once they have been counted, is nil or erasures that have none of their identifiers.
	ClearOf *event.Erasures

	// Extra is about the memory that their ids' histories take, once they have been added.
	Extra int64
	// Charged is how much of that the batch's owner has been told of.
	Charged int64

	known    uint64 // has the bit of each row, counting round, that may have had an earlier copy
	position uint64 // counts the bytes of the batches before it, from 1
	erasures *event.Erasures
	original *Batch // of a copy that Requeue made
}

// Log sets the Index, while another thread may ask for the Entry.
func (b *Batch) Log(index uint64) { atomic.StoreUint64(&b.Index, index) }

// Entry returns the Index.
func (b *Batch) Entry() uint64 { return atomic.LoadUint64(&cmp.Or(b.original, b).Index) }

// NewThrough returns an entry up to which the log has no copy that a row needs. All the batch's verdicts must have been given.
func (b *Batch) NewThrough(row int) uint64 {
	if b.known>>(row%64)&1 != 0 {
		return 0
	}
	return b.Follows
}

func (q *question) noteKnown() {
	if q.adds {
		q.batch.known |= 1 << (q.ordinal % 64)
	}
}
