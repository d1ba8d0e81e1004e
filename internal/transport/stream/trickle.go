package stream

import (
	"sync/atomic"
	"time"

	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/platform/host"
)

const (
	// One refusal in trickleEvery takes less than a tenth of a thread's time, with the call that follows it.
	trickleEvery = 500 * time.Microsecond
	// Turns that go unused are saved for trickleSaves, so the refusals that follow a stall leave at once.
	trickleSaves = time.Second
	// longestTrickle is the most that a refusal waits.
	longestTrickle = 500 * time.Millisecond
	// A call with a timeout of keptTimeout or more is never made late. Its refusal waits only if it has trickleMargin to spare.
	keptTimeout, trickleMargin = time.Second, 50 * time.Millisecond
)

// A Trickle limits the rate at which a thread refuses the calls that it was too slow to read.
//
// A refusal costs a third of an answer, and frees its connection for another call. A thread that refuses a large excess at once
// therefore has no time left to answer. See journal/trickled-refusals.md.
type Trickle struct {
	thread  host.Host
	waiting fifo.Queue[refusal]
	nextAt  time.Duration
	since   atomic.Int64 // when the first was added; zero if none waits
	onTimer func()
}

type refusal struct {
	send    func()
	addedAt time.Duration
}

// NewTrickle returns one for a thread.
func NewTrickle(thread host.Host) *Trickle {
	t := &Trickle{thread: thread, nextAt: thread.Now() - trickleSaves}
	t.onTimer = t.sendDue
	return t
}

// MayTrickle reports whether a call's refusal may wait, given how much of its timeout is left.
// A short timeout can't be kept: refusing so many calls that soon would leave the thread no time to answer any.
func MayTrickle(timeout, left time.Duration) bool {
	return timeout < keptTimeout || left >= longestTrickle+trickleMargin
}

// Add has send called in its turn, perhaps at once. Only the thread may call it.
func (t *Trickle) Add(send func()) {
	t.waiting.Add(refusal{send, t.thread.Now()})
	if t.waiting.Len() == 1 { // otherwise a timer is set
		t.sendDue()
	}
}

func (t *Trickle) sendDue() {
	for now := t.thread.Now(); t.waiting.Len() > 0; t.waiting.TakeFirst() {
		first := *t.waiting.At(0)
		if due := min(t.nextAt, first.addedAt+longestTrickle); now < due {
			t.since.Store(int64(first.addedAt))
			t.thread.After(due-now, t.onTimer)
			return
		}
		t.nextAt = min(max(t.nextAt, now-trickleSaves), now) + trickleEvery
		first.send()
	}
	t.since.Store(0)
}

// Outlasts reports that a refusal has been waiting for longer than a timeout. Any goroutine may call it.
func (t *Trickle) Outlasts(timeout time.Duration) bool {
	since := time.Duration(t.since.Load())
	return since != 0 && t.thread.Now()-since > timeout
}
