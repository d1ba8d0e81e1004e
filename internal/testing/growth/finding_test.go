package growth

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// Each test here starts a node whose folder or settings no longer lead to its cluster.

func empty(t *testing.T, nodes ...*devcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		n.Kill()
		must.Succeed(t, errors.Join(os.RemoveAll(n.DataDir), n.ForgetWitness()))
	}
}

func start(t *testing.T, nodes ...*devcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		must.Succeed(t, n.Start())
	}
}

// awaitCount lets the count be flagged for a while, but never wrong.
func awaitCount(t *testing.T, n *devcluster.Node, want int64) {
	t.Helper()
	must.Succeed(t, n.WaitReady(devtest.Context(t)))
	awaitValue(t, dial(t, n), "c", "card_auths_30d", want)
}

// movedToLaterNodes returns a cluster with five events, whose first three nodes have given their seats to the next three.
func movedToLaterNodes(t *testing.T, action string, meanwhile func(*devcluster.Cluster)) *devcluster.Cluster {
	t.Helper()
	c := devtest.Start(t, devcluster.Options{})
	record(t, dial(t, c.Nodes[0]), 5)
	for range 3 {
		join(t, c, "")
	}
	meanwhile(c)
	for _, n := range c.Nodes[:3] {
		devtest.Eventually(t, func() error { // it is refused until the last move has been reported
			if result := devtest.Run(t, "node", action, n.Name, "--addr", c.Nodes[3].Addr); result.Code != 0 {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
	}
	return c
}

func TestEmptiedFirstNodesAreCalledBackIntoTheirCluster(t *testing.T) {
	t.Parallel()
	c := movedToLaterNodes(t, "drain", func(*devcluster.Cluster) {})
	empty(t, c.Nodes[:3]...)
	start(t, c.Nodes[0])
	awaitCount(t, c.Nodes[0], 5)
	start(t, c.Nodes[1:3]...)
	awaitCount(t, c.Nodes[1], 5)
}

func TestAStandbyThatWasDownWhileEverySeatMovedIsFound(t *testing.T) {
	t.Parallel()
	c := movedToLaterNodes(t, "remove", func(c *devcluster.Cluster) {
		standby := join(t, c, "")
		succeed(t, reach(c, "node", "drain", standby.Name)) // or it might be given a seat, and be called for that
		standby.Kill()
	})
	for _, n := range c.Nodes[:3] {
		n.Kill()
	}
	start(t, c.Nodes[6])
	devtest.Eventually(t, func() error {
		if result := devtest.Run(t, "status", "--addr", c.Nodes[6].Addr); !strings.Contains(result.Stdout, "4 of 4 up") {
			return fmt.Errorf("the standby's status is %+v", result)
		}
		return nil
	})
	awaitCount(t, c.Nodes[6], 5)
}

func TestARemovedNodeIsNotReadyAndHandsOutNoMap(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	removed, rejoining := c.Nodes[0], join(t, c, "")
	join(t, c, "")
	succeed(t, reach(c, "node", "replace", "n1", "n5"))
	awaitStatus(t, c, "removed from the cluster")
	other := []string{"--addr", c.Nodes[1].Addr}
	for range 2 {
		succeed(t, append([]string{"node", "remove", rejoining.Name}, other...))
	}
	fail(t, append([]string{"node", "remove", "mistyped"}, other...), "no node named")
	empty(t, rejoining)
	devtest.Restart(t, rejoining) // its first --join address is the removed node's
	status := devtest.Run(t, append([]string{"status"}, other...)...)
	if !strings.Contains(status.Stdout, rejoining.Name) || !removed.Running() {
		t.Errorf("the node didn't join anew: %+v", status)
	}
}

func setFlag(n *devcluster.Node, flag, value string) { n.Argv[slices.Index(n.Argv, flag)+1] = value }

func peersOf(nodes ...*devcluster.Node) string {
	var entries []string
	for _, n := range nodes {
		entries = append(entries, n.Name+"="+n.Addr)
	}
	return strings.Join(entries, ",")
}

func TestAnEmptiedNodeGetsItsIDByItsName(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	record(t, dial(t, c.Nodes[0]), 5)
	join(t, c, "")
	succeed(t, []string{"node", "replace", "n1", "n4", "--addr", c.Nodes[1].Addr})
	killAll(c)
	n := c.Nodes[1]
	empty(t, n)
	setFlag(n, "--peers", peersOf(c.Nodes[1:]...)) // in which it comes first
	must.Succeed(t, os.Remove(n.LogFile))
	start(t, n)
	awaitLog(t, n, "serving")
	start(t, c.Nodes[2:]...)
	awaitCount(t, n, 5)
}

func TestAFormerClustersWriteAheadLogIsRefusedOnceTheClusterIsFound(t *testing.T) {
	t.Parallel()
	c := withFormerCluster(t)
	n := c.Nodes[0]
	empty(t, n)
	replaceFolder(t, filepath.Join(n.DataDir, "wal"), n.DataDir+".former/wal")
	must.Succeed(t, os.Remove(n.LogFile))
	start(t, n)
	awaitLog(t, n, "serving")
	start(t, c.Nodes[1:]...)
	select {
	case <-n.Exited():
	case <-devtest.Context(t).Done():
		t.Fatal("the node goes on with another cluster's write-ahead log")
	}
	awaitLog(t, n, "was made for something else")
	empty(t, n)
	start(t, n)
	awaitCount(t, n, 2)
}
