package client

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"
)

// An Option changes one request.
type Option func(*Call)

// Strict orders simultaneous attempts on a key, so that at most L of them see a count of L or less.
// It costs about one more round trip.
func Strict() Option { return func(call *Call) { call.Strict = true } }

// Record stores an event and returns the features that apply to it, which include the event exactly once.
// docs/counting.md has the exceptions, such as exclude_current.
// The reply comes by the context's deadline, or else within [DefaultTimeout], with whatever isn't ready flagged.
//
// With [ErrUnknown] or [ErrRefused] the reply is filled too, so its OK features can be used. A mistake in the event
// is an [*Error]. If ctx is canceled, the event may still be stored. A retry with the same ID and Time is safe.
func (c *Client) Record(ctx context.Context, e Event, options ...Option) (reply Reply, err error) {
	err = await(ctx, &reply, options, func(call *Call) error { return c.StartRecord(call, &e) })
	return reply, err
}

// Counts reads features without recording anything. Deadlines work as in [Client.Record].
func (c *Client) Counts(ctx context.Context, q Query, options ...Option) (reply Reply, err error) {
	err = await(ctx, &reply, options, func(call *Call) error { return c.StartCounts(call, &q) })
	return reply, err
}

// A waiter is a call whose goroutine waits for it. That goroutine makes the reply, straight into memory that its caller keeps.
// The goroutine that reads the answers only wakes it, and so has time for more calls.
type waiter struct {
	call  Call
	ended chan struct{}
}

var waiters = sync.Pool{New: func() any {
	w := &waiter{ended: make(chan struct{}, 1)}
	w.call.sent.Awaited, w.call.Done = true, func(*Call) { w.ended <- struct{}{} }
	return w
}}

// await fills in its caller's reply, since copies of that would take a kilobyte of a new goroutine's stack.
func await(ctx context.Context, reply *Reply, options []Option, start func(*Call) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	timeout := timeoutOf(ctx)
	if timeout <= 0 { // the deadline has passed, though a busy program's timer may not have told the context yet
		return context.DeadlineExceeded
	}
	w := waiters.Get().(*waiter)
	w.call.Timeout, w.call.Strict = timeout, false
	for _, option := range options {
		option(&w.call)
	}
	onDeepStack(func() {})
	if err := start(&w.call); err != nil {
		waiters.Put(w)
		return err
	}
	ended := false
	onDeepStack(func() { ended = w.wait(ctx) })
	if !ended {
		go w.abandon()
		return ctx.Err()
	}
	return w.handOver(reply)
}

// handOver gives the reply to the caller, and recycles the waiter.
func (w *waiter) handOver(reply *Reply) error {
	defer w.recycle()
	if mistake := w.call.Reply.Mistake; mistake != nil {
		return mistake
	}
	*reply = w.call.Reply
	reply.Warnings = slices.Clone(reply.Warnings)
	return reply.Err()
}

// wait reports false if the context is canceled first.
func (w *waiter) wait(ctx context.Context) bool {
	select {
	case <-w.ended:
	case <-ctx.Done():
		if !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return false
		}
		<-w.ended // its own timeout has passed too, and a flagged reply is worth more than an error
	}
	if w.call.Reply.Mistake == nil { // a recheck has counted its mistake
		w.call.complete()
	}
	return true
}

// startStack is about how much of its goroutine's stack the start of a call needs.
const startStack = 2048

// onDeepStack runs f below a frame of startStack bytes.
//
// Go gives a new goroutine as much stack as the others were using at the last collection, when most were waiting.
// If they waited on less than a start needs, each new one would have its stack copied to a larger one, and perhaps twice.
//
//go:noinline
func onDeepStack(f func()) {
	var room [startStack]byte
	f()
	runtime.KeepAlive(&room)
}

// abandon sees a call to its end, so that the observer and the totals learn of it.
func (w *waiter) abandon() {
	w.wait(context.Background())
	w.recycle()
}

func (w *waiter) recycle() {
	w.call.Reply = Reply{} // its features are the caller's now
	waiters.Put(w)
}

func timeoutOf(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return DefaultTimeout
}
