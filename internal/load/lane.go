package load

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/load/check"
	"example.com/velocity/internal/load/driver"
	"example.com/velocity/internal/load/report"
	"example.com/velocity/internal/load/traffic"
)

const (
	shortestSleep = 60 * time.Microsecond // so that a busy lane sends in small bursts
	longestSleep  = 50 * time.Millisecond // so that an idle lane notices an interrupt

	// A retry copies one of these recent events, so some come while the first copy is still in flight.
	retryCandidates = 16
	restampedShare  = 0.3
	readySlots      = 1024
)

var (
	errTooLate = errors.New("not sent: the generator fell a whole timeout behind its schedule")
	errTooMany = errors.New("not sent: too many requests were in flight")
)

// A lane sends its share of the requests on schedule, whether or not the earlier ones were answered.
type lane struct {
	*run
	generator  *traffic.Generator
	recorder   *report.Recorder
	candidates [retryCandidates]*slot
	unmade     int // slots that may still be made
	inFlight   sync.WaitGroup

	mu   sync.Mutex
	free []*slot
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
	users   atomic.Int32
}

func newLane(r *run, index int) *lane {
	l := &lane{
		run:       r,
		generator: traffic.NewGenerator(&r.mix, index),
		recorder:  r.collector.NewRecorder(),
		unmade:    max(r.config.MaxInFlight/r.mix.Lanes, 1) + retryCandidates,
	}
	for range min(readySlots, l.unmade) {
		l.free = append(l.free, l.newSlot())
	}
	return l
}

// pace sends until the run's end or an interrupt, and then waits for the replies.
func (l *lane) pace(ctx context.Context) {
	for due := l.generator.Gap() - l.config.Warmup; due < l.config.Duration && ctx.Err() == nil; {
		now := l.clock.now()
		if due > now {
			sleep(min(max(due-now, shortestSleep), longestSleep))
			continue
		}
		if now-due > l.config.Timeout {
			l.skip(due, now, errTooLate)
		} else if s := l.take(); s != nil {
			l.start(s, due, now)
		} else {
			l.skip(due, now, errTooMany)
		}
		due += l.generator.Gap()
	}
	l.inFlight.Wait()
}

// skip counts a request that can't be sent as a missed deadline.
func (l *lane) skip(due, now time.Duration, why error) {
	var request traffic.Request
	l.generator.Next(&request, l.clock.unixMilli(due))
	l.recorder.Record(&report.Sample{Due: due, Sent: now, Done: now, Class: request.Class, Reply: &traffic.Reply{Err: why}})
}

func (l *lane) start(s *slot, due, now time.Duration) {
	stamp := l.clock.unixMilli(due)
	s.users.Store(1)
	s.first = l.pickRetry(stamp)
	if s.first != nil {
		s.first.users.Add(1)
		s.Request = s.first.Request
		if l.generator.Random().Float64() < restampedShare {
			s.Request.Time = stamp
		}
	} else {
		s.first, s.event = s, check.Event{}
		l.generator.Next(&s.Request, stamp)
		l.offerForRetry(s)
	}
	s.sample = report.Sample{Due: due, Sent: now, Class: s.Request.Class, Retry: s.first != s, Reply: &s.Reply}
	l.checker.Begin(&s.attempt, &s.Request, &s.first.event, l.clock.unixMilli(now))
	l.inFlight.Add(1)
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
		(*place).release()
	}
	s.users.Add(1)
	*place = s
}

func (l *lane) take() *slot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := len(l.free) - 1; last >= 0 {
		s := l.free[last]
		l.free = l.free[:last]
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
	s.Done = s.done
	s.send = l.driver.Bind(&s.Exchange)
	return s
}

func (s *slot) done() {
	l := s.lane
	s.sample.Done = l.clock.now()
	s.sample.Verdict = l.checker.End(&s.attempt, &s.Reply, l.clock.unixMilli(s.sample.Done))
	l.recorder.Record(&s.sample)
	if s.first != s {
		s.first.release()
	}
	s.release()
	l.inFlight.Done()
}

func (s *slot) release() {
	if s.users.Add(-1) == 0 {
		s.lane.mu.Lock()
		defer s.lane.mu.Unlock()
		s.lane.free = append(s.lane.free, s)
	}
}
