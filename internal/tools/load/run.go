// Package load offers synthetic traffic to a cluster at a fixed rate, times the answers and checks them.
//
// The load is an open loop: a request is due at a time drawn beforehand, and is timed from then, so a stall shows in
// the latency of every request that it held up.
package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/report"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	// A lane sends fewer for many callers, since each of their requests is a system call.
	ratePerLane, callersRatePerLane = 25_000, 10_000
	// trackedRate is about how many events a second the checker can follow without making the generator late.
	trackedRate      = 10_000
	hottestShare     = 0.005 // the counters that the hottest keys bring, as a share of keys tracked
	countersPerEvent = 12    // about how many new counters an event of the everyday mix makes
)

// Config describes a run. Shares are from 0 to 1.
type Config struct {
	Plan                      *traffic.Plan
	Seed                      uint64
	Warmup, Duration, Timeout time.Duration
	Retries, Backdated, Reads float64
	HotField                  traffic.Field
	Outcomes                  traffic.OutcomeForm
	// Ordinary has the generator run as any program does: with Go's default collector, and lanes that are only locked to their threads.
	Ordinary       bool
	Lanes          int // senders, as many as a Fleet has; zero for a number that suits the rate
	MaxInFlight    int
	CheckEvents    int    // a longer run is checked on a sample of keys that has about this many events
	PreloadedCards uint64 // the cards that Preload has given a history
	Populations    []traffic.Population
	Progress       io.Writer
}

// Rate returns the requests a second, with the outcomes that follow the plan's events.
func (c *Config) Rate() float64 {
	if c.Outcomes.Follows() {
		return c.Plan.Rate() * (1 + (1-c.Retries)*(1-c.Reads))
	}
	return c.Plan.Rate()
}

// preloadedTrackedShare caps the sample on a preloaded cluster, where most requests must reach keys with a history.
const preloadedTrackedShare = 1.0 / 8

type run struct {
	config    Config
	mix       traffic.Mix
	driver    driver.Driver
	checker   *check.Checker
	collector *report.Collector
	clock     clock
}

// clock tells monotonic time from the end of the warm-up.
type clock struct{ zero time.Time }

func (c clock) now() time.Duration { return time.Since(c.zero) }

func (c clock) unixMilli(at time.Duration) int64 {
	return (c.zero.UnixNano() + int64(at)) / int64(time.Millisecond)
}

// Run sends traffic through a driver. If ctx ends, it stops early and reports on what was sent.
func Run(ctx context.Context, d driver.Driver, schema *traffic.Schema, config Config) *report.Report {
	r := newRun(d, schema, config)
	lanes := make([]*lane, r.mix.Lanes)
	for i := range lanes {
		lanes[i] = newLane(r, i)
	}
	runtime.GC()
	if !config.Ordinary {
		thread.Reserve(len(lanes)) // a lane never gives up its slot in Go's scheduler
		defer thread.Reserve(-len(lanes))
		defer putOffCollections()()
	}
	n := time.Now()
	r.clock = clock{n.Add(n.Add(config.Warmup).Truncate(time.Second).Add(time.Second).Sub(n))}
	var pacers sync.WaitGroup
	for _, l := range lanes {
		pacers.Go(func() { l.pace(ctx) })
	}
	r.waitUntil(ctx, 0)
	ownBefore, childrenBefore := r.worked(lanes)
	sending := r.watch(ctx)
	own, children := r.worked(lanes)
	pacers.Wait()
	return r.collector.Finish(report.Run{
		Seed: config.Seed, Namespace: r.mix.Namespace, Offered: config.Rate(), Started: r.clock.zero,
		TrackedShare: r.mix.Tracked, SkippedFeatures: r.checker.Skipped,
	}, sending, own-ownBefore, children-childrenBefore)
}

// worked returns the CPU time of this process and of its children, less their idle polling.
func (r *run) worked(lanes []*lane) (own, children time.Duration) {
	own = driver.CPUTime()
	for _, l := range lanes {
		own -= time.Duration(l.polled.Load())
	}
	if fleet, is := r.driver.(*driver.Fleet); is {
		children = fleet.ChildrenWorked()
	}
	return own, children
}

func newRun(d driver.Driver, schema *traffic.Schema, config Config) *run {
	rate := config.Rate()
	events := rate * (config.Warmup + config.Duration).Seconds()
	tracked := min(1, float64(config.CheckEvents)/events, trackedRate/rate)
	if config.PreloadedCards > 0 {
		tracked = min(tracked, preloadedTrackedShare)
	}
	return &run{
		config: config,
		mix: traffic.Mix{
			Schema: schema, Plan: config.Plan, Seed: config.Seed,
			Namespace: 1 + rand.Uint64N(1<<traffic.NamespaceBits-1), // not from the seed: a seed can be run twice
			Lanes:     cmp.Or(config.Lanes, SuitableLanes(rate, 0, "")),
			HotField:  config.HotField, Outcomes: config.Outcomes, Tracked: tracked, Reads: config.Reads, Backdated: config.Backdated,
			PreloadedCards: config.PreloadedCards, Populations: config.Populations,
		},
		driver:    d,
		checker:   check.New(schema, int(events*min(tracked+hottestShare, 1)*countersPerEvent), config.PreloadedCards),
		collector: report.NewCollector(config.Timeout),
	}
}

// SuitableLanes returns how many lanes should send at a rate, for the driver's Callers and Via.
func SuitableLanes(rate float64, callers int, via string) int {
	cores := runtime.GOMAXPROCS(0)
	switch {
	case WantsChildren(callers, via):
		const threads = 1 + driver.ChildrenPerLane
		return max(min(int(math.Ceil(rate/ratePerLane)), cores/threads, callers/driver.ChildrenPerLane), 1)
	case callers == 0 || via == "go": // the clients' own goroutines read the replies
		return min(int(math.Ceil(rate/ratePerLane)), (cores+1)/2)
	}
	return max(min(int(math.Ceil(rate/callersRatePerLane)), cores*5/6, callers), 1)
}

// WantsChildren reports whether callers should run in child processes. Fewer Go clients may be busy ones, which need several threads.
func WantsChildren(callers int, via string) bool { return via == "go" && callers >= 16 }

// watch ends each second but the last, which takes the stragglers too. It returns how long the lanes sent for.
func (r *run) watch(ctx context.Context) time.Duration {
	for end := time.Second; end+time.Second <= r.config.Duration; end += time.Second {
		if !r.waitUntil(ctx, end) {
			return r.clock.now()
		}
		_, _ = fmt.Fprintln(r.config.Progress, r.collector.EndSecond()) // progress is a courtesy
	}
	if !r.waitUntil(ctx, r.config.Duration) {
		return r.clock.now()
	}
	return r.config.Duration
}

func (r *run) waitUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - r.clock.now()):
		return true
	case <-ctx.Done():
		return false
	}
}
