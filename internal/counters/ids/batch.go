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

	known    atomic.Uint64 // has the bit of each row, counting round, that may have had an earlier copy
	position uint64        // counts the bytes of the batches before it, from 1
	erasures *event.Erasures
	original *Batch // of a copy that Requeue made
	joins    bool   // Join made it
}

// Log sets the Index, while another thread may ask for the Entry.
func (b *Batch) Log(index uint64) { atomic.StoreUint64(&b.Index, index) }

// Entry returns the Index.
func (b *Batch) Entry() uint64 { return atomic.LoadUint64(&cmp.Or(b.original, b).Index) }

// A Novelty says which rows of a batch were new. The zero value knows of none.
type Novelty struct{ follows, known uint64 }

// Novelty must follow all the batch's verdicts. An index that restarts may be judging it again meanwhile.
func (b *Batch) Novelty() Novelty { return Novelty{b.Follows, b.known.Load()} }

// NewThrough returns an entry up to which the log has no copy that a row needs.
func (n Novelty) NewThrough(row int) uint64 {
	if n.known>>(row%64)&1 != 0 {
		return 0
	}
	return n.follows
}

func (q *question) noteKnown() {
	if q.adds {
		q.batch.known.Or(1 << (q.ordinal % 64))
	}
}
