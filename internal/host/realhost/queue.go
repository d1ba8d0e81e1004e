package realhost

import (
	"sync"
	"time"
)

const (
	// longJob is how long a job may keep others from starting.
	longJob = time.Second
	// longJobs is how many jobs may run beside the ordinary ones. More would take the cores that requests need.
	longJobs = 1
)

// A jobQueue runs jobs in order, a few at a time. A job that turns out long moves to a slot of
// another kind while there is one, so that an audit or a compaction doesn't hold up the short jobs behind it.
type jobQueue struct {
	slots     int
	longSlots chan struct{}

	mu      sync.Mutex
	running int // in ordinary slots
	waiting []func()
}

func newJobQueue(slots int) *jobQueue {
	return &jobQueue{slots: slots, longSlots: make(chan struct{}, longJobs)}
}

func (q *jobQueue) add(job func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.running == q.slots {
		q.waiting = append(q.waiting, job)
		return
	}
	q.running++
	go q.run(job)
}

func (q *jobQueue) run(job func()) {
	finished := make(chan struct{})
	defer close(finished)
	turnsLong := time.AfterFunc(longJob, func() {
		select {
		case q.longSlots <- struct{}{}:
			q.passSlot()
			<-finished
			<-q.longSlots
		case <-finished:
			q.passSlot()
		}
	})
	job()
	if turnsLong.Stop() {
		q.passSlot()
	}
}

func (q *jobQueue) passSlot() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.running--
		return
	}
	go q.run(q.waiting[0])
	q.waiting[0], q.waiting = nil, q.waiting[1:]
}
