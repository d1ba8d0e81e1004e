package load

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/platform/timeline"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/cores"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/report"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	// A core that has been idle for long wakes late, so a lane takes only naps once a request is nearly due.
	shortNap     = 25 * time.Microsecond
	napWithin    = 500 * time.Microsecond
	longestSleep = 2 * time.Millisecond // so that an idle lane counts its answers, and notices an interrupt

	// mostInRow is how many requests a lane that is behind sends before it reads replies.
	mostInRow = 2

	// A retry copies one of these recent events, so some come while the first copy is still in flight.
	retryCandidates = 16
	restampedShare  = 0.3

	// Making a slot takes page faults, which would set a lane that is behind further back. So it starts with enough for a stall.
	readySlots = 256
	readyFor   = 50 * time.Millisecond
)

var (
	errTooLate = errors.New("not sent: the generator fell a whole timeout behind its schedule")
	errTooMany = errors.New("not sent: too many requests were in flight")
)

// A lane sends its share of the requests on schedule, whether or not the earlier ones were answered.
type lane struct {
	*run
	index      int
	poll       func() // nil unless the lane takes its own replies
	sleepless  bool
	cores      cores.Set    // of one that is
	polled     atomic.Int64 // nanoseconds in which it found nothing to do
	generator  *traffic.Generator
	recorder   *report.Recorder
	candidates [retryCandidates]*slot
	unmade     int // slots that may still be made
	inFlight   int
	sentInRow  int // since replies were last collected
	skipping   bool
	free       []*slot
	skipped    driver.Exchange // scratch

	// answered is a list of the slots that are done. It is all that replies change of a lane, so it has its own cache line.
	_        cpu.CacheLinePad
	answered atomic.Pointer[slot]
	_        cpu.CacheLinePad
}

// A slot carries one request. It is used again once that is done and no retry needs its event.
type slot struct {
	driver.Exchange
	lane    *lane
	send    func()
	sample  report.Sample
	attempt check.Attempt
	event   check.Event
	first   *slot // the slot of the event's first copy, which may be this one
	users   int
	next    *slot // in lane.answered
}

func newLane(r *run, index int) *lane {
	l := &lane{
		run:       r,
		index:     index,
		generator: traffic.NewGenerator(&r.mix, index),
		recorder:  r.collector.NewRecorder(),
		unmade:    max(r.config.MaxInFlight/r.mix.Lanes, 1) + retryCandidates,
	}
	if fleet, is := r.driver.(*driver.Fleet); is {
		l.poll, l.sleepless, l.cores = fleet.Poll(index), fleet.Polls, fleet.Cores(index)
	}
	stalled := int(r.config.Plan.Rate()*readyFor.Seconds()) / r.mix.Lanes
	for range min(readySlots+stalled, l.unmade) {
		l.free = append(l.free, l.newSlot())
	}
	return l
}

// pace sends until the run's end or an interrupt, and then waits for the replies.
func (l *lane) pace(ctx context.Context) {
	tie := thread.Tie{Name: "lane"}
	tie.Own(l.cores)
	defer tie.Loosen()
	var turn timeline.Turn
	for due := l.generator.Gap() - l.config.Warmup; due < l.config.Duration && ctx.Err() == nil; {
		now := l.clock.now()
		tie.Renew(now + l.config.Warmup)
		if due > now {
			l.idle(now, due-now)
			continue
		}
		if l.isTooLate(now - due) {
			l.skip(due, now, errTooLate)
		} else if s := l.take(); s != nil {
			turn.Begin()
			l.start(s, due, now)
			turn.End(timeline.SenderTurn)
		} else {
			l.skip(due, now, errTooMany)
		}
		due += l.generator.Gap()
		l.sentInRow++
		if l.poll != nil && l.sentInRow >= mostInRow {
			l.collect()
		}
	}
	for l.inFlight > 0 {
		l.idle(l.clock.now(), longestSleep)
	}
}

// isTooLate has a lane that is a whole timeout behind skip half of that. If it skipped only what is overdue, it would stay
// a timeout behind, and every answer would be late however well the cluster served.
func (l *lane) isTooLate(behind time.Duration) bool {
	l.skipping = behind > l.config.Timeout || l.skipping && behind > l.config.Timeout/2
	return l.skipping
}

