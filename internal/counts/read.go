package counts

import (
	"errors"
	"slices"
	"time"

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
	Again   bool          // the request is a resend, so any copy equal to Scored may be its own
	Settled bool          // no lists are wanted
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

// A reader is the scratch space of reads.
type reader struct {
	windows  tally.Windows
	window   *tally.Window
	live     liveKey
	record   batch.Record
	copies   []tally.Copy
	snapshot snapshot.Snapshot

	listsPaidAt time.Duration // when the long lists made so far will have been paid for
}

// Read appends a key's snapshot at the applied position.
func (s *Store) Read(dst []byte, q *Query) ([]byte, ReadStatus) {
	if q.AsOf < s.horizon {
		return dst, Expired
	}
	s.warm(forRequests)
	switch err := s.read(q); {
	case err == nil:
		return s.reader.snapshot.Append(dst, q.Family), Ready
	case errors.Is(err, errSettle):
		return dst, TooHot
	case !errors.Is(err, errWait) && !errors.Is(err, vfs.ErrWouldBlock):
		s.cfg.Failed(err)
	}
	return dst, Fetching
}

func (s *Store) read(q *Query) error {
	r, out := &s.reader, &s.reader.snapshot
	r.window, r.live = r.windows.At(q.Family, q.AsOf), s.findLive(q.Family, q.Key)
	*out = snapshot.Snapshot{Settled: q.Settled, Pending: out.Pending[:0], Recent: out.Recent[:0]}
	queue := s.pending.Queue(q.Key)
	if !q.Settled && !s.mayList(queue.Len()) {
		return errSettle
	}
	if err := r.record.Load(&s.fetcher, q.Family, q.Key); err != nil {
		return err
	}
	if q.Scored != nil && r.record.Large() {
		var lines prefetch.List
		s.batch.PrefetchProbe(&lines, q.Family, q.Key, q.Scored)
		lines.Issue()
	}
	if err := s.addUp(q); err != nil {
		return err
	}
	var scored *inline.Held
	if q.Scored != nil {
		scored, out.Duplicate = s.pending.Find(queue, q.Scored)
		if err := s.placeScored(q, scored); err != nil {
			return err
		}
	}
	if q.Settled {
		return nil
	}
	s.listRecent(q)
	out.Correction = r.record.Correction(q.AsOf)
	return s.listPending(q, queue, scored)
}

// addUp sets the snapshot's base from the three views.
func (s *Store) addUp(q *Query) error {
	r := &s.reader
	if err := s.resolveForRead(q); err != nil {
		return err
	}
	for i, g := range s.generations {
		if k := r.live.refs[i]; k != 0 {
			g.inline.AddTo(&r.snapshot.Base, k, r.window, g.stream)
		}
	}
	return r.record.AddTo(&r.snapshot.Base, r.window)
}

// resolveForRead resolves the key's applied copies, and waits for a recompute if only that can make the key exact.
func (s *Store) resolveForRead(q *Query) (err error) {
	r := &s.reader
	for done := 0; ; done++ {
		number, c := s.oldestUnresolved(&r.live)
		if number < 0 {
			break
		}
		if done == s.cfg.Tuning.ResolveInRead {
			s.fetcher.resolveLater(q.Family, q.Key)
			return errWait
		}
		var prior tally.Prior
		fact := s.generations[number].inline.Fact(c)
		if r.copies, err = r.record.Probe(r.copies[:0], &fact, &prior, s.cfg.Defs.IDMemory); err != nil {
			s.fetcher.resolveLater(q.Family, q.Key)
			return err
		}
		s.resolve(&r.live, number, &fact, &prior)
	}
	for i, g := range s.generations {
		if k := r.live.refs[i]; k != 0 && g.inline.Bridged(k) {
			s.recomputeThrough(g)
			return errWait
		}
	}
	return nil
}

// placeScored finds out what the applied log has of the scored event. held is its pending copy, or nil.
func (s *Store) placeScored(q *Query, held *inline.Held) (err error) {
	r, out, idMemory := &s.reader, &s.reader.snapshot, s.cfg.Defs.IDMemory
	var prior tally.Prior
	if r.copies, err = r.record.Probe(r.copies[:0], q.Scored, &prior, idMemory); err != nil {
		return err
	}
	recomputed := len(r.copies)
	r.copies = s.observeLive(r.copies, &r.live, q.Scored, &prior)
	if held != nil {
		held.Prior, held.Epoch, held.Applied = prior, s.epoch, s.applied
	}
	if !q.Settled && prior.Spread(idMemory) {
		return errSettle
	}
	out.Duplicate = out.Duplicate || isDuplicate(q, held != nil, r.copies[:recomputed], r.copies[recomputed:], idMemory)
	out.Included = tally.Included(r.window, q.Scored, r.copies, idMemory)
	out.Present = prior.Present(r.window)
	return nil
}

// isDuplicate reports whether the applied copies of the scored id show that it was sent before. An equal copy may be
// this request's own, unless the batch view has it, where Hold can't look, and it has come again since.
func isDuplicate(q *Query, pending bool, recomputed, live []tally.Copy, idMemory int64) bool {
	equal := func(c tally.Copy) bool { return c.Fact == *q.Scored }
	other := func(c tally.Copy) bool { return !equal(c) && tally.Near(c.Time, q.Scored.Time, idMemory) }
	return slices.ContainsFunc(recomputed, other) || slices.ContainsFunc(live, other) ||
		!q.Again && slices.ContainsFunc(recomputed, equal) && (pending || slices.ContainsFunc(live, equal))
}
