package admission

import (
	"math"
	"time"

	"example.com/velocity/internal/platform/fifo"
)

const never = time.Duration(math.MaxInt64)

// A line is calls that wait in the order of their coming.
type line[C any] struct {
	fifo.Queue[waiting[C]]
	limit time.Duration // no waiting call's is earlier
}

type waiting[C any] struct {
	call            C
	since, deadline time.Duration
	limit           time.Duration // when it must leave its line
}

func (l *line[C]) add(w waiting[C]) {
	l.Add(w)
	l.limit = min(l.limit, w.limit)
}

// since returns when the first call came.
func (l *line[C]) since() time.Duration {
	if l.Len() == 0 {
		return never
	}
	return l.At(0).since
}

// sweep hands over the calls whose limit comes by a time.
func (l *line[C]) sweep(by time.Duration, leave func(waiting[C])) {
	l.limit = never
	for range l.Len() {
		if w := l.TakeFirst(); w.limit <= by {
			leave(w)
		} else {
			l.add(w)
		}
	}
}
