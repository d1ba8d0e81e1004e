package load

import (
	"context"
	"errors"
	"runtime"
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

var errTooMany = errors.New("not sent: too many requests were in flight")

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
	candidates [retryCandidates]*origin
	outcomes   outcomeQueues
	unused     *origin // a list
	unmade     int     // slots that may still be made
	inFlight   int
	sentInRow  int // since replies were last collected
	skipper    driver.Skipper
	free       []*slot
	skipped    driver.Exchange // scratch

	// answered is a list of the slots that are done. It is all that replies change of a lane, so it has its own cache line.
	_        cpu.CacheLinePad
	answered atomic.Pointer[slot]
	_        cpu.CacheLinePad
}

// An origin is an event that has been sent. It is used again once its copies are done, and no retry or outcome is to come.
type origin struct {
	request    traffic.Request
	event      check.Event
	users      int
	outcomeDue time.Duration
	next       *origin // in an outcomeQueue, or among the unused
}

// A slot carries one request. It is used again once that is done.
type slot struct {
	driver.Exchange
	lane    *lane
	send    func()
	sample  report.Sample
	attempt check.Attempt
	origin  *origin
	next    *slot // in lane.answered
}

func newLane(r *run, index int) *lane {
	l := &lane{
		run:       r,
		index:     index,
		generator: traffic.NewGenerator(&r.mix, index),
		recorder:  r.collector.NewRecorder(),
		unmade:    max(r.config.MaxInFlight/r.mix.Lanes, 1),
		outcomes:  newOutcomeQueues(),
		skipper:   driver.Skipper{Timeout: r.config.Timeout},
	}
	if fleet, is := r.driver.(*driver.Fleet); is {
		l.poll, l.sleepless, l.cores = fleet.Poll(index), fleet.Polls, fleet.Cores(index)
	}
	stalled := int(r.config.Rate()*readyFor.Seconds()) / r.mix.Lanes
	for range min(readySlots+stalled, l.unmade) {
		l.free = append(l.free, l.newSlot())
	}
	origins := len(l.free) + retryCandidates
	if r.config.Outcomes.Follows() {
		origins += awaitedOutcomes(r.config.Plan.Rate()) / r.mix.Lanes
	}
	for range origins {
		l.unused = &origin{next: l.unused}
	}
	return l
}

// pace sends until the run's end or an interrupt, and then waits for the replies.
func (l *lane) pace(ctx context.Context) {
	tie := thread.Tie{Name: "lane"}
	tie.Own(l.cores)
	defer tie.Loosen()
	if l.config.Ordinary {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
	}
	for eventDue := l.generator.Gap() - l.config.Warmup; eventDue < l.config.Duration && ctx.Err() == nil; {
		now := l.clock.now()
		if !l.config.Ordinary {
			tie.Renew(now + l.config.Warmup)
		}
		outcomes, due := l.outcomes.earliest(eventDue)
		if due > now {
			l.idle(now, due-now)
			continue
		}
		if outcomes != nil {
			scored := outcomes.take()
			l.send(scored, due, now)
			l.release(scored)
		} else {
			l.send(nil, due, now)
			eventDue += l.generator.Gap()
		}
		l.sentInRow++
		if l.poll != nil && l.sentInRow >= mostInRow {
			l.collect()
		}
	}
	for l.inFlight > 0 {
		l.idle(l.clock.now(), longestSleep)
	}
}

// send starts the outcome of an event that was scored earlier, or with nil the next request of the plan.
func (l *lane) send(scored *origin, due, now time.Duration) {
	if l.skipper.Skips(now - due) {
		l.skip(due, now, traffic.ErrNotSent)
		return
	}
	s := l.take()
	if s == nil {
		l.skip(due, now, errTooMany)
		return
	}
	var turn timeline.Turn
	turn.Begin()
	s.sample, s.Due, s.Took = report.Sample{Due: due, Sent: now}, l.clock.zero.Add(due), 0
	if scored != nil {
		l.fillOutcome(s, scored)
	} else {
		l.fillPlanned(s)
	}
	s.origin.users++
	s.sample.Class, s.sample.Type = s.Request.Class, s.Request.Type
	l.checker.Begin(&s.attempt, &s.Request, &s.origin.event, l.clock.unixMilli(now))
	l.inFlight++
	s.send()
	turn.End(timeline.SenderTurn)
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
		l.release(s.origin)
		l.free = append(l.free, s)
		l.inFlight--
	}
	return first != nil
}

