package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// ErrSilent ends a call whose node has given no sign of life.
var ErrSilent = errors.New("the node has stopped answering")

// A Watchdog ends a call once it has waited too long for a sign of life. The signs are the bytes of a stream,
// or answers to probes. Its clock runs only while it expects one, so a caller that is slow doesn't take the node for silent.
type Watchdog struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	limit  time.Duration
	timer  *time.Timer
}

// Watch returns the context for a call, and a watchdog that expects nothing yet. The caller must call End.
func Watch(ctx context.Context, limit time.Duration) (context.Context, *Watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(Forever, func() { cancel(fmt.Errorf("%w for %s", ErrSilent, limit)) })
	return ctx, &Watchdog{ctx, cancel, limit, timer}
}

// Expect gives the node until the limit for its next sign of life.
func (w *Watchdog) Expect() { w.timer.Reset(w.limit) }

// Probe asks the node for a sign of life after a first wait, and then at intervals, until the call ends.
// It is for a reply that comes all at once. A probe that fails counts as silence.
func (w *Watchdog) Probe(first, every time.Duration, probe func(context.Context) error) {
	for wait := first; ; wait = every {
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(wait):
		}
		w.Expect()
		if err := probe(w.ctx); err != nil {
			w.cancel(fmt.Errorf("%w: %s", ErrSilent, err.Error())) // the probe's class isn't the call's
		}
		w.timer.Stop()
	}
}

// End takes the call's result, and returns it, or an error that wraps ErrSilent if the watchdog ended the call.
func (w *Watchdog) End(err error) error {
	w.timer.Stop()
	w.cancel(nil)
	if cause := context.Cause(w.ctx); err != nil && errors.Is(cause, ErrSilent) {
		return cause
	}
	return err
}

// A watchedReader takes each read for a sign of life.
type watchedReader struct {
	io.Reader
	watchdog *Watchdog
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.watchdog.Expect()
	defer r.watchdog.timer.Stop()
	return r.Reader.Read(p)
}
