package schedule

import (
	"context"
	"time"

	"example.com/velocity/internal/tools/faulttest/powercut"
)

// These faults need nodes that were built with the tag powercut, so the command doesn't offer them.
func init() {
	kinds = append(kinds,
		kind{"power", func(s *Schedule, ctx context.Context) error { return s.powerOne(s.minority(), nil)(ctx) }},
		kind{"power-all", func(s *Schedule, ctx context.Context) error { return s.powerAll(s.Cluster.Nodes())(ctx) }},
		kind{"power-and-disk", (*Schedule).powerAndDisk},
	)
}

// cutPower first stalls the disks for a moment, so that a node which doesn't wait for a sync has time to show it.
func (s *Schedule) cutPower(nodes []string) step {
	stall := func(node string) error { return powercut.Stall(s.Cluster.DataDir(node)) }
	cut := func(node string) error { return powercut.Cut(s.Cluster.DataDir(node), s.random.Uint64()) }
	return inOrder(each(nodes, stall), wait(s.anyTime(100*time.Millisecond)), s.crash(nodes), each(nodes, s.Cluster.Reboot), each(nodes, cut))
}

// powerOne cuts the power of a minority. It doesn't wait for the callers of absent nodes.
func (s *Schedule) powerOne(victims, absent []string) step {
	return s.harm("power", victims, absent, s.cutPower(victims), s.start(victims))
}

func (s *Schedule) powerAll(nodes []string) step {
	return s.outage(s.cutPower(nodes), s.start(shuffled(s.random, nodes)), s.serving(s.callersExcept(s.others(nodes))))
}

// powerAndDisk leaves the latest events on a single disk, which has lost its power too.
func (s *Schedule) powerAndDisk(ctx context.Context) error {
	seats, nodes := shuffled(s.random, s.shards[0]), s.Cluster.Nodes()
	behind, lost := seats[:1], seats[1:2]
	return s.fault(ctx, behind, each(behind, s.Cluster.Pause), s.endure(behind),
		s.outage(s.cutPower(nodes), each(lost, s.emptyFolder), s.start(nodes), s.serving(s.callersExcept(nil))))
}
