package counters

import (
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
)

// mostProvisional runs start a recompute before its time, as an import does. A job takes about as many, so that a backlog
// is published and merged bit by bit: every look-up asks each run, and a restart loses what wasn't published.
const mostProvisional = 4

// Once mostWaiting provisional runs wait for a recompute that is starved, slow or put off, they are merged without it.
const mostWaiting = 3 * mostProvisional

// recomputing is when the recompute runs, and who waits for it.
type recomputing struct {
	position  uint64 // the last entry that the exact runs have
	running   bool
	claimed   uint64     // the last entry of the latest job
	merging   []runs.Set // provisional runs, in the order of the log
	waiters   []waiter   // in the order of their entries
	amendment *amendment
	// The oldest rows of the provisional runs came at these times: those of all, and those that no running job covers.
	oldest, oldestLeft time.Duration

	count, rows, rewritten int64
	endedAt                int64
	took                   time.Duration
}

type waiter struct {
	index uint64
	done  func(*Snapshot, error)
}

func (r *recomputing) firstWantedAfter(position uint64) uint64 {
	for _, w := range r.waiters {
		if w.index > position {
			return w.index
		}
	}
	return 0
}

func (r *recomputing) noteStreamed(oldest time.Duration) {
	if r.oldest == 0 {
		r.oldest = oldest
	}
	if r.oldestLeft == 0 {
		r.oldestLeft = oldest
	}
}

func (r *recomputing) failWaiters(err error) {
	waiters := r.waiters
	r.waiters = nil
	for _, w := range waiters {
		w.done(nil, err)
	}
}

func (r *recomputing) abandon() {
	r.failWaiters(ErrClosed)
	if r.amendment != nil {
		r.amendment.made.Release()
		r.amendment = nil
	}
}

// Recompute calls done once the exact runs reach the entry that is applied now, and corrections for them are on their way.
// The snapshot ends at just that entry, unless an erasure has come between. done must release it.
func (s *Store) Recompute(done func(*Snapshot, error)) {
	if s.jobs.closed.Load() {
		done(nil, ErrClosed)
		return
	}
	s.recomputing.waiters = append(s.recomputing.waiters, waiter{s.applied, done})
	s.answerWaiters()
	s.schedule()
}

// Recomputed returns the last entry that the exact runs have.
func (s *Store) Recomputed() uint64 { return s.recomputing.position }

func (s *Store) answerWaiters() {
	for r := &s.recomputing; len(r.waiters) > 0 && r.waiters[0].index <= r.position; {
		done := r.waiters[0].done
		r.waiters = r.waiters[1:]
		done(s.Snapshot(), nil)
	}
}

// recomputeIfDue waits for erasures to be amended, since all exact runs must be counted with the same ones.
func (s *Store) recomputeIfDue() {
	r, replaced := &s.recomputing, s.catalog.current.Provisional()
	if len(r.merging) > 0 {
		replaced = replaced.Covering(r.merging[0][0].After)
	}
	if r.running || len(replaced) == 0 || s.setting.Doubts != nil {
		return
	}
	wanted := r.firstWantedAfter(r.position)
	if wanted != 0 && wanted <= replaced.Through() {
		replaced = replaced.Covering(wanted)
	} else if s.Host.Now()-r.oldest < s.RecomputeEvery && len(replaced) < mostProvisional {
		return
	}
	replaced = recompute.Next(replaced, mostProvisional, s.budget().step)
	if replaced.Through() == s.stream.Position() {
		r.oldestLeft = 0
	}
	r.running, r.claimed = true, replaced.Through()
	exact, provisional := s.catalog.files().Exact(), s.catalog.files().Part(replaced)
	s.recompute(exact, provisional, func(job *recompute.Job) (fold.Files, error) { return job.Replace(provisional) }, func(made fold.Files) {
		s.catalog.replaceFiles(replaced, made, func() {
			r.running, r.oldest = false, r.oldestLeft
			s.suspects.noteDisplaced(replaced)
			s.recomputed()
		})
	})
}

// mergeWaitingIfDue leaves alone the runs that a job has, and those that a waiter's snapshot must end among.
func (s *Store) mergeWaitingIfDue() {
	r, waiting := &s.recomputing, s.catalog.current.Provisional()
	if len(waiting) < mostWaiting || s.merger.isPutOff() {
		return
	}
	claimed := r.claimed
	if len(r.waiters) > 0 {
		claimed = max(claimed, r.waiters[len(r.waiters)-1].index)
	}
	if len(r.merging) > 0 {
		claimed = max(claimed, r.merging[len(r.merging)-1].Through())
	}
	some := waiting[len(waiting.Covering(claimed)):].Mergeable()
	if some == nil {
		return
	}
	scan := s.scan(host.Stream)
	scan.Pace = s.jobs.pace(host.Pressing)
	s.merger.merge(host.Pressing, some, scan, &r.merging, s.schedule)
}

// recompute has work done by a job that follows some files, and that may use some others.
func (s *Store) recompute(base, others fold.Files, work func(*recompute.Job) (fold.Files, error), done func(made fold.Files)) {
	r, began := &s.recomputing, s.Host.Now()
	job := &recompute.Job{Job: s.foldJob(host.Batch, base), LogTime: s.durableTime, StepBytes: s.budget().step}
	job.Policy.Room = max(job.Policy.Room-s.IDFolder.Memory(), s.Memory()/8) // for the tiers that it has yet to publish
	if behind := r.amendment != nil || len(s.catalog.current.Provisional()) > mostProvisional; behind && !s.Host.Busy() {
		job.Helpers = s.jobs.helpers(host.Batch)
	}
	startJob(&s.jobs, host.Batch, base.Then(others), func() (fold.Files, error) { return work(job) }, func(made fold.Files) {
		r.count, r.rows, r.rewritten = r.count+1, r.rows+job.Rows, r.rewritten+job.Rewritten
		r.endedAt, r.took = s.Host.Wall(), s.Host.Now()-began
		done(made)
	})
}

// recomputed follows the publishing of exact runs.
func (s *Store) recomputed() {
	s.recomputing.position = max(s.recomputing.position, s.catalog.current.Exact().Through())
	s.correctSuspects()
	s.answerWaiters()
	s.schedule()
}
