package main

import (
	"context"
	"errors"
	"syscall"
	"time"

	"example.com/velocity/bench/internal/loopback"
	"example.com/velocity/bench/internal/results"
	"example.com/velocity/bench/internal/velocity"
)

const catchUpPatience = 15 * time.Minute

// A fault is something that is done to the cluster at a tenth of a run.
type fault struct {
	tenth int
	what  string
	do    func(context.Context) error
	ended string // unless empty, marks when do returned
}

// A saboteur takes nodes away under load, and brings them back.
type saboteur struct{ *subject }

// death pauses and resumes a node at peak, then kills it and brings it back with an empty disk.
func (s saboteur) death(ctx context.Context) error {
	return s.withFaults(ctx, results.Death,
		fault{tenth: 1, what: "paused", do: s.signal(2, syscall.SIGSTOP)},
		fault{tenth: 2, what: "resumed", do: s.signal(2, syscall.SIGCONT)},
		fault{tenth: 3, what: "killed", do: s.signal(2, syscall.SIGKILL)},
		fault{tenth: 4, what: "back, empty", do: s.reviveEmpty(2), ended: "caught up"},
	)
}

// network cuts a node off at peak, and later kills another, and loses packets.
func (s saboteur) network(ctx context.Context) error {
	cutOff := func(ctx context.Context) error { return loopback.CutOff(ctx, s.node(2).PID, 2) }
	return s.withFaults(ctx, results.Network,
		fault{tenth: 1, what: "cut off", do: cutOff},
		fault{tenth: 2, what: "reconnected", do: loopback.Mend},
		fault{tenth: 4, what: "killed", do: s.signal(3, syscall.SIGKILL)},
		fault{tenth: 5, what: "0.1% loss", do: loopback.Lose},
		fault{tenth: 7, what: "no loss", do: loopback.Mend},
		fault{tenth: 8, what: "restarted", do: s.revive(3), ended: "caught up"},
	)
}

func (s saboteur) withFaults(ctx context.Context, name string, faults ...fault) error {
	t := s.newTrial(name, s.peak)
	t.duration = max(t.duration, time.Duration(faults[len(faults)-1].tenth+2)*time.Second)
	step := max(int(t.duration.Seconds())/10, 1)
	for _, f := range faults {
		t.actions = append(t.actions, velocity.Action{Second: f.tenth * step, Do: func(mark func(string)) error {
			mark(f.what)
			if f.ended != "" {
				defer mark(f.ended)
			}
			return f.do(ctx)
		}})
	}
	rebuilt := s.stored / 3 // a lost folder stays on the disk
	if err := s.prepare(ctx, t.setup, t.events()+rebuilt); err != nil {
		return err
	}
	return s.measurePrepared(ctx, t)
}

func (s saboteur) node(id int) *velocity.Node { return s.cluster.Nodes[id-1] }

func (s saboteur) signal(id int, signal syscall.Signal) func(context.Context) error {
	return func(context.Context) error { return s.node(id).Signal(signal) }
}

func (s saboteur) reviveEmpty(id int) func(context.Context) error {
	return func(ctx context.Context) error {
		if err := s.node(id).Wipe(); err != nil {
			return err
		}
		return s.revive(id)(ctx)
	}
}

func (s saboteur) revive(id int) func(context.Context) error {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeoutCause(ctx, catchUpPatience, errors.New("the node didn't catch up"))
		defer cancel()
		return s.cluster.Revive(ctx, s.node(id))
	}
}
