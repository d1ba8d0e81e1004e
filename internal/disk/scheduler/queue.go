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
	// longestGap is the pace with no demand, to which the demand adds.
	longestGap = 2 * time.Millisecond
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
	// The last step that wasn't express:
	lastStart, lastTook time.Duration
	lastStride          int64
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

// gaps returns the time for each step at the pace of the lanes that have work, and at the pace if all had.
func (q *queue) gaps(now time.Duration) (present, shortest time.Duration) {
	var working, all float64
	for i := range express {
		pace := headroom * q.demand(i, now)
		if all += pace; len(q.lanes[i].tasks) > 0 {
			working += pace
		}
	}
	gap := func(pace float64) time.Duration {
		return max(1, time.Duration(float64(time.Second)/(pace+1/longestGap.Seconds())))
	}
	return gap(working), gap(all)
}

// next returns the turn of the lane that has used most of its patience, or else when to ask again.
func (q *queue) next(now time.Duration, idle bool) (next turn, wait time.Duration) {
	gap, shortest := q.gaps(now)
	wait = q.lastStart + gap*time.Duration(q.lastStride) - now
	stride := min(max(1, int64(q.lastTook.Round(gap)/gap)), longestStride) // the steps that fell due during the last
	if idle {
		wait, stride = 0, idleStride
	}
	most := -1.0
	for i := range q.lanes {
		l := &q.lanes[i]
		if used := float64(now-l.since) / float64(patience[i]); len(l.tasks) > 0 && used > most && (wait <= 0 || i == express) {
			most, next = used, turn{l.tasks[0], i, stride}
		}
	}
	return next, min(wait, shortest) // a job that is between two calls may be back by then
}

// taken ends a turn.
func (q *queue) taken(t turn, finished bool, start, end time.Duration) {
	l := &q.lanes[t.lane]
	l.tasks, l.since = slices.Delete(l.tasks, 0, 1), start
	if !finished {
		l.tasks = append(l.tasks, t.task)
	}
	if t.lane != express {
		q.lastStart, q.lastTook, q.lastStride = start, end-start, max(1, min(t.stride, t.task.steps))
	}
	t.task.steps -= t.stride
}
