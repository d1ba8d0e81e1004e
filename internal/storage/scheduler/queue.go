package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/platform/host"
)

const (
	// leastPace is the steps a second with no demand. The demand adds to it.
	leastPace = 500
	// longestStride is the most steps that may be owed. They go as one if the disk can't take them singly at the pace.
	longestStride = 4
)

// Each priority has a lane. Urgent tasks of one step have another, which has no gaps, since there is nothing to spread.
const (
	express = int(host.Batch) + 1
	lanes   = express + 1
)

// patience is the time over which a lane's demand is averaged. So it also sets how soon a backlog raises the pace.
// Lanes that compete get turns in inverse proportion to it.
var patience = [lanes]time.Duration{
	express:     20 * time.Millisecond,
	host.Urgent: 400 * time.Millisecond,
	host.Stream: 4 * time.Second,
	host.Batch:  16 * time.Second,
}

// A queue decides which task takes the next step, and when.
type queue struct {
	lanes [lanes]lane
	now   time.Duration
	owed  float64       // steps that have fallen due
	took  time.Duration // the last turn that wasn't express
}

type lane struct {
	tasks []*task       // they take steps in turn
	since time.Duration // when it got work, or last began a step
	// Averages over its patience:
	demand float64 // steps asked for, a second
	busy   float64 // the share of the time for which it had work
}

// pace is a little above the demand of a lane that often runs out of work, and twice that of one that never does.
func (l *lane) pace() float64 { return l.demand * (1 + l.busy*l.busy*l.busy) }

// A turn is a task's permission to advance.
type turn struct {
	task   *task
	lane   int
	stride int64
}

func (q *queue) empty() bool {
	return !slices.ContainsFunc(q.lanes[:], func(l lane) bool { return len(l.tasks) > 0 })
}

func (q *queue) add(p host.Priority, t *task, now time.Duration) {
	q.accrue(now)
	i := int(p)
	if p == host.Urgent && t.steps <= 1 {
		i = express
	}
	l := &q.lanes[i]
	if len(l.tasks) == 0 {
		l.since = now
	}
	l.tasks = append(l.tasks, t)
	l.demand += float64(t.steps) / patience[i].Seconds()
}

// paces returns the steps a second for the lanes that have work, and for all.
func (q *queue) paces() (working, all float64) {
	working, all = leastPace, leastPace
	for i := range express {
		pace := q.lanes[i].pace()
		if all += pace; len(q.lanes[i].tasks) > 0 {
			working += pace
		}
	}
	return working, all
}

// accrue brings the queue up to a moment.
func (q *queue) accrue(now time.Duration) {
	pace, all := q.paces()
	if q.empty() { // what a job computes between its calls counts as its wait
		pace = all
	}
	passed := (now - q.now).Seconds()
	q.owed, q.now = min(q.owed+pace*passed, longestStride), now
	for i := range express {
		l, kept := &q.lanes[i], math.Exp(-passed/patience[i].Seconds())
		if l.demand, l.busy = l.demand*kept, l.busy*kept; len(l.tasks) > 0 {
			l.busy += 1 - kept
		}
	}
}

// next returns the turn of the lane that has used most of its patience, or else when to ask again.
func (q *queue) next(now time.Duration, idle bool) (next turn, wait time.Duration) {
	q.accrue(now)
	working, all := q.paces()
	stride, most := int64(min(q.owed, 1+working*q.took.Seconds())), -1.0
	if idle {
		stride = idleStride
	}
	for i := range q.lanes {
		l := &q.lanes[i]
		if used := float64(now-l.since) / float64(patience[i]); len(l.tasks) > 0 && used > most && (stride > 0 || i == express) {
			most, next = used, turn{l.tasks[0], i, l.tasks[0].fit(stride)}
		}
	}
	seconds := min((1-q.owed)/working, 1/all) // a job that is between two calls may be back by the latter
	return next, time.Duration(math.Ceil(seconds * float64(time.Second)))
}

// taken ends a turn.
func (q *queue) taken(t turn, finished bool, start, end time.Duration) {
	if t.lane != express {
		q.owed, q.took = max(0, q.owed-float64(t.stride)), end-start
	}
	q.accrue(end)
	t.task.steps -= t.stride
	l := &q.lanes[t.lane]
	l.tasks, l.since = slices.Delete(l.tasks, 0, 1), start
	if !finished {
		l.tasks = append(l.tasks, t.task)
	}
}

// fit adjusts a stride so that it leaves no shorter one over, since each costs the disk about as much.
func (t *task) fit(stride int64) int64 {
	if t.steps < 2*stride {
		stride = min(t.steps, max(stride, longestStride))
	}
	return max(1, stride)
}
