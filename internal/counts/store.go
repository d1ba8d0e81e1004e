// Package counts is one shard replica's counters. It joins three views that split the shard log by position,
// so that each entry is in exactly one of them:
//
//	long window  = batch(up to b) + stream(b, s] + inline(s, applied] + pending
//	short window = batch(up to b) + inline(b, applied] + pending
//
// Packages batch, stream and inline are the views. This package reads across them, and runs the jobs that move the
// boundaries. Unless its comment says otherwise, a Store method is called with Config.Lock held and never blocks.
// The calls for one log entry, from the first Apply to Applied, must not have a Read between them.
package counts

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/stream"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// expirySlack is how far the horizon stays behind the log's time, for slow clocks and requests.
const expirySlack = 90 * feature.Second

// ErrClosed is the outcome of work that outlives its store.
var ErrClosed = errors.New("the counters are closed")

// A Store holds the counters of one shard replica.
type Store struct {
	// Each log entry changes the fields before generations, so they lie together.
	applied, durable uint64
	recent           []appliedAt // the log entries that recent lists cover
	recentFloor      uint64
	horizon          int64         // reads as of an earlier moment have expired
	listsPaidAt      time.Duration // when the long lists made so far will have been paid for
	held             int           // copies in pending
	midEntry         bool
	streamer         streamer
	copies           []tally.Copy // scratch

	generations []*generation // the current one is last; before it, the one being recomputed
	view        *batch.View
	batch       *batch.Version
	epoch       inline.Epoch // counts changes to what batch says
	filterBytes int64        // as the budget knows them
	liveCharged int64        // the same
	closed      bool
	cfg         Config
	targets     atomic.Pointer[targets]

	tapes     []*tape
	fetcher   fetcher
	doubts    doubts
	recompute recomputer
	horizons  tally.Windows // at the horizon
	pending   inline.Pending
}

type appliedAt struct {
	index uint64
	at    time.Duration
}

// A generation is the live views of the log entries after some index.
type generation struct {
	inline *inline.Generation
	stream *stream.Generation
	after  uint64
	born   time.Duration

	visited  inline.CopyRef // the stream job has resolved and consumed the copies up to here
	saveAge  time.Duration  // the age at which the stream next saves it
	detached bool           // some key was detached, so a replay wouldn't give the stream's buckets
	saving   bool           // the stream job is reading it without the lock
	dropped  bool

	timerSet     bool // for its recompute
	turnsSkipped int
}

func (g *generation) bytes() int64 { return g.inline.Bytes() + g.stream.Bytes() }

// drop ends a generation's use, and reports whether the caller must free it. If not, the job that saves it will.
func (g *generation) drop() (free bool) {
	g.dropped = true
	return !g.saving
}

func (g *generation) free() {
	g.inline.Free()
	g.stream.Free()
}

// Open opens the store in cfg.Dir, or makes an empty one. It blocks, and doesn't need the lock.
func Open(cfg Config) (*Store, error) {
	cfg.setDefaults()
	view, err := batch.Open(cfg.FS, cfg.Dir, cfg.Budget.cache, cfg.Marker)
	if err != nil {
		return nil, err
	}
	version, err := view.Pin()
	if err != nil {
		return nil, errors.Join(err, view.Close())
	}
	s := &Store{cfg: cfg, view: view, batch: version, epoch: 1, applied: version.Position, horizon: version.Horizon}
	s.fetcher.store, s.pending.Cells = s, cfg.Budget.pendingCells()
	s.startGeneration()
	if err := s.loadStream(); err != nil {
		version.Release()
		return nil, errors.Join(err, view.Close())
	}
	s.recompute.turn = cfg.Host.Now() - time.Duration(cfg.Budget.admit()*float64(cfg.RecomputeEvery))
	s.chargeFilters(view.Stats().MemoryBytes)
	s.considerCompaction() // which loads the view's filters
	return s, nil
}

func (s *Store) chargeFilters(bytes int64) {
	s.cfg.Budget.chargeFilters(bytes - s.filterBytes)
	s.filterBytes = bytes
}

func (s *Store) streamPath() string { return filepath.Join(s.cfg.Dir, streamFile) }

func (s *Store) startGeneration() {
	g := &generation{
		inline: &inline.Generation{BusyAfter: s.cfg.Tuning.BusyAfter}, stream: new(stream.Generation),
		after: s.applied, born: s.cfg.Host.Now(), saveAge: s.cfg.Tuning.SaveAfter,
	}
	s.generations = append(s.generations, g)
	s.publishTargets()
	s.recompute.drawTrigger(s.cfg.Host)
}

func (s *Store) current() *generation { return s.generations[len(s.generations)-1] }

