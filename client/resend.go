package client

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/platform/fifo"
)

const (
	// defaultResendMemory holds about 100,000 usual events.
	defaultResendMemory = 64 << 20
	// A round of resends takes at least resendEvery, and after a failed one the resender rests for about resendPause.
	resendEvery, resendPause = 10 * time.Millisecond, 250 * time.Millisecond
)

// Resends say what a client has done with events that weren't acknowledged. See [Options.ResendFor].
type Resends struct {
	Held, HeldBytes int64 // now

	Stored  int64 // by a resend
	Expired int64 // given up after ResendFor
	Refused int64 // given up because no resend could succeed, as when their stamp was found wrong
	NoRoom  int64 // never held, for lack of memory
}

// Resends returns zeros unless the client has a ResendFor.
func (c *Client) Resends() Resends {
	if c.resender == nil {
		return Resends{}
	}
	c.resender.mu.Lock()
	defer c.resender.mu.Unlock()
	return c.resender.counts
}

// A resender holds the events that weren't acknowledged, and sends them again in rounds, at a [pace] that gives way to live calls.
type resender struct {
	quiet  *Client // of the same connections, but it has no observer, totals or resender
	period time.Duration
	memory int64
	// How the live events have ended since the pace last changed.
	liveStored, liveFailed atomic.Int64
	arrived                chan struct{}

	mu       sync.Mutex
	held     fifo.Queue[*heldEvent]
	counts   Resends
	quickest time.Duration // of all resends that were stored
}

type heldEvent struct {
	intake.EventCopy
	// Of its first call:
	started moment
	timeout time.Duration
}

// startResending goes on until the context ends.
func (c *Client) startResending(ctx context.Context, period time.Duration, memory int64) {
	c.resender = &resender{
		quiet: &Client{connections: c.connections, clock: c.clock}, period: period, memory: cmp.Or(memory, defaultResendMemory),
		arrived: make(chan struct{}, 1), quickest: MaxTimeout,
	}
	go c.resender.run(ctx)
}

// note takes a live call's reply. If it holds the event, the outcome becomes Unknown.
func (r *resender) note(call *Call) {
	reply := &call.Reply
	if reply.Outcome == Stored {
		r.liveStored.Add(1)
	}
	if reply.Outcome != Unknown && reply.Outcome != Refused {
		return
	}
	r.liveFailed.Add(1)
	h := &heldEvent{started: call.started, timeout: cmp.Or(call.Timeout, DefaultTimeout)}
	if h.SetCompact(&call.kept.Event, call.sent.Map.Features); h.Time.IsZero() {
		intake.Stamp(&h.Event, call.eventTime)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case call.hopeless:
		r.counts.Refused++
	case r.counts.HeldBytes+h.Size() > r.memory:
		r.counts.NoRoom++
	default:
		r.held.Add(h)
		r.counts.Held, r.counts.HeldBytes, reply.Outcome = r.counts.Held+1, r.counts.HeldBytes+h.Size(), Unknown
		select {
		case r.arrived <- struct{}{}:
		default:
		}
	}
}

func (r *resender) run(ctx context.Context) {
	for {
		select {
		case <-r.arrived:
			r.drain(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// drain sends rounds until no event is held.
func (r *resender) drain(ctx context.Context) {
	pace, seen := newPace(), period{}
	r.liveStored.Store(0)
	r.liveFailed.Store(0)
	for credit := 1.0; ctx.Err() == nil; {
		began, pause := time.Now(), resendEvery
		round, empty := r.take(int(credit))
		if empty {
			return
		}
		failed := len(round) > 0 && !r.send(round, &seen)
		if failed {
			pause = resendPause/2 + rand.N(resendPause)
		}
		select {
		case <-time.After(pause - time.Since(began)):
		case <-ctx.Done():
		}
		took := time.Since(began)
		credit += pace.rate*min(took, resendPause).Seconds() - math.Floor(credit)
		if seen.length += took; seen.length >= paceEvery {
			seen.liveStored, seen.liveFailed = r.liveStored.Swap(0), r.liveFailed.Swap(0)
			pace.update(seen)
			seen = period{}
		}
		if failed {
			pace.restart()
			credit = 1
		}
	}
}

// take returns the oldest events that may still be sent, and gives up the others that it meets.
func (r *resender) take(most int) (round []*heldEvent, empty bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(round) < most && r.held.Len() > 0 {
		if h := r.held.TakeFirst(); time.Since(h.started.time) > r.period {
			r.release(h, &r.counts.Expired)
		} else {
			round = append(round, h)
		}
	}
	return round, r.counts.Held == 0
}

// release stops holding an event, and adds one to the count for its cause. The caller must hold r.mu.
func (r *resender) release(h *heldEvent, cause *int64) {
	r.counts.Held, r.counts.HeldBytes = r.counts.Held-1, r.counts.HeldBytes-h.Size()
	*cause++
}

// send waits for the replies, and puts back the events that are worth another try. It reports whether any wasn't.
func (r *resender) send(round []*heldEvent, seen *period) (progressed bool) {
	calls, took, began := make([]Call, len(round)), make([]time.Duration, len(round)), time.Now()
	var replied sync.WaitGroup
	replied.Add(len(round))
	r.quiet.Together(func() {
		for i, h := range round {
			calls[i].isResend, calls[i].stampedAt = true, h.started
			calls[i].Done = func(*Call) {
				took[i] = time.Since(began)
				replied.Done()
			}
			if err := r.quiet.StartRecord(&calls[i], &h.Event); err != nil {
				calls[i].Reply.Mistake = err
				replied.Done()
			}
		}
	})
	replied.Wait()

	r.mu.Lock()
	defer r.mu.Unlock()
	for i, h := range round {
		switch reply := &calls[i].Reply; {
		case reply.Outcome == Stored:
			r.release(h, &r.counts.Stored)
			r.quickest = min(r.quickest, took[i])
		case reply.Mistake != nil || calls[i].hopeless:
			r.release(h, &r.counts.Refused)
		default:
			r.held.Add(h)
			seen.late++
			continue
		}
		// Live calls are about to fail if a resend takes half of their time, unless no call is much quicker.
		if progressed = true; took[i] > max(h.timeout/2, 2*r.quickest) {
			seen.late++
		} else {
			seen.prompt++
		}
	}
	return progressed
}
