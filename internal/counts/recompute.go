package counts

import (
	"slices"
	"time"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
)

const (
	retryAfter = 2 * time.Second
	// expiryStep is how far the horizon moves before a quiet shard records that, so that compaction can free its disk.
	expiryStep = feature.Hour
	// mostTurnsSkipped bounds what a restart of a saturated node must replay.
	mostTurnsSkipped = 3
	// tightTurn is how long a recompute keeps its core while memory is tight.
	tightTurn = 8 * time.Millisecond
)

// A recomputer is the state of the batch jobs.
//
// A recompute first starts a new generation, so that the old one ends at the applied position. Once the log is
// durable that far, a job takes the batch view there. Then one step publishes it and drops the old generation.
type recomputer struct {
	due                            bool // the current generation should be recomputed
	running, compacting, repairing bool
	trigger                        float64       // the share of its memory at which the current generation is due
	turn                           time.Duration // a past moment; timed recomputes come whole intervals after it

	queued  bool // a running recompute's job has yet to start
	hurried bool // the shard is waiting for it

	requested []func(error) // callers who wait for the current generation
	waiting   []func(error) // callers who wait for the old one

	count, copies int64
	endedAt       int64
	took          time.Duration
}

// drawTrigger varies the trigger, so that a node's shards don't all recompute at once.
func (r *recomputer) drawTrigger(h host.Host) { r.trigger = 0.45 + 0.4*fraction(h) }

func fraction(h host.Host) float64 { return float64(h.Rand()>>11) / (1 << 53) }

func (r *recomputer) answer(err error) {
	waiting := r.waiting
	r.waiting = nil
	for _, done := range waiting {
		done(err)
	}
}

func (r *recomputer) cancel() {
	r.waiting, r.requested = append(r.waiting, r.requested...), nil
	r.answer(ErrClosed)
}

// Recompute takes the batch view up to the applied position, once that is durable. It calls done under the lock.
func (s *Store) Recompute(done func(error)) {
	if s.closed {
		done(ErrClosed)
		return
	}
	s.recompute.requested = append(s.recompute.requested, done)
	s.recomputeThrough(s.current())
}

// recomputeThrough makes sure that a generation is recomputed soon.
func (s *Store) recomputeThrough(g *generation) {
	s.recompute.due = s.recompute.due || g == s.current()
	s.considerRecompute()
}

// considerRecompute takes whichever step toward a recompute is due and possible.
func (s *Store) considerRecompute() {
	r := &s.recompute
	s.setRecomputeTimer(s.current())
	if r.running || s.closed {
		return
	}
	if len(s.generations) == 1 {
		crowded := float64(s.current().bytes()) >= r.trigger*float64(s.cfg.Budget.liveShare())
		expiring := s.batch.Position > 0 && s.horizon-s.batch.Horizon >= expiryStep
		if s.midEntry || !r.due && !crowded && !expiring {
			return
		}
		r.due = false
		s.streamer.dropSaved()
		r.waiting, r.requested = r.requested, nil
		s.startGeneration()
	}
	if max(s.durable, s.batch.Position) >= s.current().after {
		r.running, r.queued = true, true
		s.goLocked(host.Batch, s.runRecompute)
	}
}

// hurryRecompute starts a recompute ahead of other jobs, once requests are waiting for the memory that it frees.
func (s *Store) hurryRecompute() {
	r := &s.recompute
	if !r.running || r.hurried || !s.cfg.Budget.beginHurry() {
		return
	}
	r.hurried = true
	if r.queued {
		s.goLocked(host.Urgent, s.runRecompute)
	}
}

func (s *Store) endHurry() {
	if s.recompute.hurried {
		s.recompute.hurried = false
		s.cfg.Budget.endHurry()
	}
}

// recomputePace gives way at every step, but only once a turn while memory is tight. Under lasting overload no core is
// ever idle, and slowing requests down costs far less than shards that stop. Compactions use it too, as recomputes queue behind them.
func (s *Store) recomputePace() func() {
	h := s.cfg.Host
	var turnEnds time.Duration
	return func() {
		switch {
		case !s.cfg.Budget.tight():
			h.Pace(host.Batch)
		case h.Now() < turnEnds:
			h.Pace(host.Urgent)
			return
		default:
			h.Pace(host.Stream)
		}
		turnEnds = h.Now() + tightTurn
	}
}

