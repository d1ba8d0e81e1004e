// Package ordering takes the writes that a replica holds into the shard's log. No request waits for that.
//
// The leader normally holds the same frames as its followers, and proposes its own. A follower offers it only those that
// the log is overdue with.
package ordering

import (
	"iter"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/transport/wire"
)

// A Write is a frame that the replica holds, and that the log has yet to bring. It loses its rows once the saved log has them.
type Write struct {
	entry.Frame
	Lacking []cluster.ShardID // by its confirmation, if that named any
	Count   int               // of its rows
	Arrived time.Duration
	// After is an index that the log had been applied to when the frame arrived.
	After uint64

	proposed bool // by this replica, in the present term
	logged   bool
	index    uint64 // of the entry, once it is logged
}

// A queue is the writes in order of arrival. Those that are logged leave it from the front. Places count up for good.
type queue struct {
	writes      fifo.Queue[*Write]
	first       uint64 // the place of the oldest
	frames      int    // the writes that aren't logged
	rows, bytes int    // of those
	newest      time.Duration
	newestID    wire.FrameID
	barriers    []barrier
	unsaved     fifo.Queue[*Write] // logged, in entries that a restart might not find applied
}

// A barrier waits until every write before a place is logged.
type barrier struct {
	place   uint64
	expires time.Duration // zero for never
	then    func()
}

func (q *queue) end() uint64 { return q.first + uint64(q.writes.Len()) }

// oldest needs a write.
func (q *queue) oldest() *Write { return *q.writes.At(0) }

// from yields the writes from a place on.
func (q *queue) from(place uint64) iter.Seq2[int, *Write] {
	return q.writes.From(int(max(place, q.first) - q.first))
}

// firstUnproposed returns the first place, from one on, whose write is neither proposed nor logged.
func (q *queue) firstUnproposed(place uint64) uint64 {
	for i, w := range q.from(place) {
		if !w.proposed && !w.logged {
			return max(place, q.first) + uint64(i)
		}
	}
	return q.end()
}

func (q *queue) forgetProposals() {
	for _, w := range q.writes.From(0) {
		w.proposed = false
	}
}

func (q *queue) add(w *Write) {
	q.writes.Add(w)
	q.frames++
	q.bytes, q.rows, q.newest, q.newestID = q.bytes+len(w.Rows), q.rows+w.Count, w.Arrived, w.ID
}

func (q *queue) markLogged(w *Write, index uint64) {
	q.frames, q.bytes, q.rows = q.frames-1, q.bytes-len(w.Rows), q.rows-w.Count
	w.logged, w.index = true, index
	q.unsaved.Add(w)
	for ; q.writes.Len() > 0 && q.oldest().logged; q.first++ {
		q.writes.TakeFirst()
	}
}

// forget drops the rows of the writes that are logged up to an index.
func (q *queue) forget(through uint64) {
	for q.unsaved.Len() > 0 && (*q.unsaved.At(0)).index <= through {
		q.unsaved.TakeFirst().Rows = nil
	}
}

func (q *queue) passBarriers() {
	for len(q.barriers) > 0 && q.barriers[0].place <= q.first {
		then := q.barriers[0].then
		q.barriers[0], q.barriers = barrier{}, q.barriers[1:]
		then()
	}
}

func (q *queue) expireBarriers(now time.Duration) {
	q.barriers = slices.DeleteFunc(q.barriers, func(b barrier) bool { return b.expires != 0 && b.expires < now })
}
