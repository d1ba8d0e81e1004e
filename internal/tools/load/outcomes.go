package load

import "time"

const (
	// Most outcomes follow their event soon. A late one comes once that has left the nodes' RAM.
	soonAfter, lateAfter = time.Second, 35 * time.Second
	lateShare            = 0.03
)

// An outcomeQueue has the events whose outcomes are due a fixed time after them, in that order.
type outcomeQueue struct {
	delay       time.Duration
	first, last *origin
}

func (q *outcomeQueue) add(o *origin, sent time.Duration) {
	o.outcomeDue, o.next = sent+q.delay, nil
	if q.first == nil {
		q.first = o
	} else {
		q.last.next = o
	}
	q.last = o
}

func (q *outcomeQueue) take() *origin {
	o := q.first
	q.first = o.next
	return o
}

// outcomeQueues are a lane's soon and late ones.
type outcomeQueues [2]outcomeQueue

func newOutcomeQueues() outcomeQueues { return outcomeQueues{{delay: soonAfter}, {delay: lateAfter}} }

// add takes an event that was due at some time, and a random number below 1.
func (qs *outcomeQueues) add(o *origin, due time.Duration, draw float64) {
	if draw < lateShare {
		qs[1].add(o, due)
	} else {
		qs[0].add(o, due)
	}
}

// earliest returns the queue of the next outcome and its time, if that is before a limit. Otherwise it returns nil and the limit.
func (qs *outcomeQueues) earliest(limit time.Duration) (queue *outcomeQueue, due time.Duration) {
	due = limit
	for i := range qs {
		if o := qs[i].first; o != nil && o.outcomeDue < due {
			queue, due = &qs[i], o.outcomeDue
		}
	}
	return queue, due
}

// awaitedOutcomes returns about how many events wait for their outcomes at a rate.
func awaitedOutcomes(rate float64) int {
	return int(rate * ((1-lateShare)*soonAfter.Seconds() + lateShare*lateAfter.Seconds()))
}
