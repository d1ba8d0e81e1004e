package client

import (
	"context"
	"errors"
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
// The reply comes by the context's deadline, or else within [DefaultTimeout], with whatever isn't ready flagged.
//
// With [ErrUnknown] or [ErrRefused] the reply is filled too, so its OK features can be used. A mistake in the event
// is an [*Error]. If ctx is canceled, the event may still be stored. A retry with the same ID and Time is safe.
func (c *Client) Record(ctx context.Context, e Event, options ...Option) (Reply, error) {
	return await(ctx, options, func(call *Call) error { return c.StartRecord(call, &e) })
}

// Counts reads features without recording anything. Deadlines work as in [Client.Record].
func (c *Client) Counts(ctx context.Context, q Query, options ...Option) (Reply, error) {
	return await(ctx, options, func(call *Call) error { return c.StartCounts(call, &q) })
}

type waiter struct {
	call Call
	done chan struct{}
}

var waiters = sync.Pool{New: func() any {
	w := &waiter{done: make(chan struct{}, 1)}
	w.call.Done = func(*Call) { w.done <- struct{}{} }
	return w
}}

func await(ctx context.Context, options []Option, start func(*Call) error) (Reply, error) {
	if err := ctx.Err(); err != nil {
		return Reply{}, err
	}
	w := waiters.Get().(*waiter)
	w.call.Timeout, w.call.Strict = timeoutOf(ctx), false
	for _, option := range options {
		option(&w.call)
	}
	if err := start(&w.call); err != nil {
		waiters.Put(w)
		return Reply{}, err
	}
	select {
	case <-w.done:
	case <-ctx.Done():
		if !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return Reply{}, ctx.Err() // the call is still in flight, so it can't be reused
		}
		<-w.done // its own timeout has passed too, and a flagged reply is worth more than an error
	}
	reply := w.call.Reply
	reply.Features, reply.Warnings = slices.Clone(reply.Features), slices.Clone(reply.Warnings)
	waiters.Put(w)
	if reply.Mistake != nil {
		return Reply{}, reply.Mistake
	}
	return reply, reply.Err()
}

func timeoutOf(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return max(time.Until(deadline), 1)
	}
	return DefaultTimeout
}
