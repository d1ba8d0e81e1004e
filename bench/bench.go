package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/velocity/bench/internal/chart"
	"example.com/velocity/bench/internal/floor"
	"example.com/velocity/bench/internal/loopback"
	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/redis"
	"example.com/velocity/bench/internal/results"
)

// ladderRates are the steps of Velocity and of the floor.
var ladderRates = []int{50_000, 165_000, 330_000, 500_000, 750_000, 1_000_000}

// floorNodeArgs make this program one of the floor's nodes.
var floorNodeArgs = []string{"--floor-node"}

// A bench is one invocation.
type bench struct {
	*settings
	machine *machine.Machine
	results *results.File
	scratch string // removed at the end
	wrong   int64
	summary []*results.Run // the cases, which are printed again at the end
}

func run(ctx context.Context, s *settings) (err error) {
	b := &bench{settings: s}
	if slices.Contains(s.Pieces, "redis") {
		if _, err := exec.LookPath(s.Redis); err != nil {
			return fmt.Errorf("%w; install Redis, name it with --redis, or list the other pieces", err)
		}
	}
	if slices.Contains(s.Pieces, "network") || slices.ContainsFunc(s.Cases, cutsOff) {
		if err := loopback.Reserve(ctx); err != nil {
			return err
		}
	}
	if b.machine, err = machine.Reserve(ctx, s.ServerCores, s.GeneratorCores); err != nil {
		return err
	}
	if err := os.MkdirAll(s.Out, 0o755); err != nil {
		return err
	}
	if b.results, err = results.Open(filepath.Join(s.Out, "results.json")); err != nil {
		return err
	}
	for _, path := range s.Merge {
		if err := b.results.Merge(path); err != nil {
			return err
		}
	}
	if b.scratch, err = os.MkdirTemp(s.Dir, "bench-data-"); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	go func() { stop(machine.WatchDisk(ctx, s.Dir, s.KeepFreeGB*1e9)) }()
	defer stop(nil)
	fmt.Printf("Servers on cores %s, the generator on %s.\n\n%s\n", b.machine.Servers, b.machine.Generator, results.Heading())
	if err = b.runPieces(ctx); err == nil && b.wrong > 0 {
		err = fmt.Errorf("%d answers were wrong", b.wrong)
	}
	err = errors.Join(err, os.RemoveAll(b.scratch), b.draw())
	fmt.Print(results.Summary(b.summary))
	return err
}

func cutsOff(name string) bool {
	words, _, _ := strings.Cut(name, "@")
	return slices.Contains(strings.Split(words, "+"), "cut")
}

// runPieces does Velocity's pieces first, so that they can share a preloaded cluster that is gone before the peers run.
func (b *bench) runPieces(ctx context.Context) error {
	if err := b.measureVelocity(ctx); err != nil {
		return err
	}
	if slices.Contains(b.Pieces, "floor") {
		if err := b.measureFloor(ctx); err != nil {
			return err
		}
	}
	if slices.Contains(b.Pieces, "redis") {
		return b.measureRedis(ctx)
	}
	return nil
}

func (b *bench) measureFloor(ctx context.Context) error {
	return b.climb(ladderRates, func(rate int) (*results.Run, error) {
		return floor.Measure(ctx, b.machine, floorNodeArgs, b.scratch, rate, b.PeerTime)
	})
}

func (b *bench) measureRedis(ctx context.Context) error {
	for _, setup := range redis.Setups {
		if !slices.Contains(b.RedisSetups, setup.Name) {
			continue
		}
		err := b.climb(setup.Rates, func(rate int) (*results.Run, error) {
			return redis.Measure(ctx, redis.Options{Machine: b.machine, Program: b.Redis, Dir: b.scratch}, setup, rate, b.PeerTime)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// climb measures each rate in turn, and stops after one at which no run kept up.
func (b *bench) climb(defaultRates []int, measure func(rate int) (*results.Run, error)) error {
	rates := b.Rates
	if len(rates) == 0 {
		rates = b.machine.Scale(defaultRates...)
	}
	for _, rate := range rates {
		keptUp := false
		for range b.Repeats {
			run, err := measure(rate)
			if err != nil {
				return err
			}
			if err := b.record(run); err != nil {
				return err
			}
			keptUp = keptUp || run.EventsPerSecond > 0.9*run.Offered
		}
		if !keptUp {
			break
		}
	}
	return nil
}

func (b *bench) record(run *results.Run) error {
	run.Machine, run.Ended = b.machine, time.Now().UTC().Truncate(time.Second)
	b.wrong += run.Wrong
	fmt.Println(run)
	return b.results.Add(run)
}

// draw plots every ladder in the results, and the seconds of each case's latest run at each rate.
func (b *bench) draw() error {
	ladders := b.results.Ladders()
	timelines := map[string]*results.Run{}
	for _, run := range b.results.Runs {
		if run.HasTimeline() {
			timelines[fmt.Sprintf("%s-%s-%.0fk", run.Case, run.System, run.Offered/1000)] = run
		}
	}
	var failures []error
	for _, extension := range []string{".svg", ".png"} {
		if len(ladders) > 0 {
			failures = append(failures, chart.Ladder(ladders, filepath.Join(b.Out, "latency"+extension)))
		}
		for name, run := range timelines {
			failures = append(failures, chart.Timeline(run, filepath.Join(b.Out, name+extension)))
		}
	}
	fmt.Println("\nThe results are in", b.Out)
	return errors.Join(failures...)
}
