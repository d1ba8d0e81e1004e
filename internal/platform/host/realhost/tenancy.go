package realhost

import (
	"time"

	"example.com/velocity/internal/platform/thread"
)

// A loop is busy from when it makes busyRounds within busySpan, until it has had nothing to do for thread.LongestDoze.
const (
	busyRounds = 16
	busySpan   = 10 * time.Millisecond
)

// A tenancy ties the loop to a thread while it is busy. A quiet loop is an ordinary goroutine, since waking a tied one
// wakes two threads, and that would be much of an idle node's CPU time.
type tenancy struct {
	tie    thread.Tie
	since  time.Duration
	rounds int
}

func (t *tenancy) busy() bool { return t.tie.Holds() }

func (t *tenancy) noteRound(now time.Duration) {
	if now-t.since > busySpan {
		t.since, t.rounds = now, 0
	}
	if t.rounds++; t.rounds >= busyRounds || t.busy() {
		t.tie.Renew(now)
	}
}

func (t *tenancy) end() {
	if t.busy() {
		t.tie.Loosen()
		t.rounds = 0
	}
}