func (s *Store) setRecomputeTimer(g *generation) {
	if g.timerSet || g.inline.Last() == 0 {
		return
	}
	g.timerSet = true
	after := g.after // the timer must not keep the generation's memory alive
	s.cfg.Host.After(s.untilTurn(), s.locked(func() {
		if s.current().after == after {
			s.takeTurn(s.current())
		}
	}))
}

// takeTurn starts a timed recompute, unless requests need the cores more. Memory still starts one when it must.
func (s *Store) takeTurn(g *generation) {
	if s.cfg.Host.Busy() && g.turnsSkipped < mostTurnsSkipped {
		g.turnsSkipped, g.timerSet = g.turnsSkipped+1, false
		s.setRecomputeTimer(g)
		return
	}
	s.recomputeThrough(g)
}

// untilTurn returns the time to the store's next turn in the recompute interval, unless that is under a quarter of it.
func (s *Store) untilTurn() time.Duration {
	every := s.cfg.RecomputeEvery
	wait := every - (s.cfg.Host.Now()-s.recompute.turn)%every
	if wait < every/4 {
		wait += every
	}
	return wait
}

func (s *Store) log() batch.Log {
	return batch.Log{Defs: s.cfg.Defs, Rows: s.cfg.Rows, Pace: func() { s.cfg.Host.Pace(host.Batch) }}
}

func (s *Store) job(to uint64) batch.Job {
	return batch.Job{Log: s.log(), To: to, Horizon: s.horizon, SmallLimit: s.cfg.Tuning.SmallLimit}
}

func (s *Store) runRecompute() {
	r, began := &s.recompute, s.cfg.Host.Now()
	if !r.queued { // a hurried job came first
		return
	}
	r.queued = false
	view, base, job := s.view, s.batch.Retain(), s.job(s.current().after)
	job.Pace = s.recomputePace()
	job.Copies = int(s.generations[0].inline.Last())
	var result batch.Result
	ok, err := s.attempt(func() (err error) {
		defer base.Release()
		result, err = view.Recompute(base, job)
		return err
	})
	var stale []event.Hash
	if ok {
		stale, ok = s.staleKeys(result)
	}
	resume := func() {
		r.running = false
		s.endHurry()
		s.considerRecompute()
	}
	switch {
	case ok:
		r.count, r.copies = r.count+1, r.copies+int64(result.Copies)
		r.endedAt, r.took = s.cfg.Host.Wall(), s.cfg.Host.Now()-began
		dropped := s.publish(result.Version, stale)
		r.answer(nil)
		resume()
		s.progress()
		if dropped.drop() {
			s.withoutLock(dropped.free)
		}
	case err != nil:
		r.answer(err)
		s.cfg.Host.After(retryAfter, s.locked(resume))
	default: // the store closed, or a repair replaced the view
		if result.Version != nil {
			result.Version.Release()
		}
		resume()
	}
}

// publish switches reads to a new batch version, and drops the generation that it covers.
// The live copies of stale keys are resolved again.
func (s *Store) publish(version *batch.Version, stale []event.Hash) (dropped *generation) {
	s.setBatch(version)
	dropped = s.generations[0]
	s.generations = slices.Delete(s.generations, 0, 1)
	s.publishTargets()
	s.chargeLive()
	g := s.current()
	for _, key := range stale {
		if k := g.inline.Find(key); k != 0 {
			g.inline.Detach(k)
			g.visited, g.detached = 0, true
		}
	}
	s.wakeStream()
	s.considerCompaction()
	return dropped
}

func (s *Store) setBatch(version *batch.Version) {
	s.swapBatch(version).Release()
	s.epoch = s.epoch.Next()
	s.fetcher.forget()
}

func (s *Store) swapBatch(version *batch.Version) (old *batch.Version) {
	old, s.batch = s.batch, version
	s.chargeFilters(s.view.Stats().MemoryBytes)
	s.publishTargets()
	return old
}
