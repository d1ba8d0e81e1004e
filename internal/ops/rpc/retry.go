package rpc

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"
)

// Forever is the patience of a command that waits through any outage.
const Forever time.Duration = math.MaxInt64

// A Retry says how a step is repeated while it fails.
type Retry struct {
	// Patience is how long the step may keep failing, from its first attempt or the last Progress. Zero allows one attempt.
	Patience time.Duration
	Pause    time.Duration // between attempts
	// Progress may be nil. Steps that run side by side share one.
	Progress *Progress
	// Varies says that each attempt asks for something else, such as another replica, or goes by a newer map.
	// A node's refusal of one attempt then says nothing of the next, unless it denies access.
	Varies bool
	// Retrying, unless it is nil, hears each error after which the step is tried again.
	Retrying func(error)
}

// Do runs a step until it succeeds, trying again can't help, the patience runs out or ctx ends. It returns the last attempt's error.
func (r Retry) Do(ctx context.Context, step func() error) error {
	for began := time.Now(); ; time.Sleep(r.Pause) {
		err := step()
		if err == nil || ctx.Err() != nil || r.StopsAt(err) {
			return err
		}
		if AnswerIn(err).Code != BusyCode && r.Progress.idleSince(began) >= r.Patience {
			return err
		}
		if r.Retrying != nil {
			r.Retrying(err)
		}
	}
}

// StopsAt reports whether an error ends the loop at once.
func (r Retry) StopsAt(err error) bool {
	if r.Varies && !errors.As(err, new(verdictError)) {
		return AnswerIn(err).DeniesAccess()
	}
	return ClassOf(err) != TryAgain
}

// A Progress is the last time that a command got some of its work done. It is safe for concurrent use.
type Progress struct{ at atomic.Pointer[time.Time] }

// Note renews the patience of every step that shares the Progress.
func (p *Progress) Note() { p.at.Store(new(time.Now())) }

// idleSince returns how long there has been no progress, counting from began at the earliest.
func (p *Progress) idleSince(began time.Time) time.Duration {
	if p == nil || p.at.Load() == nil {
		return time.Since(began)
	}
	return min(time.Since(began), time.Since(*p.at.Load()))
}
