package scheduler

import (
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/host"
)

const (
	// headroom is the pace, as a multiple of the demand.
	headroom = 2
	// leastPace is the steps a second with no demand. The demand adds to it.
	leastPace = 500
	// longestStride is the most steps that go as one, when the disk can't take them singly at the pace.
	longestStride = 4
)

// Each priority has a lane. Urgent tasks of one step have another, which has no gaps, since there is nothing to spread.
const (
	express = int(host.Batch) + 1
	lanes   = express + 1
)

// patience is the time over which a lane's demand is averaged, and in which a backlog makes its pace e times as fast.
// Lanes that compete get turns in inverse proportion to it.
var patience = [lanes]time.Duration{
	express:     20 * time.Millisecond,
	host.Urgent: 400 * time.Millisecond,
	host.Stream: 2 * time.Second,
	host.Batch:  10 * time.Second,
}

// A queue decides which task takes the next step, and when.
type queue struct {
	lanes [lanes]lane
	// owed counts the steps that had fallen due by owedAt, and weren't taken. None falls due while there is no work.
	owed   float64
	owedAt time.Duration
}

type lane struct {
	tasks   []*task       // they take steps in turn
	since   time.Duration // when it got work, or last began a step
	demand  float64       // steps a second, as of askedAt
	askedAt time.Duration
}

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
	l.demand, l.askedAt = q.demand(i, now)+float64(t.steps)/patience[i].Seconds(), now
}

func (q *queue) demand(i int, now time.Duration) float64 {
	return q.lanes[i].demand * math.Exp(float64(q.lanes[i].askedAt-now)/float64(patience[i]))
}

// paces returns the steps a second for the lanes that have work, and for all.
func (q *queue) paces(now time.Duration) (working, all float64) {
	working, all = leastPace, leastPace
	for i := range express {
		pace := headroom * q.demand(i, now)
		if all += pace; len(q.lanes[i].tasks) > 0 {
			working += pace
		}
	}
	return working, all
}

func (q *queue) accrue(now time.Duration) {
	if !q.empty() {
		pace, _ := q.paces(now)
		q.owed = min(q.owed+pace*(now-q.owedAt).Seconds(), longestStride)
	}
	q.owedAt = now
}

// next returns the turn of the lane that has used most of its patience, or else when to ask again.
func (q *queue) next(now time.Duration, idle bool) (next turn, wait time.Duration) {
	q.accrue(now)
	stride, most := int64(q.owed), -1.0
	if idle {
		stride = idleStride
	}
	for i := range q.lanes {
		l := &q.lanes[i]
		if used := float64(now-l.since) / float64(patience[i]); len(l.tasks) > 0 && used > most && (stride > 0 || i == express) {
			most, next = used, turn{l.tasks[0], i, max(1, min(stride, l.tasks[0].steps))}
		}
	}
	working, all := q.paces(now)
	seconds := min((1-q.owed)/working, 1/all) // a job that is between two calls may be back by the latter
	return next, time.Duration(math.Ceil(seconds * float64(time.Second)))
}

// taken ends a turn.
func (q *queue) taken(t turn, finished bool, start, end time.Duration) {
	if t.lane != express {
		q.owed = max(0, q.owed-float64(t.stride))
	}
	q.accrue(end)
	t.task.steps -= t.stride
	l := &q.lanes[t.lane]
	l.tasks, l.since = slices.Delete(l.tasks, 0, 1), start
	if !finished {
		l.tasks = append(l.tasks, t.task)
	}
}
