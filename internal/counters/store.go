package counters

import (
	"cmp"
	"log/slog"
	"time"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/wire"
)

const (
	// Resident records serve reads from readSlack before the log's time, and runs serve audits from auditSlack before it.
	readSlack  = 10 * feature.Second
	auditSlack = 90 * feature.Second

	epochLength = 100 * time.Millisecond
	// mostUnfinished bounds the bytes of rows that are with the workers. mostBulk bounds those that no request brought, since
	// a request may have to wait behind them.
	mostUnfinished = 16 << 20
	mostBulk       = 128 << 10
	mostIdleBulk   = 4 * mostBulk
)

// Config is what a Store needs from its replica.
type Config struct {
	Host     host.Loop
	Folder   *runs.Folder
	IDFolder *tiers.Folder
	Log      runs.Log
	Search   runs.Search // in that log
	// Memory returns the store's share of its node's.
	Memory func() int64
	// Borrowed returns how much of that its replica has in use for erasures. Resident records give way to it. It may be nil.
	Borrowed func() int64
	// Unlogged returns how much of a budget is taken by the writes that the log has yet to bring. It may be nil.
	Unlogged func(budget int64) int64
	// RecomputeEvery is about how long a logged row waits for the recompute. It waits a third of that for the stream.
	RecomputeEvery time.Duration
	// StartsCold leaves every key absent until it is asked for. It is for tests of cold keys.
	StartsCold bool
	// LeastHeld, unless it is zero, is the bytes from which a run may be held in RAM. It is for tests with few rows.
	LeastHeld int64
	// Progress is called when TakesBulk may have turned true, or QueuedBulk has fallen.
	Progress func()
	// Announce sends a voucher to the replica's peers. It is called at most once for each Cut.
	Announce func(recompute.Voucher)
	// Rescue must log some old rows again as carried copies, since a lifetime feature has come to need them. They may repeat. It may be nil.
	Rescue func(rows []byte)
	// Failed reports damage or a disk error, after which some work never ends, so the store must be closed in time.
	Failed func(error)
	Logger *slog.Logger // may be nil
}

// A Store is one replica's counts. Each embedded part does one kind of work, and they share the core. It belongs to the loop.
type Store struct {
	*core
	merger     merger
	saver      saver
	streamer   streamer
	tierKeeper tierKeeper
	warmer     warmer
	corrector
	recomputer
	amender
	lapper
	skimmer
	leaver

	filling    bool // the runs' filters are still being read
	epochAt    time.Duration
	bulk       int // the bytes of CountBulk's rows that the workers have yet to pass
	queuedBulk int // and of those that they have passed, and not completed
}

// A Start is where a Store begins.
type Start struct {
	Runs      runs.Set  // from Folder.Open; the store takes them over
	IDs       tiers.Set // likewise, from tiers.Open
	Position  uint64    // the entry after which the log must be applied: their last, if there are any
	Replays   bool      // no request comes before Replayed
	LogTime   int64
	Rules     *record.Rules
	Amended   int             // the tombstones that the exact runs are counted with
	Unamended *event.Erasures // the erasures that the runs haven't been amended for, or nil
	// Seat has the keys that the store may leave to its peers, and Leaving says that it does so from the start.
	Seat    inline.Seat
	Leaving bool
}

// New starts a store in which no key is resident yet.
func New(cfg Config, start Start) *Store {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Unlogged == nil {
		cfg.Unlogged = func(int64) int64 { return 0 }
	}
	s := &Store{core: newCore(cfg, start)}
	s.schedule, s.tick, s.catalog.changed = s.startWhatIsDue, s.Tick, s.runsChanged
	s.skimmer, s.level = skimmer{core: s.core, warmer: &s.warmer, endedAt: cfg.Host.Now(), wanted: start.Replays}, s.levelNow
	s.recovering, s.mergeable = s.isRecovering, s.toMerge
	s.merger = merger{core: s.core, allowance: allowance{least: leastAllowed}, hurries: func() bool { return !s.Purged() }}
	s.saver = saver{core: s.core, merger: &s.merger, recomputer: &s.recomputer}
	s.tierKeeper = tierKeeper{core: s.core, starting: len(start.IDs) > 0}
	s.streamer = streamer{core: s.core, recomputer: &s.recomputer, skimmer: &s.skimmer, allowance: &s.merger.allowance, logTime: start.LogTime}
	s.corrector = corrector{core: s.core, streamer: &s.streamer, suspects: newSuspects(s.budget().suspects)}
	s.recomputer = recomputer{core: s.core, merger: &s.merger, corrector: &s.corrector, snapshot: s.Snapshot, turns: turns{core: s.core}, position: start.Position}
	s.amender = amender{core: s.core, streamer: &s.streamer, recomputer: &s.recomputer, corrector: &s.corrector, tierKeeper: &s.tierKeeper}
	s.lapper = lapper{core: s.core, merger: &s.merger, recomputer: &s.recomputer}
	s.leaver = leaver{core: s.core, streamer: &s.streamer}
	s.warmer = warmer{core: s.core, due: len(start.Runs) > 0 && !cfg.StartsCold}
	s.fillFilters(len(start.Runs) > 0)
	s.resumeRecompute()
	s.levelIfDue()
	return s
}

