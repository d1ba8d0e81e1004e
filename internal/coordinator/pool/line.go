package pool

import (
	"slices"
	"time"

	"example.com/velocity/internal/coordinator"
)

// A line is calls that wait in the order of their coming.
type line struct {
	waiting []waitingCall // from head on
	head    int
	limit   time.Duration // no waiting call's is earlier
}

type waitingCall struct {
	call *coordinator.Call
	route
	since, deadline time.Duration
	limit           time.Duration // when it must leave its line
}

func (l *line) length() int { return len(l.waiting) - l.head }

func (l *line) add(w waitingCall) {
	l.waiting, l.limit = append(l.waiting, w), min(l.limit, w.limit)
}

// since returns when the first call came.
func (l *line) since() time.Duration {
	if l.length() == 0 {
		return never
	}
	return l.waiting[l.head].since
}

func (l *line) takeFirst() waitingCall {
	l.head++
	return l.waiting[l.head-1]
}

func (l *line) takeLast() waitingCall {
	last := len(l.waiting) - 1
	w := l.waiting[last]
	l.waiting = slices.Delete(l.waiting, last, last+1)
	return w
}

// compact reuses the places of the calls that were taken.
func (l *line) compact() {
	if l.head > len(l.waiting)/2 {
		l.waiting, l.head = slices.Delete(l.waiting, 0, l.head), 0
	}
}

// sweep hands over the calls whose limit comes by a time.
func (l *line) sweep(by time.Duration, leave func(waitingCall)) {
	l.limit = never
	kept := slices.DeleteFunc(l.waiting[l.head:], func(w waitingCall) bool {
		if w.limit <= by {
			leave(w)
			return true
		}
		l.limit = min(l.limit, w.limit)
		return false
	})
	l.waiting = l.waiting[:l.head+len(kept)]
}
