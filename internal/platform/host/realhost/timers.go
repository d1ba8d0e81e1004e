package realhost

import (
	"container/heap"
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// timers is a heap of calls, with the first that is due on top.
type timers []*call

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].due < t[j].due }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(c any)        { *t = append(*t, c.(*call)) }

func (t *timers) Pop() any {
	last := len(*t) - 1
	c := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	return c
}

// take runs a call, or keeps it until it is due.
func (t *timers) take(c *call) {
	if c.due == 0 {
		c.run()
	} else {
		heap.Push(t, c)
	}
}

func (t timers) next() time.Duration {
	if len(t) == 0 {
		return never
	}
	return t[0].due
}

func (t *timers) runDue(now time.Duration) {
	for t.next() <= now {
		heap.Pop(t).(*call).run()
	}
}
