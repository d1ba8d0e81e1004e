package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

const (
	// idleRate is the rate up to which a trial has no attacks, which would outweigh it.
	idleRate  = 100
	peakRate  = 165_000
	burstRate = 500_000
)

// A subject is the Velocity under test. Its runs share a preloaded cluster for as long as the disk has room.
type subject struct {
	*bench
	program, version       string
	cards, deepCards, peak int
	cluster                *velocity.Cluster
	setup                  setup             // of the cluster
	stored                 float64           // about how many events the cluster holds
	base                   string            // the folder of its deep state, or empty
	reports                []json.RawMessage // of its runs
}

func (b *bench) measureVelocity(ctx context.Context) (err error) {
	s := &subject{bench: b, program: b.Velocity, peak: cmp.Or(b.Peak, b.machine.Scale(peakRate)[0])}
	s.cards = *cmp.Or(b.Cards, &b.machine.Scale(30_000_000)[0])
	s.deepCards = cmp.Or(b.DeepCards, b.machine.Scale(60_000_000)[0])
	defer func() { err = errors.Join(err, s.removeCluster()) }()
	for _, name := range b.Pieces {
		if piece := s.pieces()[name]; piece != nil {
			if err := piece(ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return s.audit(ctx)
}

// build makes the binary unless there is one, and notes its version.
func (s *subject) build(ctx context.Context) error {
	if s.program == "" {
		s.program = filepath.Join(s.scratch, "velocity")
		if err := s.compile(ctx, s.scratch, velocityPackage); err != nil {
			return err
		}
	}
	version, err := exec.CommandContext(ctx, s.program, "--version").Output()
	s.version = strings.TrimSpace(string(version))
	return err
}

const velocityPackage = "./cmd/velocity"

// compile builds programs of this repository into a folder.
func (s *subject) compile(ctx context.Context, folder string, flagsAndPackages ...string) error {
	build := s.machine.Servers.Command(ctx, "go", append([]string{"build", "-C", "..", "-o", folder + "/"}, flagsAndPackages...)...)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s (run this in the bench folder): %w\n%s", flagsAndPackages, err, out)
	}
	return nil
}

func (s *subject) audit(ctx context.Context) error {
	if s.cluster == nil || !s.Audit {
		return nil
	}
	if s.setup.state == deep {
		return deepener{s}.audit(ctx, s.reports)
	}
	return s.report(ctx, "audit", "audit")
}

func (s *subject) removeCluster() error {
	if s.cluster == nil {
		return nil
	}
	defer func() { s.cluster, s.base = nil, "" }()
	return errors.Join(s.cluster.Stop(), os.RemoveAll(s.base))
}

// report records a command that isn't timed request by request.
func (s *subject) report(ctx context.Context, name string, args ...string) error {
	report, failure := s.cluster.Report(ctx, args...)
	run := &results.Run{System: s.Label, Version: s.version, Case: name, Command: args, Report: report}
	if err := json.Unmarshal(report, &run.Figures); err != nil {
		return cmp.Or(failure, err)
	}
	return errors.Join(failure, s.record(run))
}

// A trial is one run of the everyday mix with attacks.
type trial struct {
	name             string
	setup            setup
	rate             int
	warmup, duration time.Duration
	args             []string
	actions          []velocity.Action
	sampleLags       bool
}

func (s *subject) newTrial(name string, rate int, args ...string) trial {
	return trial{name: name, rate: rate, warmup: s.Warmup, duration: s.Duration, args: args}
}

func (t trial) events() float64 { return float64(t.rate) * (t.warmup + t.duration).Seconds() }

// load runs a trial on the prepared cluster.
func (s *subject) load(ctx context.Context, t trial) (*results.Run, error) {
	args, cards := []string{"--rate", strconv.Itoa(t.rate), "--warmup", t.warmup.String(), "--duration", t.duration.String()}, s.cards
	if s.setup.state.isAged() {
		args, cards = append(args, "--aged"), s.AgedCards
	}
	if s.setup.state == deep {
		args, cards = append(args, "--deep"), s.deepCards
	}
	args = append(args, "--preloaded-cards", strconv.Itoa(cards))
	if t.rate > idleRate {
		args = append(args, "--scenario", "attacks")
	}
	progress := io.Discard
	if s.Verbose {
		progress = os.Stderr
	}
	var run *results.Run
	err := ager{s}.whileCheckingHistory(ctx, func() (err error) {
		run, err = s.cluster.Load(ctx, velocity.Load{
			Args: slices.Concat(args, t.args, s.LoadArg), Progress: progress, Actions: t.actions, SampleLags: t.sampleLags,
			ByMinute: t.duration > time.Minute,
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	s.stored, s.reports = s.stored+t.events(), append(s.reports, run.Report)
	run.System, run.Version, run.Case = s.Label, s.version, t.name
	return run, nil
}

// measure prepares for a trial, runs it and records it.
func (s *subject) measure(ctx context.Context, t trial) error {
	if err := s.prepare(ctx, t.setup, t.events()); err != nil {
		return err
	}
	return s.measurePrepared(ctx, t)
}

func (s *subject) measurePrepared(ctx context.Context, t trial) error {
	run, err := s.load(ctx, t)
	if err != nil {
		return err
	}
	return s.record(run)
}