// A Batch is rows that the store has counted, or has only read.
type Batch struct {
	ids.Batch
	count int // of its rows
	epoch *epoch
	chunk *chunk // has the rows, unless it is nil
}

// A Query says which values are wanted of some rows.
type Query struct {
	Reading inline.Reading
	AsOf    int64
	// Warns has the values say which rows are outranked. inline.Command explains the other two.
	Warns    bool
	Windows  []wire.Window
	Progress func()
	// Room, unless it is nil, takes the Values. It is the command's until that is complete.
	Room []byte
}

// Count counts well-formed rows, which must never change, and reads their keys in the same touch. Logged must follow in time.
func (s *Store) Count(b *Batch, q Query) *inline.Command {
	if s.retired {
		return inline.Skipped()
	}
	s.level()
	s.takeNotices()
	b.HeldAt, b.Follows, b.count = s.Host.Now(), s.applied, event.CountRows(b.Rows)
	cmd := s.command(b, q)
	cmd.Counts = true
	if s.watch != nil {
		_ = s.watch.Note(b.Rows) // it remembers its failure
	}
	s.recent.add(b, s.setting)
	s.recent.noteCounting(b, cmd)
	s.judge.Issue(cmd, &b.Batch)
	return cmd
}

// CountBulk is Count and Logged for rows that only the log has brought. They were offered to the leader, as by an import,
// or are a caller's write that this replica has missed.
func (s *Store) CountBulk(index uint64, rows []byte, offered bool) {
	if s.retired {
		return
	}
	b, passed := &Batch{Batch: ids.Batch{Rows: rows}}, false
	if s.watch == nil && s.skim(b, index) {
		return
	}
	s.bulk += len(rows)
	var cmd *inline.Command
	cmd = s.Count(b, Query{Progress: func() {
		if !passed {
			s.bulk, s.queuedBulk, passed = s.bulk-len(rows), s.queuedBulk+len(rows), true
		}
		if cmd.Complete() {
			s.queuedBulk -= len(rows)
		}
		s.progress()
	}})
	s.Logged(b, index)
	if offered {
		s.recent.offered.add(index, int64(len(rows)))
	}
}

// Read reads the keys of rows, whether they have been counted or not.
func (s *Store) Read(b *Batch, q Query) *inline.Command {
	if s.retired {
		return inline.Skipped()
	}
	s.level()
	cmd := s.command(b, q)
	s.held.noteRead(b, cmd)
	if q.Reading == inline.ScoredValues {
		s.judge.Issue(cmd, &b.Batch)
	} else {
		s.workers.Issue(cmd)
	}
	return cmd
}

func (s *Store) command(b *Batch, q Query) *inline.Command {
	if q.Reading != inline.NoValues {
		s.askedAt = s.epochAt
	}
	return &inline.Command{
		Setting: s.setting, Rows: b.Rows, Reading: q.Reading, AsOf: q.AsOf, Warns: q.Warns, Windows: q.Windows,
		Progress: q.Progress, Values: q.Room[:0],
	}
}

// Logged says which entry has a batch that was counted. Entries come in order.
func (s *Store) Logged(b *Batch, index uint64) {
	if s.retired {
		return
	}
	s.recent.logged(b, index)
	b.chunk.logged(index)
	s.stream.Add(index, b.Rows, b.count, b.HeldAt, &b.Batch)
}

// Applied says that all the rows of the entries up to an index are Logged, and gives the log's time there.
func (s *Store) Applied(index uint64, logTime int64) {
	if s.retired {
		return
	}
	s.applied = max(s.applied, index)
	if logTime-readSlack >= s.setting.Horizon+feature.Second {
		s.change(func(next *inline.Setting) { next.Horizon = logTime - readSlack })
		s.workers.Expire(s.setting.Horizon)
	}
}

