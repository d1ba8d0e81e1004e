package main

import (
	"cmp"
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/bench/internal/loopback"
	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

const (
	victim = 0 // stands for the shard's leader, whose loss costs the most

	// In seconds:
	faultLasts = 7
	faultEvery = 12
	deathLasts = 60
)

// An outage takes a node away, and brings it back.
type outage struct {
	began, ended string // its marks
	begin, end   func(s saboteur, ctx context.Context, id int) error
}

var (
	killing  = outage{"killed", "ready", stopWith(syscall.SIGKILL), saboteur.bringBack}
	stopping = outage{"stopped", "ready", stopWith(syscall.SIGTERM), saboteur.bringBack}
	pausing  = outage{"paused", "resumed", signalWith(syscall.SIGSTOP), signalWith(syscall.SIGCONT)}
	slowing  = outage{"slow disk", "normal disk", saboteur.toggleSlowDisk, saboteur.toggleSlowDisk}
	cutting  = outage{
		"cut off", "reconnected",
		func(s saboteur, ctx context.Context, id int) error {
			return loopback.CutOff(ctx, s.node(id).PID, uint8(id))
		},
		func(_ saboteur, ctx context.Context, _ int) error { return loopback.Mend(ctx) },
	}
)

// stuttering stops a node for 30 ms in every 100, as a CPU limit does.
func stuttering() outage {
	const period, stall = 100 * time.Millisecond, 30 * time.Millisecond
	var ended atomic.Bool
	var stutterer errgroup.Group
	begin := func(s saboteur, _ context.Context, id int) error {
		stutterer.Go(func() (err error) {
			for node := s.node(id); err == nil && !ended.Load(); time.Sleep(period - stall) {
				err = node.Signal(syscall.SIGSTOP)
				time.Sleep(stall)
				err = errors.Join(err, node.Signal(syscall.SIGCONT))
			}
			return err
		})
		return nil
	}
	end := func(saboteur, context.Context, int) error {
		ended.Store(true)
		return stutterer.Wait()
	}
	return outage{"stutters", "runs steadily", begin, end}
}

func signalWith(signal syscall.Signal) func(saboteur, context.Context, int) error {
	return func(s saboteur, ctx context.Context, id int) error { return s.signal(id, signal)(ctx) }
}

func stopWith(signal syscall.Signal) func(saboteur, context.Context, int) error {
	return func(s saboteur, ctx context.Context, id int) error { return s.node(id).Stop(ctx, signal) }
}

func (s saboteur) bringBack(ctx context.Context, id int) error { return s.revive(id)(ctx) }

// slowDiskTag builds a node whose syncs a signal makes slow. Slowing one process's share of a real disk takes privileges.
const slowDiskTag = "slowdisk"

func (s saboteur) toggleSlowDisk(_ context.Context, id int) error {
	built, err := buildinfo.ReadFile(s.program)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(built.Settings, func(s debug.BuildSetting) bool { return s.Key == "-tags" && strings.Contains(s.Value, slowDiskTag) }) {
		return fmt.Errorf("slow-disk needs a --velocity that was built with -tags %s", slowDiskTag)
	}
	return s.node(id).Signal(syscall.SIGUSR2)
}

// A spell is one outage in a run. It begins once the one before has ended, and one that lasts past the run ends after it.
type spell struct {
	outage
	node, from, to int
}

// schedules are the words of a case that add faults to a run of so many seconds.
var schedules = map[string]func(seconds int) []spell{
	"kill":      func(seconds int) []spell { return []spell{{killing, victim, seconds / 3, seconds}} },
	"pause":     func(seconds int) []spell { return briefly(pausing, seconds) },
	"stutter":   func(seconds int) []spell { return []spell{{stuttering(), victim, seconds / 3, seconds}} },
	"cut":       func(seconds int) []spell { return briefly(cutting, seconds) },
	"slow-disk": func(seconds int) []spell { return briefly(slowing, seconds) },
	"away":      func(seconds int) []spell { return []spell{{killing, victim, 1, 1 + seconds/2}} },
	"returns": func(seconds int) []spell {
		return []spell{{killing, victim, seconds / 3, seconds/3 + min(seconds/3, deathLasts)}}
	},
	"restarts": func(int) (spells []spell) {
		for node := 1; node <= results.Nodes; node++ {
			spells = append(spells, spell{stopping, node, 1, 1})
		}
		return spells
	},
	"faults": func(seconds int) (spells []spell) {
		for from := 1; from+faultEvery <= seconds; from += faultEvery {
			turn := len(spells)
			spells = append(spells, spell{[]outage{killing, pausing}[turn%2], 1 + turn%results.Nodes, from, from + faultLasts})
		}
		return spells
	},
}

func briefly(o outage, seconds int) []spell {
	third := seconds / 3
	return []spell{{o, victim, third, third + min(third, faultLasts)}}
}

// loadThroughFaults runs a trial, and leaves every node ready.
func (s saboteur) loadThroughFaults(ctx context.Context, t trial, spells []spell) (*results.Run, error) {
	var unended *spell
	leader, err := s.cluster.Leader(ctx)
	if err != nil {
		return nil, err
	}
	for _, each := range spells {
		each.node = cmp.Or(each.node, leader)
		t.actions = append(t.actions, velocity.Action{Second: each.from, Do: func(mark func(string)) error {
			unended = &each
			mark(fmt.Sprintf("n%d %s", each.node, each.began))
			return each.begin(s, ctx, each.node)
		}})
		if time.Duration(each.to)*time.Second < t.duration {
			t.actions = append(t.actions, velocity.Action{Second: each.to, Do: func(mark func(string)) error {
				unended = nil
				defer mark(fmt.Sprintf("n%d %s", each.node, each.ended))
				return each.end(s, ctx, each.node)
			}})
		}
	}
	run, err := s.load(ctx, t)
	if err == nil && unended != nil {
		err = unended.end(s, ctx, unended.node)
	}
	return run, err
}
