package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

const (
	// The peak runs alone for calmTime before an overload, and after it.
	calmTime = 8 * time.Second
	// recoveryTime is how long latency may take to be normal again once the load has fallen.
	recoveryTime = time.Second
)

// An overloader offers more than the cluster can take.
type overloader struct{ *subject }

// overload holds the peak rate on full memory, and has a second generator bring it to twice saturation for a while.
func (s overloader) overload(ctx context.Context) error {
	steady, err := s.prepareOverload(ctx, "overload", full)
	if err != nil {
		return err
	}
	if err := s.measurePrepared(ctx, steady); err != nil {
		return err
	}
	both := s.results.Runs[len(s.results.Runs)-2:]
	served, err := results.Served(both[1], both[0])
	fmt.Printf("thousands of ok answers in each second of the overload, where saturation is %d: %v\n", s.saturation()/1000, served)
	return err
}

// priorities is overload with a recompute always running, so that requests, the stream and the recompute all want the cores.
// The lags of each phase show which gave way.
func (s overloader) priorities(ctx context.Context) error {
	steady, err := s.prepareOverload(ctx, "priorities", young)
	if err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	failure := make(chan error)
	go func() {
		var err error
		for err == nil {
			_, err = s.cluster.Report(running, "recompute")
		}
		failure <- err
	}()
	err = s.measurePrepared(ctx, steady)
	stop()
	if failed := <-failure; !errors.Is(failed, context.Canceled) {
		return errors.Join(err, failed)
	}
	return err
}

// prepareOverload returns a trial at the peak rate, which runs and records the second generator too.
func (s overloader) prepareOverload(ctx context.Context, name string, on state) (trial, error) {
	steady, burst := s.newTrial(name, s.peak), s.newTrial(name+"-burst", 2*s.saturation()-s.peak, "--check-events=100000", "--callers=4", "--lanes=4")
	if burst.rate <= 0 {
		return steady, errors.New("it needs a saturation rate above half the peak: run the ladder first, or give --saturation")
	}
	burst.warmup, steady.duration = 0, burst.duration+2*calmTime
	steady.setup.state, steady.sampleLags = on, true
	steady.actions = []velocity.Action{{Second: int(calmTime.Seconds()), Do: func(mark func(string)) error {
		mark("overload")
		run, err := s.load(ctx, burst)
		if err != nil {
			return err
		}
		mark("load falls")
		time.Sleep(recoveryTime)
		mark("afterwards")
		return s.record(run)
	}}}
	return steady, s.prepare(ctx, steady.setup, steady.events()+burst.events()/2)
}

func (s overloader) saturation() int {
	saturation := s.Saturation
	for _, run := range s.results.Runs {
		if s.Saturation == 0 && run.System == s.Label && run.Case == results.Ladder {
			saturation = max(saturation, int(run.EventsPerSecond))
		}
	}
	return saturation
}