// Durable says that the log on disk is committed up to an index.
func (s *Store) Durable(index uint64, logTime int64) {
	s.durable, s.durableTime = max(s.durable, index), max(s.durableTime, logTime)
	s.schedule()
}

// Horizon returns the earliest time as of which keys can be read.
func (s *Store) Horizon() int64 { return s.setting.Horizon }

// Busy reports that the workers are too far behind to take more requests.
func (s *Store) Busy() bool { return !s.retired && (s.gauge.workersBehind(1) || s.gauge.workersLate()) }

// Fill returns the share of the replica's budget that live writes find taken.
func (s *Store) Fill() float64 { return s.gauge.fill() }

// Budget returns the bytes that the replica may use for rows which the runs lack.
func (s *Store) Budget() int64 { return s.gauge.budget() }

// Full reports that the budget has no room for more writes.
func (s *Store) Full() bool { return s.Fill() >= 1 }

// NearlyFull reports that more rows in bulk could soon make the store Full.
func (s *Store) NearlyFull() bool { return s.RoomForBulk() < 0 }

// RoomForBulk returns how many more bytes of rows leave the store short of NearlyFull. The rest is kept for live writes.
func (s *Store) RoomForBulk() int64 { return s.gauge.roomForBulk() }

// TakesBulk reports whether CountBulk may be called.
func (s *Store) TakesBulk() bool {
	if s.watch != nil && !s.CanLevel() { // watched rows aren't skimmed
		return false
	}
	bulk := s.bulk * s.setting.Rules.Defs.Width()
	return s.retired || s.takesRows() && (bulk < mostBulk || bulk < mostIdleBulk && s.Idle()) && !s.gauge.workersBehind(2) && !s.gauge.streamIsFull()
}

// QueuedBulk returns about the bytes of CountBulk's rows that wait in their keys' queues, and so hold up requests on those keys.
// It leaves out those that will never be done.
func (s *Store) QueuedBulk() int {
	if s.retired || s.jobs.broken {
		return 0
	}
	return s.queuedBulk
}

// Tick does whatever is due. It should be called about every tenth of a second.
func (s *Store) Tick() {
	s.retireIfStuck()
	s.endVainWaits()
	if s.Borrowed != nil {
		s.borrowed = s.Borrowed()
	}
	now := s.Host.Now()
	if now-s.epochAt >= epochLength {
		s.epochAt = now
		s.nextEpoch()
	}
	s.keepSpares()
	if !s.Folder.Space.NearlyFull() {
		s.jobs.retry()
	}
	s.Folder.Filters.Set(s.runFilterRoom())
	s.takeNotices()
	s.stream.Settle(s.recent.countedThrough())
	s.judge.Trim(s.budget().recent / 2)
	s.schedule()
	s.progress()
}

func (s *Store) startWhatIsDue() {
	if !s.jobs.closed.Load() && !s.retired {
		s.levelIfDue()
		s.takeOnIfDue()
		s.streamer.stepIfDue()
		s.setPace(s.streamer.running && s.streamer.presses)
		s.jobs.pressed.Store(s.gauge.pressed(s.Host.Now()))
		s.recomputeIfDue()
		s.amendIfDue()
		s.mergeWaitingIfDue()
		s.lapIfDue()
		s.saver.saveIfDue(s.nextLap)
		s.merger.mergeIfDue(s.nextLap)
		s.tierKeeper.tend()
	}
}

// runsChanged takes the request path to the runs that have just been published. first may issue the first command that uses them.
func (s *Store) runsChanged(former runs.Set, first func()) {
	current := s.catalog.current
	if current.Through() > s.stream.Position() {
		s.stream.Advance(current.Through())
	}
	s.judge.Follow(s.catalog.ids, s.stream.Position())
	s.change(func(next *inline.Setting) { next.Runs = current })
	s.nextEpoch()
	if first != nil {
		first()
	}
	s.workers.Adopt(s.setting, former.Release)
}

// Close stops the store. Its files are in use until Closed.
func (s *Store) Close() {
	if s.jobs.closed.Swap(true) {
		return
	}
	s.jobs.running++
	s.judge.Stop(func() { s.jobs.running-- })
	s.keepSpares()
	s.failWaiters(ErrClosed)
	s.abandonAmendment()
	s.catalog.abandon()
	s.jobs.retry()
	s.jobs.readAgain()
	s.jobs.running++
	s.workers.Stop(s.setting, func() {
		s.jobs.running--
		s.catalog.files().Release()
	})
}

// Closed reports that nothing of a closed store is at work any more.
func (s *Store) Closed() bool {
	return s.jobs.closed.Load() && s.jobs.running == 0 && s.Folder.Files() == 0
}
