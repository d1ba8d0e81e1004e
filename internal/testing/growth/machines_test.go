package growth

import (
	"slices"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// Each of three large machines is a zone. It runs two nodes, and then a third.
func TestAMachineWithSeveralNodesHasNoTwoSeatsOfAShard(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 6, Zones: 3})
	machines := []string{"z1", "z2", "z3"}
	requireApart := func(shards int) {
		t.Helper()
		m := must.Get(c.Admin.Map(t.Context()))
		for _, s := range m.Shards {
			var holders []string
			for _, id := range s.Seats {
				holders = append(holders, m.Node(id).Zone)
			}
			if slices.Sort(holders); !slices.Equal(holders, machines) || len(m.Shards) != shards {
				t.Fatalf("shard %d of %d is on the machines %v", s.ID, len(m.Shards), holders)
			}
		}
		onFirst := slices.DeleteFunc(slices.Clone(m.Control.Seats), func(id cluster.NodeID) bool { return m.Node(id).Zone != machines[0] })
		if len(onFirst) >= cluster.Majority(len(m.Control.Seats)) {
			t.Fatalf("one machine has the control shard's seats %v", onFirst)
		}
	}
	underLoad(t, c, func() {
		requireApart(2)
		for _, machine := range machines {
			join(t, c, machine)
		}
		succeed(t, reach(c, "shards", "3"))
		oneEach := map[string]int{}
		for _, n := range c.Nodes {
			oneEach[n.Name] = 1
		}
		awaitReplicas(t, c, oneEach)
		requireApart(3)

		rebooted := []*devcluster.Node{c.Nodes[1], c.Nodes[4], c.Nodes[7]} // all of the second machine's
		for _, n := range rebooted {
			n.Kill()
			must.Succeed(t, n.ForgetWitness())
		}
		succeed(t, reach(c, "load", "--rate=200", "--duration=1s", "--warmup=0s", "--timeout=5s"))
		devtest.Restart(t, rebooted...)
		awaitReplicas(t, c, oneEach)
	})
}
