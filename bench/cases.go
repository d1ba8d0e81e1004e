package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/bench/internal/floor"
	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

const floorTime = 2 * time.Second

// A benchCase is a trial on a set-up, perhaps with faults.
type benchCase struct {
	trial
	proxied, atPeak, thenPeak bool
	uncached                  string                    // one of uncachedWords' suffixes, or empty
	schedule                  func(seconds int) []spell // nil without faults
}

// loadWords are the words of a case that are just flags of velocity load.
var loadWords = map[string]string{
	"go": "--via=go", "http": "--via=http", "grpc": "--via=grpc", "grpc-stream": "--via=grpc-stream",
	"batch": "--batch=100", "strict": "--strict", "4ms": "--timeout=4ms", "10ms": "--timeout=10ms",
	"ordinary": "--ordinary --blocking --lanes=2", "4-threads": "--ordinary --lanes=4", "7-threads": "--ordinary --lanes=7",
}

// scenarioWords add a scenario at this rate.
var scenarioWords = map[string]int{"hot-key": 50_000, "cold-reads": 20_000, "fresh-devices": 25_000, "wide-ip": 17_000, "stuffing": 600_000}

// A caseRunner measures what --cases names.
type caseRunner struct{ *subject }

// parseCase reads words joined by +, and an optional @RATE, as in http+1000+tls@80000.
func (s caseRunner) parseCase(name string) (c benchCase, err error) {
	words, rate, hasRate := strings.Cut(name, "@")
	c.trial = s.newTrial(words, s.peak)
	if hasRate {
		c.rate, err = strconv.Atoi(rate)
	}
	if err != nil || c.rate < 1 {
		return c, fmt.Errorf("the case %q must have a number of events a second after its @", name)
	}
	laps := false
	for word := range strings.SplitSeq(words, "+") {
		switch {
		case word == "lap":
			laps = true
		case word == "own-disks":
			c.setup.ownDisks = true
		case loadWords[word] != "":
			c.args = append(c.args, strings.Fields(loadWords[word])...)
		case scenarioWords[word] != 0:
			c.args = append(c.args, fmt.Sprintf("--scenario=%s=%d", word, s.machine.Scale(scenarioWords[word])[0]))
		case word == "reads":
			c.rate, c.args = c.rate*5/4, append(c.args, "--reads=0.2")
		case word == "tls":
			c.setup.tls = true
		case outcomeWords[word] != "":
			c.setup.outcomes, c.args = true, append(c.args, "--outcomes="+outcomeWords[word])
		case word == "quota":
			c.setup.quota = true
		case word == "proxy":
			c.proxied = true
		case word == "at-peak":
			c.atPeak = true
		case isNumber(word):
			c.args = append(c.args, "--callers="+word)
		case lengthOf(word) >= shortestRun:
			c.duration = lengthOf(word)
		case word == "burst" && !hasRate:
			c.rate = s.peak * burstRate / peakRate
			fallthrough
		case word == "burst":
			c.args = append(c.args, "--callers=4", "--lanes=4")
		case word == "then-peak":
			c.thenPeak = true
		case uncachedWords[word] != "":
			c.uncached = uncachedWords[word]
		case word == "alone":
			c.setup.alone = true
		case schedules[word] != nil:
			c.schedule = schedules[word]
		case state(word) == full, state(word) == deep, state(word).isAged():
			c.setup.state = state(word)
		default:
			return c, fmt.Errorf("the case %q has the unknown word %q; README.md lists them", name, word)
		}
	}
	if laps {
		c.setup.lapAfter = c.duration / 2
	}
	if (laps || c.setup.ownDisks) && c.setup.state != deep {
		return c, fmt.Errorf("the case %q can have lap and own-disks only with deep", name)
	}
	if c.schedule != nil && (c.setup.alone || c.thenPeak) {
		return c, fmt.Errorf("the case %q can't have faults with alone or then-peak", name)
	}
	if c.setup.outcomes && c.setup.state.isAged() {
		return c, fmt.Errorf("the case %q can't have outcomes on aged state", name)
	}
	return c, nil
}

func isNumber(word string) bool {
	_, err := strconv.ParseUint(word, 10, 32)
	return err == nil
}

// lengthOf reads a word such as 15s, and returns zero for any other.
func lengthOf(word string) time.Duration {
	length, _ := time.ParseDuration(word)
	return length
}

func (s caseRunner) parseCases() (cases []benchCase, err error) {
	for _, name := range s.Cases {
		c, err := s.parseCase(name)
		if err != nil {
			return nil, err
		}
		cases = append(cases, c)
	}
	return cases, nil
}

