package schedule

import (
	"context"
	"errors"
	"strings"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
)

// quietPlacement is how long the cluster map must stand still before no more moves are expected.
const quietPlacement = 1500 * time.Millisecond

// drain moves a node's seats away and back. Each time, some node is killed, and perhaps wiped, while they move.
func (s *Schedule) drain(ctx context.Context) error {
	if len(s.Cluster.Nodes()) == len(s.shards[0]) {
		return nil // the seats have nowhere to go
	}
	drained := s.minority()[0]
	for _, verb := range []string{"drain", "undrain"} {
		victim := s.minority()[:1]
		err := s.fault(ctx, victim,
			s.operate("node", verb, drained, "--no-wait"), wait(s.anyTime(s.Hold/4)),
			s.crash(victim), each(s.sometimes(victim), s.emptyFolder), s.endure(victim), s.start(victim),
			s.placed, s.ready(s.Cluster.Nodes()))
		if err != nil {
			return err
		}
	}
	return nil
}

// rejoin removes a node while it is frozen, and wakes it to believe in seats that are gone. It then joins as a new node.
func (s *Schedule) rejoin(ctx context.Context) error {
	nodes := s.Cluster.Nodes()
	if len(nodes) == len(s.shards[0]) {
		return nil // the seats have nowhere to go
	}
	victim := shuffled(s.random, nodes[1:])[:1] // commands go to the first
	return s.fault(ctx, victim,
		each(victim, s.Cluster.Pause), s.operate("node", "remove", victim[0]), each(victim, s.Cluster.Resume), s.endure(victim),
		s.crash(victim), each(victim, s.emptyFolder), each(victim, s.Cluster.Enroll), s.start(victim), s.placed, s.ready(nodes))
}

// operate runs a command until it succeeds.
func (s *Schedule) operate(args ...string) step {
	return func(ctx context.Context) error {
		command := "velocity " + strings.Join(args, " ")
		s.say("%s", command)
		return s.Recorder.Await(ctx, command, func(ctx context.Context) error {
			_, err := s.Target.Command(ctx, s.Cluster.Nodes()[0], args...)
			return err
		})
	}
}

// placed waits until the seats have stopped moving.
func (s *Schedule) placed(ctx context.Context) error {
	var version uint64
	return s.Recorder.Await(ctx, "the seats to stop moving", func(ctx context.Context) error {
		status, err := s.Target.Status(ctx, s.Cluster.Nodes()[0])
		if err != nil {
			return err
		}
		if len(status.Moves) == 0 && status.MapVersion == version {
			return nil
		}
		version = status.MapVersion
		return errors.Join(errors.New("they are still moving"), record.Sleep(ctx, quietPlacement))
	})
}
