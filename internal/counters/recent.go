package counters

import (
	"math"
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/platform/fifo"
)

// recent is the batches that have been counted, as far as the log or the runs lack them.
type recent struct {
	batches  fifo.Queue[*Batch] // from the oldest that the log lacks to the newest, in the order in which they were counted
	epochs   []*epoch           // those with a batch that the runs lack
	counting []counting

	// Of the logged batches that the runs lack: their ids' histories and displaced copies, and all that the offered ones take.
	extra, offered unstreamed
}

type epoch struct {
	number    inline.Epoch
	unlogged  int
	lastIndex uint64
}

type counting struct {
	batch   *Batch
	command *inline.Command
}

func (r *recent) add(b *Batch, s *inline.Setting) {
	if len(r.epochs) == 0 || r.epochs[len(r.epochs)-1].number != s.Epoch {
		r.epochs = append(r.epochs, &epoch{number: s.Epoch})
	}
	r.batches.Add(b)
	b.epoch = r.epochs[len(r.epochs)-1]
	b.epoch.unlogged++
}

func (r *recent) logged(b *Batch, index uint64) {
	b.Log(index)
	b.epoch.unlogged, b.epoch.lastIndex = b.epoch.unlogged-1, index
	r.extra.add(index, b.Charged)
	// Otherwise one write that waits would keep all the rows of a catch-up.
	for r.batches.Len() > 0 && (*r.batches.At(r.batches.Len() - 1)).Index != 0 {
		r.batches.TakeLast()
	}
	for r.batches.Len() > 0 && (*r.batches.At(0)).Index != 0 {
		r.batches.TakeFirst()
	}
}

// streamed returns the last epoch all of whose batches are in the runs.
func (r *recent) streamed(position uint64, current inline.Epoch) inline.Epoch {
	r.extra.dropThrough(position)
	r.offered.dropThrough(position)
	for len(r.epochs) > 0 && r.epochs[0].unlogged == 0 && r.epochs[0].lastIndex <= position {
		r.epochs = r.epochs[1:]
	}
	if len(r.epochs) > 0 {
		current = r.epochs[0].number
	}
	return current - 1
}

func (r *recent) noteCounting(b *Batch, cmd *inline.Command) {
	if len(r.counting) == cap(r.counting) {
		r.countedThrough()
		r.counting = slices.Grow(r.counting, len(r.counting))
	}
	r.counting = append(r.counting, counting{b, cmd})
}

// countedThrough returns an entry up to which the workers have counted every row. The stream must not pass it.
func (r *recent) countedThrough() uint64 {
	r.counting = slices.DeleteFunc(r.counting, func(c counting) bool {
		if c.command.Passed() {
			c.batch.ClearOf = c.command.ClearOf
		}
		return c.command.Complete()
	})
	through := uint64(math.MaxUint64)
	for _, c := range r.counting {
		through = min(through, c.batch.Index-1) // which is the greatest number if it isn't logged
	}
	return through
}

// unlogged returns the batches that the log lacks.
func (r *recent) unlogged() (batches []*Batch) {
	for _, b := range r.batches.From(0) {
		if b.Index == 0 {
			batches = append(batches, b)
		}
	}
	return batches
}

// charge counts a batch's Extra, from when both that and its entry are known.
func (r *recent) charge(b *ids.Batch) {
	b.Charged = b.Extra
	if b.Index != 0 {
		r.chargeEntry(b.Index, b.Charged)
	}
}

// chargeEntry counts some bytes until the runs have a log entry.
func (r *recent) chargeEntry(index uint64, bytes int64) {
	r.extra.add(index, bytes)
	if r.offered.has(index) {
		r.offered.add(index, bytes)
	}
}