func (s caseRunner) cases(ctx context.Context) error {
	cases, err := s.parseCases()
	if err != nil {
		return err
	}
	for _, c := range cases {
		for range s.Repeats {
			if err := s.measureCase(ctx, c); err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
		}
	}
	return nil
}

func (s caseRunner) measureCase(ctx context.Context, c benchCase) error {
	if err := s.prepare(ctx, c.setup, c.events()); err != nil {
		return err
	}
	if c.proxied {
		proxy, err := s.cluster.Proxy(ctx)
		if err != nil {
			return err
		}
		c.args = append(c.args, "--through="+proxy)
	}
	lowest, err := floor.Measure(ctx, s.machine, floorNodeArgs, s.scratch, s.peak, floorTime)
	if err != nil {
		return err
	}
	var others errgroup.Group
	if c.atPeak && c.rate < s.peak {
		others.Go(func() error { return s.loadRestOfPeak(ctx, c.trial) })
	}
	if s.Profile && c.schedule == nil {
		others.Go(func() error { return s.profile(ctx, c.trial) })
	}
	runs, err := s.loadCase(ctx, c)
	err = errors.Join(err, others.Wait())
	if err != nil {
		return err
	}
	for _, run := range runs {
		run.Floor = lowest.P99
		s.summary = append(s.summary, run)
		err = errors.Join(err, s.record(run))
	}
	return err
}

// profile saves a CPU profile that ends shortly before a trial which is about to start.
func (s caseRunner) profile(ctx context.Context, t trial) error {
	select {
	case <-time.After(t.warmup + t.duration - velocity.ProfileTime - time.Second):
	case <-ctx.Done():
	}
	return s.cluster.Profile(ctx, filepath.Join(s.Out, t.name+".pprof"))
}

// loadRestOfPeak has one Go client send what a trial lacks of the peak, for a little longer. It is checked, and not timed.
func (s caseRunner) loadRestOfPeak(ctx context.Context, t trial) error {
	_, err := s.cluster.Report(ctx, "load", "--rate", strconv.Itoa(s.peak-t.rate), "--duration", (t.warmup + t.duration + time.Second).String())
	return err
}

func (s caseRunner) loadCase(ctx context.Context, c benchCase) ([]*results.Run, error) {
	if c.uncached != "" {
		return s.loadUncached(ctx, c)
	}
	if c.schedule != nil {
		run, err := saboteur(s).loadThroughFaults(ctx, c.trial, c.schedule(int(c.duration.Seconds())))
		return []*results.Run{run}, err
	}
	trials := []trial{c.trial}
	if c.thenPeak {
		after := s.newTrial("afterwards", s.peak)
		after.warmup = min(after.warmup, time.Second)
		trials = append(trials, after)
	}
	return s.loadAndSettle(ctx, trials)
}

// loadAndSettle runs trials with no rest between them, and also measures the work that they leave for later.
func (s caseRunner) loadAndSettle(ctx context.Context, trials []trial) (runs []*results.Run, _ error) {
	before, err := s.cluster.Work(ctx)
	if err != nil {
		return nil, err
	}
	var events float64
	for _, t := range trials {
		run, err := s.load(ctx, t)
		if err != nil {
			return nil, err
		}
		runs, events = append(runs, run), events+run.EventsPerSecond*(run.Seconds+t.warmup.Seconds())
	}
	if !s.Paid {
		return runs, nil
	}
	if err := s.cluster.Settle(ctx); err != nil {
		return nil, err
	}
	after, err := s.cluster.Work(ctx)
	for _, run := range runs {
		run.Cost.SettledCPU = float64((after - before).Microseconds()) / max(events, 1)
	}
	return runs, err
}

// loadUncached is loadCase with some files kept out of the page cache.
func (s caseRunner) loadUncached(ctx context.Context, c benchCase) (runs []*results.Run, err error) {
	suffix := c.uncached
	c.uncached = ""
	err = whileEvicting(ctx, s.cluster, suffix, 0, func() (err error) {
		runs, err = s.loadCase(ctx, c)
		return err
	})
	return runs, err
}

// age makes the aged clusters that the cases need.
func (s caseRunner) age(ctx context.Context) error {
	cases, err := s.parseCases()
	for _, c := range cases {
		if c.setup.state.isAged() && err == nil {
			err = ager(s).provideAged(ctx, c.setup)
		}
	}
	return err
}
