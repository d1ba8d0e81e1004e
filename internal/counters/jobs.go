package counters

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
)

// ErrClosed ends the work of a store that has been closed.
var ErrClosed = errors.New("the replica's counters were closed")

// retryAfter is long enough for the free space to have been measured again.
const retryAfter = 2 * time.Second

// jobs are a store's work off the loop.
type jobs struct {
	host    host.Loop
	failed  func(error)
	running int
	broken  bool  // one has failed
	stalled error // of one that the runs wait for, which is any but a request's
	closed  atomic.Bool
	// catchesUp says that the recompute is behind.
	catchesUp atomic.Bool

	waiting []func() // work that found the disk full
	retryAt time.Duration
}

// files are runs, tiers, or both.
type files[T any] interface {
	Retain() T
	Release()
}

// start is startJob for runs.
func (j *jobs) start(p host.Priority, using runs.Set, work func() (runs.Set, error), done func(made runs.Set)) {
	startJob(j, p, using, work, done)
}

// startJob runs work with some files retained. Unless that fails or the store is closed, done then takes over those that it made.
// Work that finds the disk full is run again by retry, and the store serves from the runs that it has meanwhile.
func startJob[T files[T]](j *jobs, p host.Priority, using T, work func() (T, error), done func(made T)) {
	j.running++
	using.Retain()
	j.host.Go(p, func() {
		made, err := work()
		j.host.After(0, func() {
			switch {
			case errors.Is(err, syscall.ENOSPC) && !j.closed.Load():
				putOff(j, p, using, work, done)
			case err != nil:
				if p != host.Urgent {
					j.stalled = err
				}
				j.fail(err)
			case j.closed.Load():
				made.Release()
			default:
				done(made)
			}
			using.Release()
			j.running--
		})
	})
}

func putOff[T files[T]](j *jobs, p host.Priority, using T, work func() (T, error), done func(made T)) {
	using.Retain()
	j.retryAt, j.waiting = j.host.Now()+retryAfter, append(j.waiting, func() {
		if !j.closed.Load() {
			startJob(j, p, using, work, done)
		}
		using.Release()
	})
}

// retry starts the work that was put off, if that is due. A closed store's is dropped.
func (j *jobs) retry() {
	if j.host.Now() < j.retryAt && !j.closed.Load() {
		return
	}
	for _, again := range j.waiting {
		again()
	}
	j.waiting = nil
}

func (j *jobs) fail(err error) {
	if !j.closed.Load() {
		j.broken = true
		j.failed(err)
	}
}

func (j *jobs) pace(p host.Priority) func() error {
	return func() error {
		if j.host.Pace(p); j.closed.Load() {
			return ErrClosed
		}
		return nil
	}
}

// keepUp is the pace of the recompute and of merges, whose debt makes every event dearer. A Batch job's rests would let that
// grow under a load that lasts, so while they catch up they give way only as the stream does. Laps and packing then wait.
func (j *jobs) keepUp() error {
	if j.catchesUp.Load() {
		return j.pace(host.Stream)()
	}
	return j.pace(host.Batch)()
}

// helpers take a fold to two threads for every three workers, which is about its cost beside theirs.
func (j *jobs) helpers(p host.Priority) fold.Helpers {
	return fold.Helpers{
		Count: max(j.host.Workers()*2/3-1, 0),
		Share: func(threads, tasks int, do func(thread, task int)) { j.host.Share(p, threads, tasks, do) },
	}
}

func setOf(r *runs.Run, err error) (runs.Set, error) {
	if err != nil {
		return nil, err
	}
	return runs.Set{r}, nil
}
