package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"example.com/velocity/internal/node"
)

const (
	// lookEvery is shorter than the time for which a replica steps aside.
	lookEvery = 250 * time.Millisecond
	// troubleGap is the least time between two lines about one kind of trouble.
	troubleGap = 5 * time.Second
	// usualStart is for how long it is no trouble that a node hasn't been ready yet.
	usualStart = time.Minute
)

// A troubleLog writes a line when one kind of trouble begins, changes its cause or ends.
// What happens within troubleGap of a line is summed up in the next.
type troubleLog struct {
	log          *slog.Logger
	begins, ends string

	cause     string // empty while all is well
	lastCause string
	changes   int // since the last line
	loggedAt  time.Time
}

func (t *troubleLog) note(cause string, now time.Time) {
	if cause != t.cause {
		t.cause, t.lastCause, t.changes = cause, cmp.Or(cause, t.cause), t.changes+1
	}
	if t.changes == 0 || now.Sub(t.loggedAt) < troubleGap {
		return
	}
	if cause != "" {
		t.log.Warn(t.begins, "cause", cause, "changes", t.changes)
	} else {
		t.log.Info(t.ends, "last_cause", t.lastCause, "changes", t.changes)
	}
	t.changes, t.loggedAt = 0, now
}

// logTroubles says when the node fails its probe, is throttled, sheds calls or stalls, so that an operator can tell afterwards what happened.
func (s *server) logTroubles(ctx context.Context) (wait func()) {
	unready := troubleLog{log: s.Log, begins: "not ready", ends: "ready"}
	throttled := troubleLog{log: s.Log, begins: "throttled", ends: "not throttled for a minute"}
	shedding, sheds := troubleLog{log: s.Log, begins: "shedding", ends: "no longer shedding"}, new(shedWatch)
	startedAt, lookedAt := time.Now(), time.Now()
	return repeat(ctx, lookEvery, func() {
		if gap := time.Since(lookedAt); gap > time.Second {
			s.quiet.warn("the process didn't run, as if it was paused or starved", "for", gap.Round(time.Millisecond))
		}
		if cause := s.whyNotReady(); s.wasReady.Load() || time.Since(startedAt) > usualStart {
			unready.note(cause, time.Now())
		}
		throttled.note(s.whyThrottled(), time.Now())
		shedding.note(sheds.why(s.pool.Load().Refusals(), s.operator.Declined(), time.Now()), time.Now())
		lookedAt = time.Now()
	})
}

// whyNotReady returns "" for a node that is ready.
func (s *server) whyNotReady() string {
	if s.ready() {
		return ""
	}
	status, responded := s.operator.PromptStatus()
	if !responded {
		return "its loop is held up, as by a disk that hangs"
	}
	return s.withOwnTroubles(status).WhyNotReady()
}

func (s *server) whyThrottled() string {
	if short := s.cpu.Shortage(); short.Throttles > 0 {
		return fmt.Sprintf("it has used up its CPU quota of %g cores", short.Quota)
	}
	return ""
}

// withOwnTroubles adds what no replica would report: a shortage of CPU time, and why the server isn't ready.
func (s *server) withOwnTroubles(status node.Status) node.Status {
	status.CPU = s.cpu.Shortage()
	switch {
	case s.awaitsRevocations.Load():
		status.Ready, status.Problem = false, cmp.Or(status.Problem, "it takes no token until the control shard's nodes have told it which are revoked")
	case s.clockWrong.Load():
		status.Ready, status.Problem = false, cmp.Or(status.Problem, "its clock is a second or more off, so it refuses calls")
	case !s.isWarm():
		status.Ready, status.Problem = false, cmp.Or(status.Problem, "it has just started, and is preparing its memory")
	}
	return status
}
