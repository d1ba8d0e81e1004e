package counts

import (
	"cmp"
	"errors"
	"slices"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/snapshot"
)

// mostRecentEntries bounds the log entries that recent lists cover, whatever their age.
const mostRecentEntries = 256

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
	if !q.Settled && queue.Len() > s.cfg.Tuning.MaxList {
		return errSettle
	}
	if err := r.record.Load(&s.fetcher, q.Family, q.Key); err != nil {
		return err
	}
	if q.Scored != nil {
		r.record.Prefetch(s.batch, q.Scored)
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

// listPending lists the pending copies that would add to a window.
func (s *Store) listPending(q *Query, queue *inline.Queue, scored *inline.Held) (err error) {
	r, out := &s.reader, &s.reader.snapshot
	for held := range s.pending.All(queue) {
		if held == scored {
			continue
		}
		// Going on after a miss starts all the fetches at once.
		if missed := s.refresh(held); missed != nil {
			err = cmp.Or(err, missed)
			continue
		}
		if held.Prior.Spread(s.cfg.Defs.IDMemory) {
			return errSettle
		}
		// A restamped copy is listed even if it adds nothing: it may link to a far copy that another replica has applied.
		fact := held.Fact
		fact.Counts &= r.window.Holds(fact.Time) &^ held.Prior.Seen
		if fact.Counts != 0 || held.Prior.Oldest != held.Prior.Newest {
			out.Pending = snapshot.AppendEntry(out.Pending, q.Family, q.AsOf, &fact, held.Prior.Present(r.window))
		}
	}
	return err
}

// refresh brings a pending copy's prior up to date.
func (s *Store) refresh(held *inline.Held) (err error) {
	r := &s.reader
	if held.Epoch != s.epoch {
		if r.copies, err = r.record.Probe(r.copies[:0], &held.Fact, &held.Prior, s.cfg.Defs.IDMemory); err != nil {
			return err
		}
	} else if held.Applied == s.applied {
		return nil
	}
	r.copies = s.observeLive(r.copies[:0], &r.live, &held.Fact, &held.Prior)
	held.Epoch, held.Applied = s.epoch, s.applied
	return nil
}

// listRecent lists the copies applied after a floor, which it raises where a list can't go further back.
func (s *Store) listRecent(q *Query) {
	r, out := &s.reader, &s.reader.snapshot
	floor := min(max(q.Since, s.recentFloor, s.batch.Position), s.applied)
	room := s.cfg.Tuning.MaxList
	for i := len(s.generations) - 1; i >= 0 && floor < s.applied; i-- {
		if r.live.refs[i] == 0 {
			continue
		}
		floor = s.generations[i].inline.Recent(r.live.refs[i], floor, func(fact feature.Fact, wins uint8) bool {
			if room--; room >= 0 && fact.Counts != 0 {
				present := wins & r.window.Distinct & r.window.Holds(fact.Time)
				out.Recent = snapshot.AppendEntry(out.Recent, q.Family, q.AsOf, &fact, present)
			}
			return room >= 0
		})
	}
	out.Depth = s.applied - floor
}
