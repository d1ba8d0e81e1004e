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

	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

// diskPerEvent is a generous guess at the space that an event takes on all three nodes.
const diskPerEvent = 2500

// A subject is the Velocity under test. Its runs share a preloaded cluster for as long as the disk has room.
type subject struct {
	*bench
	program, version string
	cards, peak      int
	cluster          *velocity.Cluster
	stored           float64 // about how many events the cluster holds
}

func (b *bench) measureVelocity(ctx context.Context) (err error) {
	s := &subject{bench: b, program: b.Velocity, peak: cmp.Or(b.Peak, b.machine.Scale(165_000)[0])}
	s.cards = *cmp.Or(b.Cards, &b.machine.Scale(30_000_000)[0])
	pieces := map[string]func(context.Context) error{
		"ladder": s.ladder, "death": s.death, "network": s.network, "cases": s.cases, "overload": s.overload, "tail": s.tail, "import": s.imports,
		"hot-key": s.hotKey, "state": s.state, "priorities": s.priorities,
	}
	defer func() { err = errors.Join(err, s.removeCluster()) }()
	for _, name := range b.Pieces {
		if piece := pieces[name]; piece != nil {
			if err := piece(ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return s.audit(ctx)
}

// prepare provides a preloaded cluster with room for that many more events.
func (s *subject) prepare(ctx context.Context, events float64) error {
	free, err := machine.FreeDisk(s.scratch)
	if err != nil {
		return err
	}
	if s.cluster == nil || float64(free-s.KeepFreeGB*1e9) < events*diskPerEvent {
		if err := s.replaceCluster(ctx); err != nil {
			return err
		}
	}
	_, err = s.cluster.Report(ctx, "recompute") // so that a run doesn't pay for what came before it
	return err
}

func (s *subject) replaceCluster(ctx context.Context) (err error) {
	if err := errors.Join(s.audit(ctx), s.removeCluster(), s.build(ctx)); err != nil {
		return err
	}
	s.stored = float64(s.cards)
	s.cluster, err = velocity.Start(ctx, velocity.Options{
		Machine: s.machine, Program: s.program, Dir: s.scratch, Port: s.Port, DevArgs: s.DevArg,
	})
	if err != nil || s.cards == 0 {
		return err
	}
	return s.preload(ctx)
}

func (s *subject) preload(ctx context.Context) error {
	return s.report(ctx, "preload", "load", "--preload-cards", strconv.Itoa(s.cards), "--timeout", "10s")
}

// build makes the binary unless there is one, and notes its version.
func (s *subject) build(ctx context.Context) error {
	if s.program == "" {
		s.program = filepath.Join(s.scratch, "velocity")
		build := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", s.program, "./cmd/velocity")
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
		if out, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("building velocity (run this in the bench folder, or give --velocity): %w\n%s", err, out)
		}
	}
	version, err := exec.CommandContext(ctx, s.program, "--version").Output()
	s.version = strings.TrimSpace(string(version))
	return err
}

func (s *subject) audit(ctx context.Context) error {
	if s.cluster == nil || !s.Audit {
		return nil
	}
	return s.report(ctx, "audit", "audit")
}

func (s *subject) removeCluster() error {
	if s.cluster == nil {
		return nil
	}
	defer func() { s.cluster = nil }()
	return s.cluster.Stop()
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
	args := []string{
		"--rate", strconv.Itoa(t.rate), "--warmup", t.warmup.String(), "--duration", t.duration.String(),
		"--preloaded-cards", strconv.Itoa(s.cards),
	}
	if t.rate > idleRate {
		args = append(args, "--scenario", "attacks")
	}
	progress := io.Discard
	if s.Verbose {
		progress = os.Stderr
	}
	run, err := s.cluster.Load(ctx, velocity.Load{
		Args: slices.Concat(args, t.args, s.LoadArg), Progress: progress, Actions: t.actions, SampleLags: t.sampleLags,
	})
	if err != nil {
		return nil, err
	}
	s.stored += t.events()
	run.System, run.Version, run.Case = s.Label, s.version, t.name
	return run, nil
}

// measure prepares for a trial, runs it and records it.
func (s *subject) measure(ctx context.Context, t trial) error {
	if err := s.prepare(ctx, t.events()); err != nil {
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