// skip counts a request that can't be sent.
func (l *lane) skip(due, now time.Duration, why error) {
	x := &l.skipped
	l.generator.Next(&x.Request, l.clock.unixMilli(due))
	x.Reply.Err = why
	sample := report.Sample{Due: due, Sent: now, Done: now, Class: x.Request.Class, Type: x.Request.Type}
	l.recorder.Answered(&sample, &x.Reply)
	l.recorder.Record(&sample)
}

// fillPlanned gives a slot a retry, or a new event or read.
func (l *lane) fillPlanned(s *slot) {
	stamp, random := l.clock.unixMilli(s.sample.Due), l.generator.Random()
	if s.origin = l.pickRetry(stamp); s.origin != nil {
		s.Request, s.sample.Retry = s.origin.request, true
		if random.Float64() < restampedShare && !s.Request.Revised { // a revision must keep its time
			s.Request.Time = stamp
		}
		return
	}
	s.origin = l.newOrigin()
	l.generator.Next(&s.Request, stamp)
	if s.origin.request = s.Request; s.Request.Class == traffic.Read {
		return
	}
	l.offerForRetry(s.origin)
	if l.config.Outcomes.Follows() {
		s.origin.users++
		l.outcomes.add(s.origin, s.sample.Due, random.Float64())
	}
}

// fillOutcome gives a slot an event's outcome. Under the same id, the event's retries have the outcome from then on.
func (l *lane) fillOutcome(s *slot, scored *origin) {
	s.origin = scored
	if l.config.Outcomes == traffic.OwnEvent {
		s.origin = l.newOrigin()
		s.origin.request = scored.request
	}
	if l.config.Outcomes != traffic.Revised || scored.event.Acknowledged() { // otherwise a retry takes the revision's place
		s.origin.request.BecomeOutcome(l.config.Outcomes)
	}
	s.Request = s.origin.request
	l.offerForRetry(s.origin)
}

// pickRetry returns the event to send again, or nil for a new one.
func (l *lane) pickRetry(stamp int64) *origin {
	if l.generator.Random().Float64() >= l.config.Retries {
		return nil
	}
	if o := l.candidates[l.generator.Random().IntN(retryCandidates)]; o != nil && l.mix.Schema.MayRetry(o.request.Time, stamp) {
		return o
	}
	return nil
}

// offerForRetry makes candidates about as often as they are picked, so that few events are retried many times.
func (l *lane) offerForRetry(o *origin) {
	place := &l.candidates[l.generator.Random().IntN(retryCandidates)]
	if *place != nil && l.generator.Random().Float64() >= 2*l.config.Retries {
		return
	}
	o.users++
	if *place != nil {
		l.release(*place)
	}
	*place = o
}

func (l *lane) newOrigin() *origin {
	o := l.unused
	if o == nil {
		return new(origin)
	}
	l.unused, o.event = o.next, check.Event{}
	return o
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
	if s.sample.Done = l.clock.now(); s.Took != 0 { // the rest was spent in the generator
		s.sample.Sent = s.sample.Done - s.Took
	}
	s.sample.Verdict = l.checker.End(&s.attempt, &s.Reply, l.clock.unixMilli(s.sample.Done))
	l.recorder.Answered(&s.sample, &s.Reply)
	for s.next = l.answered.Load(); !l.answered.CompareAndSwap(s.next, s); {
		s.next = l.answered.Load()
	}
}

func (l *lane) release(o *origin) {
	o.users--
	if o.users == 0 {
		o.next, l.unused = l.unused, o
	}
}
