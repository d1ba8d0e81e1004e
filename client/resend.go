package client

import (
	"cmp"
	"context"
	"math"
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
	// downAfter is how long every resend must fail before the cluster counts as down, and not just some of its shards.
	downAfter = 2 * time.Second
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
	stalls                 *stallWatch
	wantsVoucher           atomic.Bool // so that only one live call in each round takes the lock for that

	mu       sync.Mutex
	vouchers vouchers
	held     fifo.Queue[*heldEvent]
	counts   Resends
	quickest time.Duration // of all resends that were stored, or zero
}

type heldEvent struct {
	intake.EventCopy
	// Of its first call:
	started moment
	timeout time.Duration

	vouched bool // its stamp is known to be right, though nodes would now refuse it
}

// startResending goes on until the context ends.
func (c *Client) startResending(ctx context.Context, period time.Duration, memory int64) {
	c.resender = &resender{
		quiet: &Client{connections: c.connections, clock: c.clock}, period: period, memory: cmp.Or(memory, defaultResendMemory),
		arrived: make(chan struct{}, 1), stalls: watchStalls(ctx), vouchers: vouchers{},
	}
	go c.resender.run(ctx)
}

// note takes a live call's reply. If it holds the event, the outcome becomes Unknown.
func (r *resender) note(call *Call) {
	reply := &call.Reply
	if reply.Outcome == Stored {
		r.liveStored.Add(1)
		if r.wantsVoucher.Load() && call.hadStampJudged() && r.wantsVoucher.Swap(false) {
			r.mu.Lock()
			r.vouchers.note(r.quiet.clock.setting(call.started), call.started.time)
			r.mu.Unlock()
		}
	}
	if reply.Outcome != Unknown && reply.Outcome != Refused {
		return
	}
	h := &heldEvent{started: call.started, timeout: cmp.Or(call.Timeout, DefaultTimeout)}
	if h.SetCompact(&call.kept.Event, call.sent.Map.Features); h.Time.IsZero() {
		intake.Stamp(&h.Event, call.eventTime)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	// Load explains no failure of a call whose timeout is too short even for an idle cluster.
	if h.timeout >= 2*r.quickest && (reply.hasReason(Overloaded) || reply.hasReason(Timeout)) {
		r.liveFailed.Add(1)
	}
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

func (r *Reply) hasReason(reason Reason) bool {
	return slices.ContainsFunc(r.Features, func(f Feature) bool { return f.Reason == reason })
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
	pace, seen := newPace(r.period), period{}
	var progressedAt time.Time
	r.liveStored.Store(0)
	r.liveFailed.Store(0)
	for credit := 1.0; ctx.Err() == nil; {
		began, pause := time.Now(), resendEvery
		round, held := r.take(int(credit))
		if held == 0 {
			return
		}
		failed := len(round) > 0 && !r.send(round, &pace, &seen)
		if failed {
			pause = resendPause/2 + rand.N(resendPause)
		} else if len(round) > 0 {
			progressedAt = time.Now()
		}
		select {
		case <-time.After(pause - time.Since(began)):
		case <-ctx.Done():
		}
		took := time.Since(began)
		credit += pace.allows(took) - math.Floor(credit)
		if seen.length += took; seen.length >= paceEvery {
			seen.held, seen.liveStored, seen.liveFailed = held, r.liveStored.Swap(0), r.liveFailed.Swap(0)
			pace.update(seen)
			seen = period{}
		}
		if failed && time.Since(progressedAt) > downAfter {
			pace.restart()
			credit = 1
		}
	}
}

// take returns the oldest events that may still be sent, and gives up the others that it meets.
func (r *resender) take(most int) (round []*heldEvent, held int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(round) < most && r.held.Len() > 0 {
		if h := r.held.TakeFirst(); time.Since(h.started.time) > r.period {
			r.release(h, &r.counts.Expired)
		} else {
			round = append(round, h)
		}
	}
	if r.counts.Held == 0 {
		clear(r.vouchers)
	}
	r.wantsVoucher.Store(r.counts.Held > 0)
	return round, r.counts.Held
}

// release stops holding an event, and adds one to the count for its cause. The caller must hold r.mu.
func (r *resender) release(h *heldEvent, cause *int64) {
	r.counts.Held, r.counts.HeldBytes = r.counts.Held-1, r.counts.HeldBytes-h.Size()
	*cause++
}

// send waits for the replies, and puts back the events that are worth another try. It reports whether any wasn't.
func (r *resender) send(round []*heldEvent, pace *pace, seen *period) (progressed bool) {
	calls, took, began := make([]Call, len(round)), make([]time.Duration, len(round)), time.Now()
	var replied sync.WaitGroup
	replied.Add(len(round))
	r.quiet.Together(func() {
		for i, h := range round {
			calls[i].isResend, calls[i].stampedAt, calls[i].vouched = true, h.started, h.vouched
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
		switch reply, setting := &calls[i].Reply, r.quiet.clock.setting(h.started); {
		case reply.Outcome == Stored:
			if calls[i].hadStampJudged() {
				r.vouchers.note(setting, began)
			}
			r.release(h, &r.counts.Stored)
			progressed, r.quickest = true, min(cmp.Or(r.quickest, took[i]), took[i])
			pace.noteEnded(seen, took[i], h.timeout)
		case calls[i].hopeless && !h.vouched && r.vouchers.cover(setting, h.started.time):
			progressed, h.vouched = true, true
			r.held.Add(h)
			pace.noteEnded(seen, took[i], h.timeout)
		case reply.Mistake != nil || calls[i].hopeless:
			r.release(h, &r.counts.Refused)
			progressed = true
			pace.noteEnded(seen, took[i], h.timeout)
		case reply.hasReason(Overloaded):
			r.held.Add(h)
			seen.shed++
		default:
			r.held.Add(h)
			seen.failed++
		}
	}
	return progressed
}
