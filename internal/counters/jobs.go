package counters

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/shardlog"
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
	forGood bool  // and not for damage that the log's owner can mend
	stalled error // the failure of a job that the runs wait for, which is any but a request's
	closed  atomic.Bool
	// keepsUpAs is the host.Priority by which keepUp gives way.
	keepsUpAs atomic.Uint32
	// pressed says that the stream has lately been short of time or memory.
	pressed atomic.Bool

	waiting []func() // work that found the disk full
	retryAt time.Duration
	unread  []func() // work that met a damaged file of the log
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

// runJob runs work off the loop, with some files retained. It then calls done on the loop, whatever has happened.
// Without an error, done takes over the files that work has made. If the store has been closed meanwhile, the error is ErrClosed.
func runJob[T files[T]](j *jobs, p host.Priority, using T, work func() (T, error), done func(made T, err error)) {
	j.running++
	using.Retain()
	j.host.Go(p, func() {
		made, err := work()
		j.host.After(0, func() {
			if j.closed.Load() {
				if err == nil {
					made.Release()
				}
				made, err = *new(T), ErrClosed
			}
			done(made, err)
			using.Release()
			j.running--
		})
	})
}

// startJob is runJob for a step of the store's own work, which can't go on until the step has succeeded. Only then is next called.
// After a full disk, retry runs the step again, and the store serves from the runs that it has meanwhile.
// After a damaged file of the log, LogMended does. Any other failure breaks the store.
//
// A job whose caller is outside the store must use runJob, so that the caller is always answered.
func startJob[T files[T]](j *jobs, p host.Priority, using T, work func() (T, error), next func(made T)) {
	runJob(j, p, using, work, func(made T, err error) {
		switch {
		case err == nil:
			next(made)
		case j.closed.Load():
		case errors.Is(err, syscall.ENOSPC):
			j.retryAt, j.waiting = j.host.Now()+retryAfter, append(j.waiting, putOff(j, p, using, work, next))
		default:
			if mendable(err) {
				j.unread = append(j.unread, putOff(j, p, using, work, next))
			}
			if p != host.Urgent {
				j.stalled = err
			}
			j.fail(err)
		}
	})
}

// failedToRead takes the failure of a job that the judge has started, and what repeats that once the log is mended.
func (j *jobs) failedToRead(err error, again func()) {
	j.unread = append(j.unread, func() {
		if !j.closed.Load() {
			again()
		}
	})
	j.fail(err)
}

func mendable(err error) bool { return errors.As(err, new(shardlog.FileError)) }

// putOff returns what starts a job again, or drops it if the store is closed. That must be called once.
func putOff[T files[T]](j *jobs, p host.Priority, using T, work func() (T, error), done func(made T)) (again func()) {
	using.Retain()
	return func() {
		if !j.closed.Load() {
			startJob(j, p, using, work, done)
		}
		using.Release()
	}
}

// readAgain starts the work that waited for the log.
func (j *jobs) readAgain() {
	for _, again := range j.unread {
		again()
	}
	j.unread = nil
	if !j.forGood {
		j.broken, j.stalled = false, nil
	}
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
		j.broken, j.forGood = true, j.forGood || !mendable(err)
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
// grow under a load that lasts, so they give way less while they catch up. Laps and packing then wait.
func (j *jobs) keepUp() error { return j.pace(host.Priority(j.keepsUpAs.Load()))() }

// Accepting vouchers and merging tiers take a tenth of the stream's time or so. Until they are done, every new id asks one more
// filter for each step, which soon costs more than they do. So they go on beside a stream that is pressed, when all else waits.

// thriftyPriority returns the priority of such a job that starts now.
func (j *jobs) thriftyPriority() host.Priority {
	if j.pressed.Load() {
		return host.Pressing
	}
	return host.Batch
}

// thriftyPace is keepUp for such a job.
func (j *jobs) thriftyPace() error {
	if j.pressed.Load() {
		return j.pace(host.Pressing)()
	}
	return j.keepUp()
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
