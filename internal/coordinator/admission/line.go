package admission

import (
	"math"
	"time"

	"example.com/velocity/internal/platform/fifo"
)

const never = time.Duration(math.MaxInt64)

// A line is the calls of one kind that wait for one flow, in the order of their coming.
type line[C any] struct {
	fifo.Queue[waiting[C]]
	rationer
	kind  *kind
	limit time.Duration // no waiting call's is earlier

	standingSince time.Duration // since when it has had calls, or has been empty only because they were shed
	shedAt        time.Duration
}

type waiting[C any] struct {
	call C
	Ticket
	since time.Duration
	limit time.Duration // when it must leave its line
}

func (l *line[C]) add(w waiting[C]) {
	l.Add(w)
	l.limit = min(l.limit, w.limit)
}

// join adds a call that has just come.
func (l *line[C]) join(w waiting[C]) {
	if l.Len() == 0 && (l.shedAt == 0 || w.since-l.shedAt > w.budget()) {
		l.standingSince = w.since
	}
	l.add(w)
}

// hasStood reports that the line has outlasted half of its first call's budget, and so is no burst that the call could wait out.
func (l *line[C]) hasStood(now time.Duration) bool {
	return now-l.standingSince > l.At(0).budget()/2
}

// sweep hands over the calls whose limit comes by a time.
func (l *line[C]) sweep(by time.Duration, leave func(waiting[C])) {
	if l.limit > by {
		return
	}
	l.limit = never
	for range l.Len() {
		if w := l.TakeFirst(); w.limit <= by {
			leave(w)
		} else {
			l.add(w)
		}
	}
}
