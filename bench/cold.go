package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

// viewSuffix ends the names of the runs; see docs/formats/runs.md.
const viewSuffix = ".run"

// uncachedWords are the words of a case that keep the files with a suffix out of the page cache.
var uncachedWords = map[string]string{"uncached": viewSuffix, "uncached-ids": ".ids"}

// A coldRunner measures nodes whose data is many times their memory bound.
type coldRunner struct{ *subject }

func (s coldRunner) cold(ctx context.Context) error {
	cards, devArgs := s.cards, s.DevArg
	defer func() { s.cards, s.DevArg = cards, devArgs }()
	s.DevArg = append(slices.Clone(devArgs), fmt.Sprintf("--memory=%dMiB", s.ColdMiB))
	if err := s.fill(ctx, "cold-tenth", s.ColdCards/10); err != nil {
		return err
	}
	if err := s.fill(ctx, "cold-whole", s.ColdCards); err != nil {
		return err
	}
	if err := s.measureState(ctx, "cold-cached", s.peak); err != nil {
		return err
	}
	for _, rate := range []int{s.peak / 16, s.peak} { // most events now wait for the disk, which the three nodes share
		if err := whileEvicting(ctx, s.cluster, viewSuffix, s.ColdCached, func() error { return s.measureState(ctx, "cold-evicted", rate) }); err != nil {
			return err
		}
	}
	return errors.Join(s.audit(ctx), s.removeCluster())
}

// fill preloads an empty cluster, and records the cost up to the end of a recompute. Then it times a restart.
func (s coldRunner) fill(ctx context.Context, name string, cards int) error {
	s.cards = 0
	if err := s.replaceCluster(ctx, setup{state: young}); err != nil {
		return err
	}
	s.cards = cards
	began := time.Now()
	if err := s.preload(ctx); err != nil {
		return err
	}
	if _, err := s.cluster.Report(ctx, "recompute"); err != nil {
		return err
	}
	usage, err := s.cluster.Usage()
	if err != nil {
		return err
	}
	run := &results.Run{System: s.Label, Version: s.version, Case: name, Cost: results.NewCost(machine.Usage{}, usage, int64(cards))}
	run.Seconds, run.OKShare = time.Since(began).Seconds(), 1
	run.Offered, run.EventsPerSecond = float64(cards)/run.Seconds, float64(cards)/run.Seconds
	if run.State, err = s.describeState(); err != nil {
		return err
	}
	if run.State.RestartSeconds, err = timeRestart(ctx, s.cluster); err != nil {
		return err
	}
	return s.record(run)
}

// timeRestart kills a node, and times it to readiness with none of its files in the page cache. Then it reads its views back.
func timeRestart(ctx context.Context, cluster *velocity.Cluster) (seconds float64, err error) {
	node := cluster.Nodes[1]
	if err := node.Signal(syscall.SIGKILL); err != nil {
		return 0, err
	}
	time.Sleep(time.Second) // for the system to close its port and files
	if err := machine.EvictFiles(node.DataDir, "", 0); err != nil {
		return 0, err
	}
	began := time.Now()
	if err := cluster.Revive(ctx, node); err != nil {
		return 0, err
	}
	return time.Since(began).Seconds(), machine.CacheFiles(node.DataDir, viewSuffix)
}

func (s coldRunner) measureState(ctx context.Context, name string, rate int) error {
	run, err := s.load(ctx, s.newTrial(name, rate))
	if err != nil {
		return err
	}
	if run.State, err = s.describeState(); err != nil {
		return err
	}
	return s.record(run)
}

// describeState describes the first node's files, and the most memory that any node has had.
func (s coldRunner) describeState() (*results.State, error) {
	state, shards := &results.State{Bound: s.ColdMiB << 20}, filepath.Join(s.cluster.Nodes[0].DataDir, "shards")
	for _, node := range s.cluster.Nodes {
		usage, err := machine.Measure(node.PID)
		if err != nil {
			return nil, err
		}
		state.PeakMemory = max(state.PeakMemory, usage.PeakMemory)
	}
	var allErr, viewsErr error
	state.All, allErr = machine.MeasureFiles(shards, "")
	state.Views, viewsErr = machine.MeasureFiles(shards, viewSuffix)
	return state, errors.Join(allErr, viewsErr)
}

// whileEvicting limits the page cache without privileges: it drops some files from it, but for a share of each, first and then twice a second.
func whileEvicting(ctx context.Context, cluster *velocity.Cluster, suffix string, keep float64, work func() error) error {
	evict := func() error { return machine.EvictFiles(filepath.Dir(cluster.Nodes[0].DataDir), suffix, keep) }
	if err := evict(); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var evicting errgroup.Group
	evicting.Go(func() (err error) {
		for ticks := time.Tick(time.Second / 2); err == nil; err = evict() {
			select {
			case <-ctx.Done():
				return nil
			case <-ticks:
			}
		}
		return err
	})
	err := work()
	stop()
	return errors.Join(err, evicting.Wait())
}
