package realhost

import (
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/platform/thread"
)

// A jobQueue starts jobs in order, on a few threads of one class.
type jobQueue struct {
	mu      sync.Mutex
	changed sync.Cond
	waiting []func()
	closed  bool
	running atomic.Int32
}

func newJobQueue(name string, class thread.Class, threads int) *jobQueue {
	q := new(jobQueue)
	q.changed.L = &q.mu
	for range threads {
		thread.Start(name, class, func() {
			for job := q.next(); job != nil; job = q.next() {
				q.running.Add(1)
				job()
				q.running.Add(-1)
			}
		})
	}
	return q
}

func (q *jobQueue) add(job func()) {
	q.mu.Lock()
	q.waiting = append(q.waiting, job)
	q.mu.Unlock()
	q.changed.Signal()
}

// next returns nil once the queue is closed.
func (q *jobQueue) next() (job func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) == 0 && !q.closed {
		q.changed.Wait()
	}
	if !q.closed {
		job, q.waiting[0], q.waiting = q.waiting[0], nil, q.waiting[1:]
	}
	return job
}

// close lets the jobs that are running finish, and starts no others.
func (q *jobQueue) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.changed.Broadcast()
}
