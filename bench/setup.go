package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

// diskPerEvent is a generous guess at the space that an event takes on all three nodes.
const diskPerEvent = 1000

const quotaCores = 4

// A state is what a cluster has been through before it is measured. README.md describes each.
type state string

const (
	young     state = ""
	full      state = "full"
	deep      state = "deep"
	aged      state = "aged"
	agedTenth state = "aged-tenth"
)

func (s state) isAged() bool { return s == aged || s == agedTenth }

// A setup is a kind of cluster.
type setup struct {
	state    state
	tls      bool
	alone    bool // one node has all the servers' cores
	outcomes bool // some features count them
	quota    bool // each node may use only quotaCores' worth of its cores
	// These are for the deep state:
	lapAfter time.Duration // unless zero, a lap falls due so long after the cluster is ready
	ownDisks bool          // only the first node has its shards on the disk
}

// prepare provides a cluster of that kind, with room for that many more events.
func (s *subject) prepare(ctx context.Context, wanted setup, events float64) error {
	free, err := machine.FreeDisk(s.scratch)
	if err != nil {
		return err
	}
	if s.cluster == nil || s.setup != wanted || wanted.lapAfter > 0 || float64(free-s.KeepFreeGB*1e9) < events*diskPerEvent {
		if err := s.replaceCluster(ctx, wanted); err != nil {
			return err
		}
	}
	return s.cluster.Settle(ctx) // so that a run doesn't pay for what came before it
}

func (s *subject) replaceCluster(ctx context.Context, wanted setup) (err error) {
	if err := errors.Join(s.audit(ctx), s.removeCluster(), s.build(ctx), s.writeOutcomeFeatures()); err != nil {
		return err
	}
	s.setup, s.stored, s.reports = wanted, float64(s.cards), nil
	if wanted.state.isAged() {
		err = ager{s}.provideAged(ctx, wanted)
	}
	if err == nil {
		s.cluster, err = velocity.Start(ctx, s.clusterOptions(wanted))
	}
	if err == nil && s.cards > 0 && (wanted.state == young || wanted.state == full) {
		err = s.preload(ctx)
	}
	if err == nil && wanted.state == deep {
		err = deepener{s}.deepen(ctx)
	}
	if err == nil && wanted.quota {
		err = s.cluster.LimitCPU(ctx, quotaCores)
	}
	if err == nil && wanted.state == full {
		err = s.fillMemory(ctx)
	}
	return err
}

func (s *subject) clusterOptions(wanted setup) velocity.Options {
	var args []string
	options := velocity.Options{Machine: s.machine, Program: s.program, Generator: s.Generator, Dir: s.scratch, Port: s.Port, Nodes: results.Nodes}
	if wanted.alone {
		options.Nodes, args = 1, append(args, "--seats=1")
	}
	if wanted.state.isAged() {
		args, options.Kept = append(args, "--memory="+s.AgedMemory), ager{s}.agedFolder(wanted).cluster()
	}
	if wanted.state == full {
		args = append(args, "--memory="+s.FullMemory)
	}
	if wanted.state == deep {
		args = append(args, deepener{s}.memoryFlag())
	}
	if wanted.tls {
		args = append(args, "--tls")
	}
	if features := s.featuresOf(wanted); features != "" {
		args = append(args, "--features="+features)
	}
	options.DevArgs = slices.Concat(args, s.DevArg)
	return options
}

func (s *subject) preload(ctx context.Context) error {
	return s.report(ctx, "preload", "load", "--preload-cards", strconv.Itoa(s.cards), "--timeout", "10s")
}

// fillMemory sends the everyday mix at twice the peak until every node evicts.
func (s *subject) fillMemory(ctx context.Context) error {
	const step, patience = 5 * time.Second, 10 * time.Minute
	t := trial{rate: 2 * s.peak, duration: step, args: []string{"--check-events=0"}}
	for range patience / step {
		run, err := s.load(ctx, t)
		if err != nil {
			return err
		}
		s.wrong += run.Wrong
		evicting, err := s.cluster.AllEvict(ctx)
		if err != nil || evicting {
			return err
		}
	}
	return fmt.Errorf("some node had evicted nothing after %v; lower --full-memory", patience)
}
