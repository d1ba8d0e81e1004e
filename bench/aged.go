package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"example.com/velocity/bench/internal/leapclock"
	"example.com/velocity/bench/internal/velocity"
)

const (
	agedFor = 70 * day
	// agedTombstones are those of some years of requests to be forgotten.
	agedTombstones = 40_000
	// lastErasedCard is one that no load draws.
	lastErasedCard = 1 << 30
	agingPackage   = "./internal/testing/aging"
	// agingRecomputeEvery makes a run of every few hours of the history, so that merges have hundreds to work on.
	agingRecomputeEvery = "--recompute-every=1s"
)

// An agedFolder keeps an aged cluster from one invocation to the next.
type agedFolder string

func (f agedFolder) cluster() string { return filepath.Join(string(f), "cluster") }
func (f agedFolder) record() string  { return filepath.Join(string(f), "record") }

// recipe is written last, and says what the cluster was made with.
func (f agedFolder) recipe() string { return filepath.Join(string(f), "recipe") }

// An ager makes aged clusters, and checks them against their histories.
type ager struct{ *subject }

func (s ager) agedFolder(of setup) agedFolder {
	name := string(of.state)
	if of.alone {
		name += "-alone"
	}
	return agedFolder(filepath.Join(s.AgedDir, name))
}

// provideAged makes an aged cluster, unless its folder has one that was made with the same settings.
func (s ager) provideAged(ctx context.Context, wanted setup) error {
	folder, events := s.agedFolder(wanted), s.AgedEvents
	if wanted.state == agedTenth {
		events /= 10
	}
	history := []string{"--month-events", strconv.Itoa(events), "--cards", strconv.Itoa(s.AgedCards)}
	recipe := fmt.Sprintln(history, agedTombstones, s.AgedLap, s.Features, s.DevArg)
	if made, _ := os.ReadFile(folder.recipe()); string(made) == recipe { // without the file, it is made anew
		return nil
	}
	for _, stale := range []string{folder.recipe(), folder.record(), folder.cluster()} {
		if err := os.RemoveAll(stale); err != nil {
			return err
		}
	}
	if err := s.playHistory(ctx, wanted, history); err != nil {
		return fmt.Errorf("aging a cluster: %w", err)
	}
	return os.WriteFile(folder.recipe(), []byte(recipe), 0o644)
}

// playHistory runs this repository's nodes under a leaping clock, which ends at the true time.
func (s ager) playHistory(ctx context.Context, wanted setup, history []string) (err error) {
	folder := s.agedFolder(wanted)
	clock, err := leapclock.New(ctx, s.scratch, agedFor)
	if err != nil {
		return err
	}
	programs := filepath.Join(s.scratch, "leaping")
	if err := s.compile(ctx, programs, clock.BuildFlag, velocityPackage, agingPackage); err != nil {
		return err
	}
	options := s.clusterOptions(setup{state: young, alone: wanted.alone})
	options.Program, options.Kept, options.Env = filepath.Join(programs, "velocity"), folder.cluster(), []string{clock.Variable}
	options.Machine = s.machine.FavouringServers()
	options.DevArgs = append(options.DevArgs, agingRecomputeEvery)
	cluster, err := velocity.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	if err := eraseLongAgo(ctx, cluster, s.scratch); err != nil {
		return err
	}
	play := cluster.Caller(ctx, filepath.Join(programs, "aging"), append([]string{"play", "--clock", clock.File, "--record", folder.record()}, history...)...)
	play.Stderr = os.Stderr
	if err := play.Run(); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	if s.AgedLap {
		if err := endWithLap(ctx, cluster); err != nil {
			return err
		}
	}
	return cluster.Settle(ctx)
}

// endWithLap has every run go into the base, without what has expired. Otherwise that would depend on when the last lap fell.
// No command asks for a lap, but an erasure that is waited for needs one.
func endWithLap(ctx context.Context, cluster *velocity.Cluster) error {
	if _, err := cluster.Report(ctx, "recompute"); err != nil {
		return err
	}
	_, err := cluster.Report(ctx, "erase", "card=card-"+strconv.Itoa(lastErasedCard), "--yes", "--wait")
	return err
}

// eraseLongAgo leaves tombstones, in which every later event's identifiers are sought.
func eraseLongAgo(ctx context.Context, cluster *velocity.Cluster, scratch string) error {
	list, cards := filepath.Join(scratch, "forgotten.csv"), []byte("card\n")
	for card := range agedTombstones {
		cards = fmt.Appendf(cards, "forgotten-%d\n", card)
	}
	if err := os.WriteFile(list, cards, 0o600); err != nil {
		return err
	}
	_, err := cluster.Report(ctx, "erase", "--from", list, "--yes", "--wait")
	return err
}

// whileCheckingHistory does some work while old keys and ids are checked against the record of an aged cluster.
func (s ager) whileCheckingHistory(ctx context.Context, work func() error) error {
	if !s.setup.state.isAged() {
		return work()
	}
	aging, err := s.tool(ctx, agingPackage)
	if err != nil {
		return err
	}
	// If it were killed, the record would lack the events that it had stored.
	check := s.cluster.Caller(context.WithoutCancel(ctx), aging, "check", "--record", s.agedFolder(s.setup).record())
	check.Stderr = os.Stderr
	input, inputErr := check.StdinPipe()
	pipe, outputErr := check.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := check.Start(); err != nil {
		return err
	}
	output := bufio.NewReader(pipe)
	_, err = output.ReadString('\n') // it has read the record
	if err == nil {
		err = work()
	}
	err = errors.Join(err, input.Close())
	_, _ = io.Copy(os.Stdout, output) // only a note of how much was checked
	if failure := check.Wait(); failure != nil {
		return errors.Join(err, fmt.Errorf("checking the history: %w", failure))
	}
	return err
}
