package counts

import (
	"errors"
	"time"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/stream"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/host"
)

const (
	streamStep  = 256                   // copies consumed in one hold of the lock
	streamEvery = 50 * time.Millisecond // a job for each log entry would cost more than its copies do
	bulkCopies  = 256                   // unread copies in a row that make the log's entries bulk
	bulkPause   = 500 * time.Millisecond
	// A bulk load is recomputed as it goes, so many copies at a time, and so is a rest that would take the stream long.
	bulkGeneration = 1 << 17
	bulkRest       = 1 << 15
)

// A streamer is the state of the stream job.
type streamer struct {
	running bool
	backlog backlog

	unread int // copies applied since the last that a request brought
	paused bool
	bulkAt time.Duration

	// saved is the generation found at Open. It waits until the replay reaches its position.
	saved   *stream.Generation
	savedAt stream.Checkpoint
}

// loadStream reads the saved stream generation, if it starts where the batch view ends.
// A damaged one is only ignored, since the replay brings all that it held.
func (s *Store) loadStream() error {
	saved, at, err := stream.Load(s.cfg.FS, s.streamPath())
	if err != nil && !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	s.streamer.saved, s.streamer.savedAt = saved, at
	if saved != nil && at.After == s.batch.Position {
		s.horizon = max(s.horizon, at.Horizon)
	} else {
		s.streamer.dropSaved()
	}
	return nil
}

func (t *streamer) dropSaved() {
	if t.saved != nil {
		t.saved.Free()
		t.saved = nil
	}
}

// adoptSavedStream lets the stream go on from its saved position, once the inline view has the copies up to there.
// It drops the saved generation if they aren't the same copies, as after a change of definitions.
func (s *Store) adoptSavedStream() {
	t, g := &s.streamer, s.current()
	if t.saved == nil || s.applied < t.savedAt.Position {
		return
	}
	if g.after == t.savedAt.After && g.inline.Last() == t.saved.Consumed() && g.inline.Digest() == t.savedAt.Digest {
		g.stream, t.saved = t.saved, g.stream
	}
	t.dropSaved()
}

// streamWork returns the oldest generation with copies that the stream should consume now, or nil.
func (s *Store) streamWork() *generation {
	if s.streamer.saved != nil || s.streamer.paused {
		return nil
	}
	for _, g := range s.generations {
		if g.visited < g.inline.LastEntry().Last {
			return g
		}
	}
	return nil
}

// noteEntry pauses the stream while entries come in bulk with copies that no request has read, as in an import.
// Each such copy would cost it a look-up in the batch view, and a recompute is likely to drop them first.
func (s *Store) noteEntry(now time.Duration) {
	t := &s.streamer
	if t.unread >= bulkCopies {
		t.bulkAt, t.unread = now, 0
		if !t.paused {
			t.paused = true
			s.cfg.Host.After(bulkPause, s.locked(s.endPause))
		}
		s.recompute.due = s.recompute.due || s.current().inline.Last() >= bulkGeneration
	}
}

func (t *streamer) noteCopy(held bool) {
	t.unread++
	if held {
		t.unread = 0
	}
}

func (s *Store) endPause() {
	if left := s.streamer.bulkAt + bulkPause - s.cfg.Host.Now(); left > 0 {
		s.cfg.Host.After(left, s.locked(s.endPause))
		return
	}
	s.streamer.paused = false
	if g := s.current(); g.inline.Last()-g.visited >= bulkRest {
		s.recomputeThrough(g)
	}
	s.wakeStream()
}

func (s *Store) wakeStream() {
	if s.streamer.running || s.streamWork() == nil {
		return
	}
	s.streamer.running = true
	s.cfg.Host.After(streamEvery, func() {
		s.goLocked(host.Stream, func() {
			for s.streamOneStep() {
			}
			s.streamer.running = false
		})
	})
}

// streamOneStep consumes some copies and then yields. It reports whether the job should go on.
func (s *Store) streamOneStep() bool {
	g := s.streamWork()
	if g == nil {
		return false
	}
	last := g.inline.LastEntry().Last
	end := min(last, g.visited+streamStep)
	g.stream.Warm(g.inline, g.visited+1, end)
	for g.visited < end && !g.waitsFor(g.visited+1) {
		g.visited++
		g.stream.Consume(g.inline, g.visited)
	}
	if g.visited == last {
		return s.saveStream(g)
	}
	b := &s.streamer.backlog
	if older := s.generations[0]; older != g && g.waitsFor(g.visited+1) {
		// The key was quiet in the generation that is being recomputed, and its copies there come first.
		if k := older.inline.Find(g.inline.Hash(g.inline.KeyOf(g.visited + 1))); k != 0 && older.inline.Unresolved(k) != 0 {
			b.addFrom(older.inline, older.inline.Unresolved(k))
			return s.resolveBacklog(older, b, host.Stream)
		}
	}
	for c := g.visited + 1; c <= end && len(b.items) < backlogStep; c++ {
		if !g.waitsFor(c) {
			continue
		}
		for c := range g.inline.StreamedWith(c) {
			if !g.inline.Resolved(c) {
				b.add(g.inline, c)
			}
		}
	}
	return s.resolveBacklog(g, b, host.Stream)
}

// waitsFor reports whether the stream must resolve a copy before it can consume it.
func (g *generation) waitsFor(c inline.CopyRef) bool {
	return g.inline.Streamed(c) && !g.inline.Resolved(c)
}

// saveStream saves a generation that is consumed to the end of an entry, if that is due. Most are recomputed before
// they are old enough. It reports whether the job should go on.
func (s *Store) saveStream(g *generation) bool {
	age := s.cfg.Host.Now() - g.born
	if age < g.saveAge || g.detached || s.midEntry || len(s.generations) > 1 {
		return true
	}
	g.saveAge, g.saving = 2*age, true
	position := g.inline.LastEntry().Index
	at, buckets := stream.Checkpoint{After: g.after, Position: position, Horizon: s.horizon, Digest: g.inline.Digest()}, g.stream
	ok, _ := s.attempt(func() error {
		return buckets.Save(s.cfg.FS, s.streamPath(), at, func() { s.cfg.Host.Pace(host.Stream) })
	})
	g.saving = false
	if g.dropped {
		s.withoutLock(g.free)
	}
	return ok && !s.closed
}