// idle takes replies, or else sleeps for some of the time until the next request.
func (l *lane) idle(now, untilDue time.Duration) {
	switch {
	case l.collect():
	case l.sleepless:
		thread.Yield()
		l.polled.Add(int64(l.clock.now() - now))
	case l.poll != nil && l.inFlight > 0:
		sleep(shortNap)
	default:
		sleep(min(max(untilDue-napWithin, shortNap), longestSleep))
	}
}

// collect counts the answered requests and frees their slots, and reports whether there were any.
func (l *lane) collect() bool {
	l.sentInRow = 0
	if l.poll != nil {
		l.poll()
	}
	first := l.answered.Swap(nil)
	for s := first; s != nil; s = s.next {
		l.recorder.Record(&s.sample)
		if s.first != s {
			l.release(s.first)
		}
		l.release(s)
		l.inFlight--
	}
	return first != nil
}

// skip counts a request that can't be sent as a missed deadline.
func (l *lane) skip(due, now time.Duration, why error) {
	x := &l.skipped
	l.generator.Next(&x.Request, l.clock.unixMilli(due))
	x.Reply.Err = why
	sample := report.Sample{Due: due, Sent: now, Done: now, Class: x.Request.Class}
	l.recorder.Answered(&sample, &x.Reply)
	l.recorder.Record(&sample)
}

func (l *lane) start(s *slot, due, now time.Duration) {
	stamp := l.clock.unixMilli(due)
	s.users = 1
	s.first = l.pickRetry(stamp)
	if s.first != nil {
		s.first.users++
		s.Request = s.first.Request
		if l.generator.Random().Float64() < restampedShare {
			s.Request.Time = stamp
		}
	} else {
		s.first, s.event = s, check.Event{}
		l.generator.Next(&s.Request, stamp)
		l.offerForRetry(s)
	}
	s.sample = report.Sample{Due: due, Sent: now, Class: s.Request.Class, Retry: s.first != s}
	l.checker.Begin(&s.attempt, &s.Request, &s.first.event, l.clock.unixMilli(now))
	l.inFlight++
	s.send()
}

// pickRetry returns the event to send again, or nil for a new one.
func (l *lane) pickRetry(stamp int64) *slot {
	if l.generator.Random().Float64() >= l.config.Retries {
		return nil
	}
	if s := l.candidates[l.generator.Random().IntN(retryCandidates)]; s != nil && l.mix.Schema.MayRetry(s.Request.Time, stamp) {
		return s
	}
	return nil
}

// offerForRetry makes candidates about as often as they are picked, so that few events are retried many times.
func (l *lane) offerForRetry(s *slot) {
	place := &l.candidates[l.generator.Random().IntN(retryCandidates)]
	if s.Request.Class == traffic.Read || *place != nil && l.generator.Random().Float64() >= 2*l.config.Retries {
		return
	}
	if *place != nil {
		l.release(*place)
	}
	s.users++
	*place = s
}

func (l *lane) take() *slot {
	if len(l.free) == 0 {
		l.collect()
	}
	if last := len(l.free) - 1; last >= 0 {
		s := l.free[last]
		l.free = l.free[:last]
		if last > 0 {
			l.free[last-1].warm()
		}
		return s
	}
	if l.unmade > 0 {
		return l.newSlot()
	}
	return nil
}

func (l *lane) newSlot() *slot {
	l.unmade--
	s := &slot{lane: l}
	l.checker.Prepare(&s.attempt)
	s.Lane, s.Done = l.index, s.done
	s.send = l.driver.Bind(&s.Exchange)
	return s
}

// warm fetches the slot's cache lines side by side, which pass between its lane's core and that of its reply.
func (s *slot) warm() {
	var lines prefetch.List
	lines.WriteSpan(prefetch.Value(s))
	lines.Issue()
}

func (s *slot) done() {
	s.warm()
	l := s.lane
	s.sample.Done = l.clock.now()
	s.sample.Verdict = l.checker.End(&s.attempt, &s.Reply, l.clock.unixMilli(s.sample.Done))
	l.recorder.Answered(&s.sample, &s.Reply)
	for s.next = l.answered.Load(); !l.answered.CompareAndSwap(s.next, s); {
		s.next = l.answered.Load()
	}
}

func (l *lane) release(s *slot) {
	s.users--
	if s.users == 0 {
		l.free = append(l.free, s)
	}
}