// Position returns the last log entry applied. After Open, the replica applies the log again from the next one.
func (s *Store) Position() uint64 { return s.applied }

// Recomputed returns the last log entry that the batch view covers.
func (s *Store) Recomputed() uint64 { return s.batch.Position }

// SetDefinitions takes effect for the entries applied from now on. It empties the pending set, since no Apply will come
// for a family that is gone, so the caller must Hold the rest again.
func (s *Store) SetDefinitions(defs *feature.Set) {
	s.cfg.Defs = defs
	s.pending.Free()
	s.held = 0
}

// Hold adds a copy to a key's pending set, and returns the set's size. It returns 0 and does nothing if that very
// copy is pending, or is known without I/O to be applied. An Apply of an equal fact must follow a Hold in the end.
func (s *Store) Hold(key event.Hash, fact *feature.Fact) int {
	for _, g := range s.generations {
		if k := g.inline.Find(key); k != 0 && g.inline.Has(k, fact) {
			return 0
		}
	}
	onKey := s.pending.Add(key, fact)
	s.held += min(onKey, 1)
	return onKey
}

// Apply takes in one key of a row of the log entry being applied, and ends an equal fact's time in the pending set.
// It is idempotent, and does no I/O.
func (s *Store) Apply(family *feature.Family, key event.Hash, fact *feature.Fact) {
	s.midEntry = true
	var prior tally.Prior
	held, known := s.pending.Remove(key, fact, &prior)
	if held {
		s.held--
	}
	live, g := s.findLive(family, key), s.current().inline
	k := &live.refs[len(s.generations)-1]
	if *k == 0 {
		*k = g.AddKey(family, key)
	} else if !held && g.Has(*k, fact) {
		return
	}
	c := g.Add(*k, fact)
	s.streamer.noteCopy(held)
	// The request's read may have left its probe of the batch view. If not, a later read or the stream will make one.
	if known == s.epoch {
		if number, oldest := s.oldestUnresolved(&live); number == len(s.generations)-1 && oldest == c {
			s.copies = s.resolve(s.copies, &live, number, fact, &prior)
		}
	}
}

// Applied ends a log entry. It is called for every entry, also those without rows.
func (s *Store) Applied(index uint64) {
	s.applied, s.midEntry = index, false
	now := s.cfg.Host.Now()
	s.current().inline.EndEntry(index, now)
	s.recent = append(s.recent, appliedAt{index, now})
	for len(s.recent) > mostRecentEntries || now-s.recent[0].at > s.cfg.Tuning.RecentFor {
		s.recentFloor, s.recent = s.recent[0].index, s.recent[1:]
	}
	s.dropOldTapes(now)
	s.adoptSavedStream()
	s.noteEntry(now)
	s.wakeStream()
	s.considerRecompute()
}

// Durable says that Config.Rows can read up to index for good, and gives the agreed time that expiry follows.
// A recompute waits for it, so it must reach each applied index soon, even if nothing more is logged.
func (s *Store) Durable(index uint64, logTime int64) {
	s.durable, s.horizon = max(s.durable, index), max(s.horizon, logTime-expirySlack)
	s.considerRecompute()
}

// Full reports whether the live views have run out of memory. The replica then stops applying until
// Progress is called, which the recompute that frees them does.
func (s *Store) Full() bool {
	if !s.cfg.Budget.exhausted(s.chargeLive()) {
		return false
	}
	s.considerRecompute()
	if len(s.generations) == 1 { // it has too little to recompute, and the stores that have more will stop
		return false
	}
	s.hurryRecompute()
	return true
}

// chargeLive tells the budget what the live views take, and returns that.
func (s *Store) chargeLive() int64 {
	if bytes := s.liveBytes(); bytes != s.liveCharged {
		s.cfg.Budget.live.Add(bytes - s.liveCharged)
		s.liveCharged = bytes
	}
	return s.liveCharged
}

func (s *Store) liveBytes() (bytes int64) {
	for _, g := range s.generations {
		bytes += g.bytes()
	}
	return bytes
}

// Close ends the store. Running jobs fail or stop soon, and no callback but those of Recompute is called again.
func (s *Store) Close() error {
	if s.closed {
		return nil
	}
	s.closed = true
	s.cfg.Budget.stores.Add(-1)
	s.cfg.Budget.live.Add(-s.liveCharged)
	s.chargeFilters(0)
	s.recompute.cancel()
	s.endHurry()
	s.pending.Free()
	s.streamer.dropSaved()
	for _, g := range s.generations {
		if g.drop() {
			g.free()
		}
	}
	s.batch.Release()
	return s.view.Close()
}
