// Package hedge says when an answer is late, and how many late requests may be sent a second time. A relay hedges round a gateway
// with it, and a coordinator round a door. See journal/hedging.md.
package hedge

import (
	"math/bits"
	"time"
)

const (
	// FirstPatience is for a caller that has had no answer yet.
	FirstPatience = 5 * time.Millisecond
	// LeastPatience is the least time for an answer. Any sooner, a hedge would seldom win.
	LeastPatience = 2 * time.Millisecond

	tailMemory  = 64
	stallMemory = time.Minute
)

// A Tail tells how long an answer may take before it is late.
type Tail struct {
	mean, deviation time.Duration
	samples         time.Duration // up to tailMemory
	stallsUntil     time.Duration // stallMemory after the last late answer
}

// Usual is how long a prompt answer may take.
func (t *Tail) Usual() time.Duration {
	if t.samples == 0 {
		return FirstPatience
	}
	return max(2*t.mean+4*t.deviation, LeastPatience)
}

// Slow is the time that all but one or two answers in a hundred take, when nothing is amiss.
func (t *Tail) Slow() time.Duration { return t.mean + 4*t.deviation }

// Hurried returns when a request with so much time left is hedged at the latest.
func (t *Tail) Hurried(left time.Duration) time.Duration { return max(left/2, t.Slow()) }

// TooLate reports that the answer to a hedge would most likely miss its call's deadline.
func (t *Tail) TooLate(left, timeout time.Duration) bool { return left <= min(t.mean, timeout/2) }

// Stalled reports that an answer has been late in the last minute.
func (t *Tail) Stalled(now time.Duration) bool { return now < t.stallsUntil }

// Note takes an answer's time. A late one counts as just late, so that one pause doesn't make the caller slow to notice the next.
func (t *Tail) Note(took, now time.Duration) {
	if took > t.Usual() {
		t.stallsUntil = now + stallMemory
	}
	off := min(took, t.Usual()) - t.mean
	t.samples = min(t.samples+1, tailMemory)
	t.mean += off / t.samples
	if t.samples > 1 {
		t.deviation += (off.Abs() - t.deviation) / t.samples
	}
}

// A Budget limits the hedges that may gain nothing. Each adds to a debt, which prompt answers pay off.
type Budget struct {
	debt int // in answers
}

const (
	// AnswersPerHedge prompt answers pay for one hedge.
	AnswersPerHedge = 10
	// FreeHedges is the most that a caller with few requests may owe.
	FreeHedges = 4
)

// Limit returns how many hedges a caller may owe: one for every ten requests in flight, and a few that grow with the late one's wait.
// So a short stall of the whole cluster costs one hedge from each caller, and a request that waits on still gets its own.
func (t *Tail) Limit(waited time.Duration, inFlight int) int {
	doublings := bits.Len(uint(waited / (2 * t.Usual())))
	return min(1+doublings, FreeHedges) + inFlight/AnswersPerHedge
}

// Spend reports whether a hedge may go, which it may while less than the limit is owed.
func (b *Budget) Spend(limit int) bool {
	if b.debt >= limit*AnswersPerHedge {
		return false
	}
	b.debt += AnswersPerHedge
	return true
}

// Earn pays off a little of the debt, for a prompt answer.
func (b *Budget) Earn() { b.debt = max(b.debt-1, 0) }

// Refund takes one hedge off the debt. That is for a hedge that has outrun a node, or that added no load since its own node
// was silent.
func (b *Budget) Refund() { b.debt = max(b.debt-AnswersPerHedge, 0) }
