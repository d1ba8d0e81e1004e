// Package scheduler takes a node's background work to the disk in small steps, one at a time and evenly spread, so
// that a write for which a request waits never queues behind much. journal/disk-scheduler.md has the measurements.
//
// One rule sets the pace: work goes faster than it has lately been asked for, and the more so the more seldom it ran out.
// So a steady flow is spread over most of the time, and a backlog keeps speeding up until it is gone.
// While no request writes, nothing waits.
//
// Taking turns multiplies a sync's time by the number of logs. So once that is long, syncs and the logs' small writes go side by side.
package scheduler

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/timeline"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// idleAfter is how long after a request's write another is still expected.
	idleAfter = 100 * time.Millisecond
	// idleStride reaches the disk's full speed, and holds up the first request for about a millisecond.
	idleStride = 16
	// The disk counts as slow for slowFor after a step, or a log's wait for its turn, has taken slowStep.
	slowStep, slowFor = 50 * time.Millisecond, 2 * time.Second
)

// A Scheduler is safe for concurrent use. A node has one.
type Scheduler struct {
	host      host.Host
	sleeper   host.Sleeper // nil under the simulator, where nothing may wait
	views     [host.Batch + 1]fileSystem
	busyUntil atomic.Int64
	slowUntil atomic.Int64

	spare sync.Mutex // is held for a step of ReadSpare, and its rest

	mu      sync.Mutex
	queue   queue
	serving bool
}

// Totals count what one priority has done.
type Totals struct{ BytesRead, BytesWritten, BytesFreed, Steps atomic.Int64 }

// A task is one call's work.
type task struct {
	operation timeline.Operation
	// steps is about how many it has left.
	steps int64
	// advance does up to stride steps' worth in one operation.
	advance func(stride int64) (finished bool)
	// light says that it is one operation, which moves too few bytes to fill a disk's queue.
	light    bool
	queuedAt time.Duration
	done     chan struct{} // nil if it never had to queue
	err      error
}

// wait returns once a task, which may be nil, is finished.
func (t *task) wait() error {
	if t == nil {
		return nil
	}
	if t.done != nil {
		<-t.done
	}
	return t.err
}

// New returns the scheduler of a node's disk.
func New(fs vfs.FS, h host.Host) *Scheduler {
	s := &Scheduler{host: h}
	s.sleeper, _ = h.(host.Sleeper)
	for p := range s.views {
		s.views[p] = fileSystem{FS: fs, scheduler: s, priority: host.Priority(p)}
	}
	return s
}

// For returns the file system for jobs of a priority. Its calls block until their turns have come, but for the last few MiB of writes. Those of Stream and
// Batch that take turns also call Pace, so they need every lock released; Create, Open, Close and Size take none.
//
// Unlike the plain one's, its Remove empties a file also for those who have it open.
func (s *Scheduler) For(p host.Priority) vfs.FS { return &s.views[p] }

// Totals returns a priority's running totals.
func (s *Scheduler) Totals(p host.Priority) *Totals { return &s.views[p].totals }

// NoteRequestWrite says that the write-ahead log is in use. It costs a reading of the clock.
func (s *Scheduler) NoteRequestWrite() { s.busyUntil.Store(int64(s.host.Now() + idleAfter)) }

func (s *Scheduler) idle() bool { return s.host.Now() >= time.Duration(s.busyUntil.Load()) }

func (s *Scheduler) noteDelay(since time.Duration) {
	if now := s.host.Now(); now-since >= slowStep {
		s.slowUntil.Store(int64(now + slowFor))
	}
}

func (s *Scheduler) needsNoTurn(t *task) bool {
	return t.light && s.host.Now() < time.Duration(s.slowUntil.Load())
}

func (s *Scheduler) advance(t *task, stride int64) (finished bool) {
	began := s.host.Now()
	finished = t.advance(stride)
	if timeline.Enabled {
		timeline.NoteSpan(timeline.DiskStep, uint64(t.operation), s.host.Now()-began, int(stride))
	}
	if s.noteDelay(began); finished && t.done != nil {
		close(t.done)
	}
	return finished
}

// start does a task at once if nothing has to wait, and otherwise queues it.
func (s *Scheduler) start(p host.Priority, t *task) {
	for s.sleeper == nil || s.idle() || s.needsNoTurn(t) {
		if p != host.Urgent {
			s.host.Pace(p)
		}
		if s.advance(t, idleStride) {
			return
		}
		t.steps -= idleStride
	}
	t.done, t.queuedAt = make(chan struct{}), s.host.Now()
	s.mu.Lock()
	s.queue.add(p, t, s.host.Now())
	if !s.serving {
		s.serving = true
		s.host.Go(host.Urgent, s.serve)
	}
	s.mu.Unlock()
}

// serve takes the steps on their callers' behalf. A caller of low priority might lose its core while it had the turn.
func (s *Scheduler) serve() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.queue.empty() {
		start := s.host.Now()
		next, wait := s.queue.next(start, s.idle())
		s.mu.Unlock()
		if next.task == nil {
			s.sleeper.Sleep(wait)
			s.mu.Lock()
			continue
		}
		finished := s.take(next)
		s.mu.Lock()
		s.queue.taken(next, finished, start, s.host.Now())
	}
	s.serving = false
}

// take carries out a turn, and reports whether its task needs no other.
func (s *Scheduler) take(next turn) (finished bool) {
	if next.lane == express {
		s.noteDelay(next.task.queuedAt)
	}
	if s.needsNoTurn(next.task) {
		s.host.Go(host.Urgent, func() { s.advance(next.task, 1) })
		return true
	}
	return s.advance(next.task, next.stride)
}
