// Package openloop times the systems that Velocity is compared with in the way that `velocity load` times Velocity:
// Poisson arrivals, each timed from when it was due.
package openloop

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/results"
)

const (
	warmup = time.Second
	// patience is how long after the last send an answer may come. A later one counts as taking this long, and not ok.
	patience = 10 * time.Second
)

// A Schedule is the events of one run, numbered from 0.
type Schedule struct {
	Due []time.Duration // from the start

	rate     int
	start    time.Time
	late     []time.Duration
	waits    []atomic.Int64 // 0 until answered
	answered atomic.Int64
}

// New draws the arrivals of a warm-up and then of a measured duration.
func New(rate int, duration time.Duration) *Schedule {
	s := &Schedule{rate: rate}
	for due := time.Duration(0); due < warmup+duration; {
		due += time.Duration(rand.ExpFloat64() / float64(rate) * float64(time.Second))
		s.Due = append(s.Due, due)
	}
	s.late, s.waits = slices.Clone(s.Due), make([]atomic.Int64, len(s.Due))
	clear(s.waits) // takes the page faults now
	return s
}

// Answered ends an event. It is called once for each, from any goroutine.
func (s *Schedule) Answered(event int, at time.Time) {
	s.waits[event].Store(int64(max(at.Sub(s.start)-s.Due[event], 1)))
	s.answered.Add(1)
}

// Run calls send with the range of events that are due, sleeping for tick in between, and measures the servers.
func (s *Schedule) Run(ctx context.Context, servers []int, tick time.Duration, send func(from, to int)) (*results.Run, error) {
	first, _ := slices.BinarySearch(s.Due, warmup)
	s.start = time.Now()
	paced := make(chan struct{})
	go func() {
		defer close(paced)
		s.pace(ctx, tick, send)
	}()
	time.Sleep(warmup)
	before, err := machine.Measure(servers...)
	answeredBefore := s.answered.Load()
	<-paced
	if err != nil {
		return nil, err
	}
	after, err := machine.Measure(servers...)
	if err != nil {
		return nil, err
	}
	served, seconds := s.answered.Load()-answeredBefore, (time.Since(s.start) - warmup).Seconds()
	for end := time.Now().Add(patience); int(s.answered.Load()) < len(s.Due) && time.Now().Before(end) && ctx.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	run := &results.Run{Case: results.Ladder, Figures: s.figures(first), Cost: results.NewCost(before, after, served)}
	run.Seconds, run.EventsPerSecond = seconds, float64(served)/seconds
	return run, context.Cause(ctx)
}

// pace uses nanosleep, since Go's timers round short sleeps up to about a millisecond.
func (s *Schedule) pace(ctx context.Context, tick time.Duration, send func(from, to int)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // without it, sleeps end up to 50 µs later
	pause := unix.NsecToTimespec(tick.Nanoseconds())
	for from, to := 0, 0; from < len(s.Due) && ctx.Err() == nil; from = to {
		_ = unix.Nanosleep(&pause, nil) // waking early is harmless
		for now := time.Since(s.start); to < len(s.Due) && s.Due[to] <= now; to++ {
			s.late[to] = now - s.Due[to]
		}
		if to > from {
			send(from, to)
		}
	}
}

func (s *Schedule) figures(first int) results.Figures {
	waits, late := make([]time.Duration, len(s.Due)-first), s.late[first:]
	missed := 0
	for i := range waits {
		waits[i] = time.Duration(s.waits[first+i].Load())
		if waits[i] == 0 {
			waits[i] = patience
			missed++
		}
	}
	slices.Sort(waits)
	slices.Sort(late)
	f := results.Figures{
		Offered: float64(s.rate), OKShare: 1 - float64(missed)/float64(len(waits)),
		P50: quantile(waits, 0.5), P99: quantile(waits, 0.99), P999: quantile(waits, 0.999),
	}
	f.Lateness.P99 = quantile(late, 0.99)
	return f
}

func quantile(sorted []time.Duration, q float64) (ms float64) {
	return sorted[int(q*float64(len(sorted)-1))].Seconds() * 1000
}
