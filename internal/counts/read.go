package counts

import (
	"errors"
	"slices"
	"sync"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/request/snapshot"
)

// A Query asks for one key's snapshot.
type Query struct {
	Family  *feature.Family
	Key     event.Hash
	AsOf    int64
	Scored  *feature.Fact // the event that the values must include once; nil for a plain read
	Since   uint64        // the recent list needs only the log entries after this one
	Settled bool          // no lists are wanted
	Fence   uint64        // a log index; lists from before it fit none from after it

	News      *News // where the news of hot keys goes; may be nil
	Following snapshot.Following
	// History changes with each accepted risk, after which a log index can name another entry. Tapes join only within one.
	History uint32
	// InOrder says that the reply will reach the coordinator after the earlier ones that were InOrder, if nothing is lost.
	InOrder bool
}

// A ReadStatus says whether Read appended a snapshot.
type ReadStatus uint8

const (
	// Ready means that it did.
	Ready ReadStatus = iota
	// Fetching means that a job must finish first. Ask again after Progress.
	Fetching
	// TooHot means that lists can't describe the key: they are too long, or an id in them may be several events.
	// Settle instead.
	TooHot
	// Expired means that the windows as of that moment reach back before what is kept.
	Expired
)

var (
	errWait   = errors.New("a job must finish first")
	errSettle = errors.New("the key must settle")
)

// A reader makes one read. Readers are pooled, because a store's own scratch space would be in another core's cache.
type reader struct {
	*Store
	windows  tally.Windows
	window   *tally.Window
	live     liveKey
	record   batch.Record
	sameID   []tally.Copy
	snapshot snapshot.Snapshot
}

var readers = sync.Pool{New: func() any { return new(reader) }}

func (s *Store) newReader() *reader {
	r := readers.Get().(*reader)
	r.Store = s
	return r
}

// Read appends a key's snapshot at the applied position.
func (s *Store) Read(dst []byte, q *Query) ([]byte, ReadStatus) {
	if q.AsOf < s.horizon {
		return dst, Expired
	}
	r := s.newReader()
	defer readers.Put(r)
	switch err := r.read(q); {
	case err == nil:
		return r.snapshot.Append(dst, q.Family), Ready
	case errors.Is(err, errSettle):
		return dst, TooHot
	case !errors.Is(err, errWait) && !errors.Is(err, vfs.ErrWouldBlock):
		s.cfg.Failed(err)
	}
	return dst, Fetching
}

func (r *reader) read(q *Query) error {
	out := &r.snapshot
	out.Reset(q.Settled)
	r.live = r.findLive(q.Family, q.Key)
	own, queue := r.findPending(q)
	if err := r.record.Load(&r.fetcher, q.Family, q.Key); err != nil {
		return err
	}
	if r.live.absent() && r.record.Empty() && queue == nil { // as most keys are
		if !q.Settled {
			out.Depth = r.applied - r.floorFor(q)
		}
		return nil
	}
	r.window = r.windows.At(q.Family, q.AsOf)
	if q.News != nil && !q.Settled {
		if queue.Len() > r.cfg.Tuning.TapeAfter {
			q.News.addHot(q)
		}
		if q.Following.Has(q.Key.Hi) {
			return r.readTaped(q, own)
		}
	}
	if !q.Settled && !r.mayList(queue.Len()) {
		return errSettle
	}
	if q.Scored != nil && r.record.Large() {
		var lines prefetch.List
		r.batch.PrefetchID(&lines, &r.record, q.Scored.ID)
		if !r.busy(&r.live) { // a Warmer does it for a busy key
			r.batch.PrefetchProbe(&lines, q.Family, q.Key, q.Scored)
		}
		lines.Issue()
	}
	if err := r.addUp(q); err != nil {
		return err
	}
	if q.Scored != nil {
		if err := r.placeScored(q, own); err != nil {
			return err
		}
	}
	if q.Settled {
		return nil
	}
	out.Correction = r.record.Correction(q.AsOf)
	return r.list(q, queue, own.queued)
}

// An ownCopy is where the scored event is pending, if it is.
type ownCopy struct {
	lone   *inline.Epoch
	queued *inline.Held
}

func (r *reader) findPending(q *Query) (own ownCopy, queue *inline.Queue) {
	if q.Scored == nil {
		return own, r.pending.Queue(q.Key)
	}
	own.lone = r.pending.Lone(q.Key, q.Scored)
	if own.lone == nil {
		queue = r.pending.Queue(q.Key)
		own.queued, r.snapshot.Duplicate = r.pending.Find(queue, q.Scored)
	}
	return own, queue
}

// addUp sets the snapshot's base from the three views.
func (r *reader) addUp(q *Query) error {
	if err := r.resolveForRead(q); err != nil {
		return err
	}
	for i, g := range r.generations {
		if k := r.live.refs[i]; k != 0 {
			g.inline.AddTo(&r.snapshot.Base, k, r.window, g.stream)
		}
	}
	return r.record.AddTo(&r.snapshot.Base, r.window)
}

// resolveForRead resolves the key's applied copies, and waits for a recompute if only that can make the key exact.
func (r *reader) resolveForRead(q *Query) (err error) {
	for done := 0; ; done++ {
		number, c := r.oldestUnresolved(&r.live)
		if number < 0 {
			break
		}
		if done == r.cfg.Tuning.ResolveInRead {
			r.fetcher.resolveLater(q.Family, q.Key)
			return errWait
		}
		var prior tally.Prior
		fact := r.generations[number].inline.Fact(c)
		if r.sameID, err = r.record.Probe(r.sameID[:0], &fact, &prior, r.cfg.Defs.IDMemory); err != nil {
			r.fetcher.resolveLater(q.Family, q.Key)
			return err
		}
		r.sameID = r.resolve(r.sameID, &r.live, number, &fact, &prior)
	}
	for i, g := range r.generations {
		if k := r.live.refs[i]; k != 0 && g.inline.Bridged(k) {
			r.recomputeThrough(g)
			return errWait
		}
	}
	return nil
}

// placeScored finds out what the applied log has of the scored event, and leaves that with its pending copy.
func (r *reader) placeScored(q *Query, own ownCopy) (err error) {
	out, idMemory := &r.snapshot, r.cfg.Defs.IDMemory
	var prior tally.Prior
	if r.sameID, err = r.record.Probe(r.sameID[:0], q.Scored, &prior, idMemory); err != nil {
		return err
	}
	recomputed := len(r.sameID)
	// Most keys are never read again, and a quiet, small one is no dearer to resolve when it is.
	if own.lone != nil && (r.record.Large() || r.busy(&r.live)) && recomputed == 0 && prior.NoMembers() {
		*own.lone = r.epoch
	}
	r.sameID = r.observeLive(r.sameID, &r.live, q.Scored, &prior)
	if held := own.queued; held != nil {
		held.Prior, held.Epoch, held.Applied = prior, r.epoch, r.applied
	}
	if !q.Settled && prior.Spread(idMemory) {
		return errSettle
	}
	out.Duplicate = out.Duplicate || slices.ContainsFunc(r.sameID, func(c tally.Copy) bool {
		return c.Fact != *q.Scored && tally.Near(c.Time, q.Scored.Time, idMemory)
	})
	out.Included = tally.Included(r.window, q.Scored, r.sameID, idMemory)
	out.Present = prior.Present(r.window)
	return nil
}
