package realhost

import (
	"sync/atomic"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
)

const (
	// coresPerWorker leaves cores for the loop, the front ends and the background.
	coresPerWorker   = 2
	coresPerStreamer = 3
	// On fewCores, the loop does the workers' part itself.
	fewCores = 3
	// mostWorkers is more than one loop can keep busy.
	mostWorkers = 8
	// longJobs may all be running, and another Batch job still starts: a recompute, a merge and an audit's two.
	longJobs = 4
	// longestVigil is about the time from one of a busy caller's frames to the next.
	longestVigil = 150 * time.Microsecond
)

// A Loop is a node's threads: the loop itself, its workers, and those of low priority that run its jobs.
type Loop struct {
	*Host
	*waiter
	workers                 *workers
	stream, batch, pressing *jobQueue
	threads                 int
	ended                   chan struct{}

	posted, tasks, lastTasks inbox
	asleep                   atomic.Bool
	round                    round

	tenancy  tenancy
	vigil    thread.Vigil
	timers   timers
	stopped  bool
	turnEnds time.Duration
}

var _ host.Rounds = (*Loop)(nil)

// NewLoop starts a loop that is sized for the process's cores.
func NewLoop() (*Loop, error) { return newLoop(thread.Cores()) }

func newLoop(cores int) (*Loop, error) {
	waiter, err := newWaiter()
	if err != nil {
		return nil, err
	}
	workers, streamers, batchers := min(cores/coresPerWorker, mostWorkers), max(cores/coresPerStreamer, 2), longJobs+1
	if cores <= fewCores {
		workers = 0
	}
	l := &Loop{Host: New(), waiter: waiter, ended: make(chan struct{}), threads: 1 + workers + 2*streamers + batchers}
	l.vigil = thread.NewVigil(longestVigil)
	thread.Reserve(l.threads)
	l.stream, l.batch = newJobQueue("stream", thread.Low, streamers), newJobQueue("batch", thread.Low, batchers)
	l.pressing = newJobQueue("pressing", thread.Ordinary, streamers)
	l.workers = startWorkers(workers, l.Now)
	go l.run()
	return l, nil
}

// Close ends the loop after what has been posted so far. Later calls, timers and jobs that haven't started never run.
func (l *Loop) Close() {
	l.After(0, func() { l.stopped = true })
	<-l.ended
	l.workers.stop()
	l.stream.close()
	l.batch.close()
	l.pressing.close()
	l.release()
	thread.Reserve(-l.threads)
}

func (l *Loop) run() {
	defer close(l.ended)
	defer l.tenancy.end()
	for !l.stopped {
		l.await()
		began := l.Now()
		l.round.begin(began)
		l.serveReady()
		l.posted.drain(l.timers.take)
		now := l.Now()
		l.tenancy.noteRound(now)
		l.timers.runDue(now)
		l.turnEnds = 2*l.Now() - began
		l.tasks.drain(runTask)
		l.lastTasks.drain(runTask)
		l.round.end()
	}
}

// await returns when there is something to do, and notes which descriptors are ready.
func (l *Loop) await() {
	if !l.look() {
		l.vigil.Wait(l.look, l.sleep)
	}
}

func (l *Loop) look() bool { return l.poll() || l.hasWork() || l.timers.next() <= l.Now() }

func (l *Loop) sleep() {
	l.asleep.Store(true)
	defer l.asleep.Store(false)
	if now, due := l.Now(), l.timers.next(); due > now && !l.hasWork() {
		l.setAlarm(now, due)
		if !l.tenancy.busy() || l.doze() {
			l.tenancy.end()
			l.rest()
		}
	}
}

func (l *Loop) hasWork() bool { return l.posted.filled() || l.tasks.filled() || l.lastTasks.filled() }

func (l *Loop) ring() {
	if l.asleep.Load() && l.asleep.Swap(false) {
		l.interrupt()
	}
}

// After implements host.Loop. What one thread posts with no delay runs in that order.
func (l *Loop) After(d time.Duration, f func()) {
	c := &call{run: f}
	if d > 0 {
		now := l.Now()
		c.due = now + min(d, never-now)
	}
	l.posted.add(c)
	l.ring()
}

// Go starts an Urgent job at once, and any other in its turn.
func (l *Loop) Go(p host.Priority, f func()) {
	switch p {
	case host.Urgent:
		go f()
		go func() {}() // Go keeps a thread's newest goroutine for that thread, and others wait a while before they take it
	case host.Stream:
		l.stream.add(f)
	case host.Batch:
		l.batch.add(f)
	case host.Pressing:
		l.pressing.add(f)
	}
}

// Workers implements host.Loop.
func (l *Loop) Workers() int { return max(len(l.workers.shares), 1) }

// WorkersOnLoop implements host.Loop.
func (l *Loop) WorkersOnLoop() bool { return len(l.workers.shares) == 0 }

// NewTask implements host.Loop.
func (l *Loop) NewTask(thread int, run func()) host.Task {
	if thread == host.OnLoop || l.WorkersOnLoop() {
		return newTask(&l.tasks, l.ring, run)
	}
	return l.workers.newTask(thread, run)
}

// TurnEnds implements host.Loop.
func (l *Loop) TurnEnds() time.Duration { return l.turnEnds }

// NewLastTask implements host.Rounds.
func (l *Loop) NewLastTask(run func()) host.Task { return newTask(&l.lastTasks, l.ring, run) }
