package schedule

import (
	"context"
	"slices"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/workload"
)

// crash freezes all the nodes first, so that none outlives another by much.
func (s *Schedule) crash(nodes []string) step {
	return inOrder(each(nodes, s.Cluster.Pause), each(nodes, s.Cluster.Kill))
}

// start starts nodes and waits until they are ready.
func (s *Schedule) start(nodes []string) step {
	return inOrder(each(nodes, s.Cluster.Start), s.ready(nodes))
}

// restart starts nodes of a cluster that is otherwise up, and records how far they have caught up once ready.
func (s *Schedule) restart(nodes []string) step {
	return func(ctx context.Context) error {
		other := s.others(nodes)[0]
		before, err := s.Target.Status(ctx, other)
		if err != nil {
			return err
		}
		if err := s.start(nodes)(ctx); err != nil {
			return err
		}
		after, err := s.Target.Status(ctx, other)
		if err != nil {
			return err
		}
		for i := range after.Shards {
			s.recordReturns(nodes, before.Shards[i], after.Shards[i])
		}
		return nil
	}
}

func (s *Schedule) recordReturns(nodes []string, before, after workload.Shard) {
	var needed uint64
	for _, replica := range before.Replicas {
		needed = max(needed, replica.Applied)
	}
	for _, replica := range after.Replicas {
		if slices.Contains(nodes, replica.Node) && slices.Contains(before.Seats, replica.Node) {
			s.Recorder.AddReturn(&record.Return{
				Node: replica.Node, Shard: after.ID, At: s.Recorder.Now(), Needed: needed, Applied: replica.Applied,
			})
		}
	}
}

// killOnly kills nodes that the cluster can do without, and restarts them.
func (s *Schedule) killOnly(ctx context.Context, victims []string) error {
	return s.fault(ctx, victims, s.crash(victims), s.endure(victims), s.restart(victims))
}

func (s *Schedule) kill(ctx context.Context) error { return s.killOnly(ctx, s.minority()) }

func (s *Schedule) reboot(ctx context.Context) error {
	victims := s.minority()
	return s.fault(ctx, victims, s.crash(victims), each(victims, s.Cluster.Reboot), s.endure(victims), s.restart(victims))
}

func (s *Schedule) pause(ctx context.Context) error {
	victims := s.minority()
	return s.fault(ctx, victims,
		each(victims, s.Cluster.Pause), s.endure(victims), each(victims, s.Cluster.Resume), s.serving(victims), s.ready(victims))
}

// roll restarts the nodes of one shard in turn, as an upgrade would: it trusts /readyz and nothing else.
func (s *Schedule) roll(ctx context.Context) error {
	for node := range slices.Chunk(shuffled(s.random, s.anyShard()), 1) {
		if err := s.fault(ctx, node, each(node, s.Cluster.Stop), s.restart(node)); err != nil {
			return err
		}
	}
	return nil
}

// killMajority kills most of one shard's nodes. Starting one of them must be enough for all shards to serve.
func (s *Schedule) killMajority(ctx context.Context) error {
	seats := shuffled(s.random, s.anyShard())
	victims := seats[:len(seats)/2+1]
	first, rest := victims[:1], victims[1:]
	down := step(s.hold)
	if len(s.Cluster.Nodes()) == len(seats) {
		down = s.stranded(s.others(victims), s.hold)
	}
	return s.fault(ctx, rest,
		s.outage(s.crash(victims), down, s.start(first), s.serving(s.callersExcept(rest))),
		s.endure(rest), s.restart(rest))
}

// killTenth takes no account of where the shards are, so some may lose their majority.
func (s *Schedule) killTenth(ctx context.Context) error {
	nodes := shuffled(s.random, s.Cluster.Nodes())
	return s.blackout(ctx, nodes[:max(2, len(nodes)/10)])
}

func (s *Schedule) killAll(ctx context.Context) error { return s.blackout(ctx, s.Cluster.Nodes()) }

// rebootAll leaves no node able to prove that its disk is current, and sometimes one isn't.
func (s *Schedule) rebootAll(ctx context.Context) error {
	wiped := s.sometimes(s.minority())
	return s.blackout(ctx, s.Cluster.Nodes(), each(s.Cluster.Nodes(), s.Cluster.Reboot), each(wiped, s.emptyFolder))
}

func (s *Schedule) blackout(ctx context.Context, victims []string, whileDown ...step) error {
	return s.fault(ctx, victims, s.outage(
		s.crash(victims), inOrder(whileDown...), s.hold, s.start(shuffled(s.random, victims)), s.serving(s.callersExcept(nil))))
}
