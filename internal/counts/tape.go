package counts

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/snapshot"
)

const (
	mostTapes     = 64
	mostTapeBytes = 4 << 20
	// mostTapedRecent bounds the recent list that a tape starts with, and so how far apart replicas' tapes may begin.
	mostTapedRecent = 1 << 13
	// A tape that hasn't been read for tapeIdle gives its memory to a new one, and after tapeLife to the garbage collector.
	tapeIdle = 2 * snapshot.TapePeriod
	tapeLife = 8 * snapshot.TapePeriod
)

// A tape is a hot key's base at some index, and then each copy that has come since, pending or applied; see package snapshot.
type tape struct {
	id                 snapshot.TapeID
	series, correction uint64
	defs               *feature.Set
	began, through     uint64
	data               []byte
	pending            map[uint64]struct{} // the fingerprints of its copies that were still pending at through
	sent               map[uint64]int      // its length when it was last sent in order, by follower
	readAt             time.Duration
}

// seriesOf is equal, on any replica, for the reads that one tape could serve.
func seriesOf(q *Query, w *tally.Window) uint64 {
	series := q.Key
	for _, part := range [...]uint64{uint64(snapshot.ListBase(q.AsOf)), q.Fence, uint64(q.History)} {
		series = series.Combine(event.Hash{Hi: part})
	}
	for _, start := range w.Starts[:len(q.Family.Features)] {
		series = series.Combine(event.Hash{Hi: uint64(start)})
	}
	return series.Hi
}

func fingerprint(fact *feature.Fact) uint64 {
	rest := event.Hash{Hi: uint64(fact.Time)<<8 | uint64(fact.Counts), Lo: uint32(fact.Sender)}
	return rest.Combine(fact.Operands[0]).Combine(fact.Operands[1]).Combine(fact.ID).Hi
}

// readTaped is the read of a key that the coordinator follows.
func (r *reader) readTaped(q *Query, own ownCopy) error {
	if err := r.resolveForRead(q); err != nil {
		return err
	}
	queue := r.pending.Queue(q.Key)
	t, err := r.tapeFor(q, queue, r.record.Correction(q.AsOf))
	if err != nil {
		return err
	}
	if q.Scored != nil {
		if err := r.placeScored(q, ownCopy{queued: own.queued}); err != nil {
			return err
		}
		if r.straddles(r.sameID) {
			return errSettle
		}
	}
	if err := r.tapePending(t, q, queue); err != nil {
		return err
	}
	r.snapshot.Tape, r.snapshot.TapeLength = t.id, len(t.data)
	q.News.addTape(q, t)
	return nil
}

// straddles reports whether a window starts among some copies of an id. Whether it counts the event then depends on which
// copy wins, and the tape that leads the merge may be from the other side of a recompute.
func (r *reader) straddles(copies []tally.Copy) bool {
	return slices.ContainsFunc(copies, func(c tally.Copy) bool { return r.window.Holds(c.Time) != r.window.Holds(copies[0].Time) })
}

// tapeFor returns a tape that has all of the key's applied copies.
func (r *reader) tapeFor(q *Query, queue *inline.Queue, correction uint64) (*tape, error) {
	series := seriesOf(q, r.window)
	if i := slices.IndexFunc(r.tapes, func(t *tape) bool { return t.series == series }); i >= 0 {
		if t := r.tapes[i]; t.defs == r.cfg.Defs && t.correction == correction && r.tapeApplied(t, q) {
			t.readAt = r.cfg.Host.Now()
			return t, nil
		}
		r.tapes = slices.Delete(r.tapes, i, i+1)
	}
	if queue.Len()*event.HashSize > mostTapeBytes {
		return nil, errSettle
	}
	if err := r.addUp(q); err != nil {
		return nil, err
	}
	r.listRecent(q, mostTapedRecent, mostTapedRecent)
	t := r.newTape()
	t.series, t.correction, t.data = series, correction, snapshot.BeginTape(t.data, &r.snapshot, q.Family)
	return t, nil
}

func (s *Store) newTape() *tape {
	now := s.cfg.Host.Now()
	t := &tape{
		id: snapshot.TapeID(s.cfg.Host.Rand() | 1), defs: s.cfg.Defs, began: s.applied, through: s.applied, readAt: now,
	}
	if len(s.tapes) > 0 {
		oldest := slices.MinFunc(s.tapes, func(a, b *tape) int { return cmp.Compare(a.readAt, b.readAt) })
		idle := now-oldest.readAt > tapeIdle
		if idle {
			clear(oldest.pending)
			clear(oldest.sent)
			t.data, t.pending, t.sent = oldest.data[:0], oldest.pending, oldest.sent
		}
		if idle || len(s.tapes) == mostTapes {
			s.tapes = slices.DeleteFunc(s.tapes, func(other *tape) bool { return other == oldest })
		}
	}
	if t.pending == nil {
		t.pending, t.sent = map[uint64]struct{}{}, map[uint64]int{}
	}
	s.tapes = append(s.tapes, t)
	return t
}

func (s *Store) dropOldTapes(now time.Duration) {
	s.tapes = slices.DeleteFunc(s.tapes, func(t *tape) bool { return now-t.readAt > tapeLife })
}

// tapeApplied adds the copies that were applied without having been taped as pending. It reports false if it can't list them all.
func (r *reader) tapeApplied(t *tape, q *Query) bool {
	if t.through == r.applied {
		return true
	}
	length := len(t.data)
	reach := inline.Reach{Floor: max(t.through, r.batch.Position), Enough: math.MaxInt, Most: math.MaxInt}
	r.eachRecent(&reach, func(g *inline.Generation, c inline.CopyRef) {
		fact, had := g.Fact(c), len(t.pending)
		delete(t.pending, fingerprint(&fact))
		if len(t.pending) == had {
			counts, present := g.Adds(c, r.window)
			fact.Counts = counts
			t.data = snapshot.AppendEntry(t.data, q.Family, q.AsOf, &fact, present)
		}
	})
	if reach.Floor != t.through {
		t.data = t.data[:length]
		return false
	}
	t.through = r.applied
	return true
}

// tapePending adds the pending copies that the tape lacks, which are the newest.
func (r *reader) tapePending(t *tape, q *Query, queue *inline.Queue) (err error) {
	taped := func(held *inline.Held) bool {
		_, found := t.pending[fingerprint(&held.Fact)]
		return found
	}
	for held := range r.pending.After(queue, taped) {
		// Going on after a miss starts all the fetches at once.
		if err = cmp.Or(err, r.refresh(held)); err != nil {
			continue
		}
		if len(t.data) > mostTapeBytes || held.Prior.Spread(r.cfg.Defs.IDMemory) {
			return errSettle
		}
		t.data, t.pending[fingerprint(&held.Fact)] = r.appendPending(t.data, q, held), struct{}{}
	}
	return err
}
