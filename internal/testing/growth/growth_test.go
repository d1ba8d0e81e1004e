package growth

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestGrowsAndShrinksUnderLoad(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4, Zones: 3})
	underLoad(t, c, func() {
		fail(t, reach(c, "node", "drain", "n2"), "join another first")
		for _, zone := range []string{"z1", "z2", "z3"} {
			join(t, c, zone)
		}
		awaitReplicas(t, c, map[string]int{"n1": 2, "n2": 2, "n3": 2, "n4": 2, "n5": 2, "n6": 2})

		succeed(t, reach(c, "node", "drain", "n2", "--no-wait"))
		fail(t, reach(c, "node", "remove", "n5"), "one zone would hold a majority")
		succeed(t, reach(c, "node", "remove", "n3", "--no-wait"))
		succeed(t, reach(c, "node", "remove", "n4"))
		awaitReplicas(t, c, map[string]int{"n1": 4, "n2": 0, "n5": 4, "n6": 4})
		for _, left := range c.Nodes[1:4] {
			left.Stop()
		}
	})
	fail(t, c.Nodes[2].Argv[1:], "no node named n3")
	fail(t, c.Nodes[3].Argv[1:], "was removed")
}

func TestRollingRestartFlagsNothing(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4, TLS: true})
	joined := join(t, c, "")
	even := map[string]int{"n1": 3, "n2": 3, "n3": 3, "n4": 3}
	awaitReplicas(t, c, even)
	underLoad(t, c, func() {
		for _, n := range c.Nodes {
			n.Stop()
			devtest.Restart(t, n)
		}
		joined.Kill()
		if err := os.RemoveAll(joined.DataDir); err != nil {
			t.Fatal(err)
		}
		devtest.Restart(t, joined)
		awaitReplicas(t, c, even)
	})
}

func TestDeadNodesAreReplaced(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4, Nodes: 4, Args: []string{"--replace-after=5s"}})
	underLoad(t, c, func() {
		c.Nodes[1].Kill()
		fail(t, reach(c, "node", "drain", "n3"), "no serving majority")
		awaitReplicas(t, c, map[string]int{"n1": 4, "n3": 4, "n4": 4})

		succeed(t, reach(c, "node", "remove", "n2"))
		c.Nodes[2].Kill()
		join(t, c, "")
		succeed(t, reach(c, "node", "replace", "n3", "n5"))
		awaitReplicas(t, c, map[string]int{"n1": 4, "n4": 4, "n5": 4})
	})
}

func TestNodesThatStandByTakeOverTheOneShard(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 4, Args: []string{"--replace-after=5s"}})
	underLoad(t, c, func() {
		awaitReplicas(t, c, map[string]int{"n1": 1, "n2": 1, "n3": 1, "n4": 0})
		c.Nodes[1].Kill()
		awaitReplicas(t, c, map[string]int{"n1": 1, "n3": 1, "n4": 1})
		succeed(t, reach(c, "node", "remove", "n2"))

		join(t, c, "")
		awaitReplicas(t, c, map[string]int{"n1": 1, "n3": 1, "n4": 1, "n5": 0})
		succeed(t, reach(c, "node", "replace", "n3", "n5"))
		c.Nodes[2].Stop()

		join(t, c, "")
		succeed(t, reach(c, "node", "drain", "n1"))
		awaitReplicas(t, c, map[string]int{"n1": 0, "n4": 1, "n5": 1, "n6": 1})
	})
}

func TestStrangersAreTurnedAway(t *testing.T) {
	t.Parallel()
	c, other := devtest.Start(t, devcluster.Options{Shards: 4}), devtest.Start(t, devcluster.Options{Shards: 4, Nodes: 1})
	n, err := c.AddNode("")
	if err != nil {
		t.Fatal(err)
	}
	with := func(flags ...string) []string { return slices.Concat(n.Argv[1:], flags) }
	fail(t, with("--cluster", "another"), `leads to cluster "velocity"`)
	fail(t, with("--name", "n2"), "n2 is already a node")
	n.Argv[slices.Index(n.Argv, "--secret-file")+1] = other.CredentialsFile(security.SecretFile)
	fail(t, n.Argv[1:], "another hashing secret")
	awaitReplicas(t, c, map[string]int{"n1": 4, "n2": 4, "n3": 4})
}

func TestTheFirstNodesFoundNothingAfterLosingTheirFolders(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4, TLS: true})
	join(t, c, "")
	awaitReplicas(t, c, map[string]int{"n1": 3, "n2": 3, "n3": 3, "n4": 3})
	first := c.Nodes[:3]
	empty(t, first...)
	start(t, first...)
	awaitStatus(t, c, "lost their data")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if first[0].WaitReady(ctx) == nil {
		t.Error("they serve a new cluster, whose counts are all 0")
	}
}
