// Package simhost runs any number of simulated processes on one thread, a fake clock and a seeded event queue.
// The same seed and the same calls give the same run. Nothing here is safe for concurrent use.
package simhost

import (
	"math/rand/v2"
	"time"
)

const (
	// origin is the clock's first reading.
	origin = time.Second
	// StartWall is the true Unix time in milliseconds when a scheduler starts: 2026-01-01 00:00 UTC.
	StartWall int64 = 1_767_225_600_000
)

// A Scheduler owns the clock and the events of all its hosts.
type Scheduler struct {
	now       time.Duration
	rand      *rand.Rand
	queue     eventQueue
	scheduled uint64
	depth     int         // jobs now waiting inside Pace
	done      func() bool // of the run that is under way
}

// New returns a scheduler whose choices follow from seed.
func New(seed uint64) *Scheduler {
	return &Scheduler{now: origin, rand: rand.New(rand.NewPCG(seed, 1))}
}

// Now returns the monotonic time that all hosts share.
func (s *Scheduler) Now() time.Duration { return s.now }

// Wall returns the true Unix time in milliseconds.
func (s *Scheduler) Wall() int64 { return StartWall + (s.now - origin).Milliseconds() }

// Rand returns the run's source of randomness.
func (s *Scheduler) Rand() *rand.Rand { return s.rand }

// After calls f once d has passed, on behalf of no host. Events due at the same time run in the order of their scheduling.
func (s *Scheduler) After(d time.Duration, f func()) { s.schedule(d, nil, f) }

func (s *Scheduler) schedule(d time.Duration, h *Host, f func()) {
	s.scheduled++
	s.queue.push(event{at: s.now + max(d, 0), order: s.scheduled, host: h, run: f})
}

// Run lets d pass. A job that is under way then runs to its end, which may take the clock further.
func (s *Scheduler) Run(d time.Duration) { s.RunUntil(func() bool { return false }, d) }

// RunUntil runs events until done returns true or limit has passed, and returns done's last answer.
// A job's pause ends too when done does, so that a passing state isn't missed.
func (s *Scheduler) RunUntil(done func() bool, limit time.Duration) bool {
	defer func(outer func() bool) { s.done = outer }(s.done)
	s.done = done
	deadline := s.now + limit
	for !done() {
		if len(s.queue) == 0 || s.queue[0].at > deadline {
			s.now = max(s.now, deadline)
			return done()
		}
		next := s.queue.pop()
		if s.now = max(s.now, next.at); next.host != nil {
			next.host.run(next.run)
		} else {
			next.run()
		}
	}
	return true
}

// Idle reports whether no event is queued. Those of paused hosts, and held jobs, don't count.
func (s *Scheduler) Idle() bool { return len(s.queue) == 0 }

func (s *Scheduler) upTo(limit time.Duration) time.Duration {
	return time.Duration(s.rand.Int64N(int64(limit) + 1))
}

type event struct {
	at    time.Duration
	order uint64
	host  *Host // nil if it is nobody's
	run   func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// An eventQueue is a heap with the earliest event first. Package heap would allocate for each event, twice.
type eventQueue []event

func (q *eventQueue) push(e event) {
	*q = append(*q, e)
	q.raise(len(*q)-1, e)
}

// raise puts an event in a vacant place, or as far above that as it belongs.
func (q *eventQueue) raise(at int, e event) {
	all := *q
	for ; at > 0 && e.before(&all[(at-1)/2]); at = (at - 1) / 2 {
		all[at] = all[(at-1)/2]
	}
	all[at] = e
}

func (q *eventQueue) pop() event {
	all, last, vacant := *q, len(*q)-1, 0
	first := all[0]
	for child := 1; child < last; vacant, child = child, 2*child+1 {
		if child+1 < last && all[child+1].before(&all[child]) {
			child++
		}
		all[vacant] = all[child]
	}
	q.raise(vacant, all[last])
	all[last], *q = event{}, all[:last]
	return first
}
