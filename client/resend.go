package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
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
	// idleResends may go in a round without live calls. That is 1,000 a second.
	idleResends = 10
)

// Resends say what a client has done with events that weren't acknowledged. See [Options.ResendFor].
type Resends struct {
	Held, HeldBytes int64 // now

	Stored  int64 // by a resend
	Expired int64 // given up after ResendFor
	Refused int64 // given up because no resend could succeed, or because their time may be wrong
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

// A resender holds the events that weren't acknowledged, and sends them again in rounds.
//
// It can't feed an overload. While the cluster fails, it sends about four events a second. After that its rounds double,
// up to half as many events as the live calls store, and to fewer as soon as some of those fail.
type resender struct {
	quiet  *Client // of the same connections, but it has no observer, totals or resender
	period time.Duration
	memory int64
	// How the live events have ended since the last round.
	liveStored, liveFailed atomic.Int64
	arrived                chan struct{}

	mu     sync.Mutex
	held   fifo.Queue[*heldEvent]
	counts Resends
}

type heldEvent struct {
	intake.EventCopy
	started time.Time // its first call
	stamped bool      // with this client's time
}

// startResending goes on until the context ends.
func (c *Client) startResending(ctx context.Context, period time.Duration, memory int64) {
	c.resender = &resender{
		quiet: &Client{connections: c.connections}, period: period, memory: cmp.Or(memory, defaultResendMemory),
		arrived: make(chan struct{}, 1),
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
	h := &heldEvent{started: call.started, stamped: call.stamped}
	h.Set(&call.kept.Event)
	h.Time = call.resendAs

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case h.Time.IsZero() || isRefusedForGood(reply):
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

// isRefusedForGood reports a refusal that lasts until an operator acts.
func isRefusedForGood(reply *Reply) bool {
	return reply.Mistake != nil || reply.Outcome == Refused && slices.ContainsFunc(reply.Features, func(f Feature) bool {
		return f.Reason == Standby || f.Reason == Unauthenticated || f.Reason == Erasing
	})
}

func (r *resender) run(ctx context.Context) {
	for size := int64(1); ctx.Err() == nil; {
		round, wait := r.take(size), time.After(resendEvery)
		if len(round) == 0 {
			select {
			case <-r.arrived:
			case <-ctx.Done():
			}
			size = r.nextSize(0)
			continue
		}
		if !r.send(round) {
			size, wait = 0, time.After(resendPause/2+rand.N(resendPause))
		}
		select {
		case <-wait:
		case <-ctx.Done():
		}
		size = r.nextSize(size)
	}
}

// nextSize returns how many events the next round may send, given how many the last one stored. Each live failure takes back
// what eight live successes allow.
func (r *resender) nextSize(stored int64) int64 {
	allowed := idleResends + (r.liveStored.Swap(0)-8*r.liveFailed.Swap(0))/2
	return max(min(2*stored, allowed), 1)
}

// take returns the oldest events that may still be sent, and gives up the others that it meets.
func (r *resender) take(most int64) (round []*heldEvent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for int64(len(round)) < most && r.held.Len() > 0 {
		switch h := r.held.TakeFirst(); {
		case time.Since(h.started) > r.period:
			r.release(h, &r.counts.Expired)
		case h.stamped && clockWasOff(r.quiet.connections(), h.started):
			r.release(h, &r.counts.Refused)
		default:
			round = append(round, h)
		}
	}
	return round
}

// release stops holding an event, and adds one to the count for its cause. The caller must hold r.mu.
func (r *resender) release(h *heldEvent, cause *int64) {
	r.counts.Held, r.counts.HeldBytes = r.counts.Held-1, r.counts.HeldBytes-h.Size()
	*cause++
}

// send waits for the replies, and puts back the events that are worth another try. It reports whether there were none.
func (r *resender) send(round []*heldEvent) (settled bool) {
	calls := make([]Call, len(round))
	var replied sync.WaitGroup
	replied.Add(len(round))
	r.quiet.Together(func() {
		for i, h := range round {
			calls[i].Done = func(*Call) { replied.Done() }
			if err := r.quiet.StartRecord(&calls[i], &h.Event); err != nil {
				calls[i].Reply.Mistake = err
				replied.Done()
			}
		}
	})
	replied.Wait()

	r.mu.Lock()
	defer r.mu.Unlock()
	settled = true
	for i, h := range round {
		switch reply := &calls[i].Reply; {
		case reply.Outcome == Stored:
			r.release(h, &r.counts.Stored)
		case isRefusedForGood(reply):
			r.release(h, &r.counts.Refused)
		default:
			r.held.Add(h)
			settled = false
		}
	}
	return settled
}
