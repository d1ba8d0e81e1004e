package growth

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devcluster"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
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
	start(t, c.Nodes[0]) // alone it founds nothing, however late the call
	awaitCount(t, c.Nodes[0], 5)
	start(t, c.Nodes[1:3]...)
	awaitCount(t, c.Nodes[1], 5)
}

// foundASecondCluster starts the first nodes on empty folders while the others are down, and returns a client of theirs.
func foundASecondCluster(t *testing.T) (*devcluster.Cluster, *client.Client) {
	t.Helper()
	c := movedToLaterNodes(t, "drain", func(*devcluster.Cluster) {})
	killAll(c)
	empty(t, c.Nodes[:3]...)
	devtest.Restart(t, c.Nodes[:3]...)
	return c, dial(t, c.Nodes[0])
}

func TestKnownBugEmptiedFirstNodesCountFromZeroUntilAMemberCalls(t *testing.T) {
	t.Parallel()
	_, mistaken := foundASecondCluster(t)
	var wrong error
	if got := count(devtest.Context(t), mistaken); got == 0 {
		wrong = errors.New("a card with five events reads 0")
	}
	knownbug.Shows(t, "a second cluster", wrong)
}

func TestASecondClusterStopsAnsweringWhenTheFirstCalls(t *testing.T) {
	t.Parallel()
	c, mistaken := foundASecondCluster(t)
	start(t, c.Nodes[3:]...)
	for _, n := range c.Nodes[:3] {
		awaitLog(t, n, "founded by mistake")
	}
	expectNoCount(t, mistaken)
	awaitCount(t, c.Nodes[3], 5)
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

func TestAChangedAddressIsWrittenIntoTheMap(t *testing.T) {
	t.Parallel()
	t.Run("with its folder", func(t *testing.T) { changeAddress(t, (*devcluster.Node).Kill) })
	t.Run("emptied", func(t *testing.T) { changeAddress(t, func(n *devcluster.Node) { empty(t, n) }) })
}

func changeAddress(t *testing.T, stop func(*devcluster.Node)) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	joined, moved := join(t, c, ""), c.Nodes[2]
	stop(moved)
	giveNewAddress(c, moved)
	for _, n := range c.Nodes[:2] {
		n.Kill()
		must.Succeed(t, os.Remove(n.LogFile))
		start(t, n)
		awaitLog(t, n, "serving")
	}
	devtest.Restart(t, moved)
	awaitAddress(t, joined, moved.Addr)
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

// The map can't change before the control shard serves, and its joined seats can't serve before they have reached the moved one.
func TestANodeMayChangeItsAddressWhileAllAreStopped(t *testing.T) {
	t.Parallel()
	t.Run("with the newest map", func(t *testing.T) { moveWhileAllAreStopped(t, func(*devcluster.Cluster) {}) })
	t.Run("having missed a map", func(t *testing.T) {
		moveWhileAllAreStopped(t, func(c *devcluster.Cluster) {
			c.Nodes[2].Kill()
			succeed(t, reach(c, "erase", "card=another", "--yes"))
		})
	})
}

func moveWhileAllAreStopped(t *testing.T, beforeTheStop func(*devcluster.Cluster)) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	record(t, dial(t, c.Nodes[0]), 5)
	for _, n := range c.Nodes[:2] {
		successor := join(t, c, "")
		devtest.Eventually(t, func() error { // it is refused until the last move has been reported
			if result := devtest.Run(t, reach(c, "node", "drain", n.Name)...); result.Code != 0 {
				return fmt.Errorf("%s didn't take over: %+v", successor.Name, result)
			}
			return nil
		})
	}
	beforeTheStop(c)
	killAll(c)
	giveNewAddress(c, c.Nodes[2])
	for _, n := range slices.Backward(c.Nodes) { // so that it calls the joined nodes before anybody has given it a map
		must.Succeed(t, os.Remove(n.LogFile))
		start(t, n)
		awaitLog(t, n, "serving")
	}
	awaitCount(t, c.Nodes[2], 5)
}

func TestAMachineThatWasGivenUpDoesNotTakeItsAddressBack(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	record(t, dial(t, c.Nodes[0]), 5)
	joined, n := join(t, c, ""), c.Nodes[2]
	formerAddr, formerArgv := n.Addr, slices.Clone(n.Argv)
	n.Kill()
	replaceFolder(t, n.DataDir+".former", n.DataDir)
	giveNewAddress(c, n)
	killAll(c)
	devtest.Restart(t, c.Nodes...)
	awaitAddress(t, joined, n.Addr)

	n.Kill()
	addr, argv := n.Addr, n.Argv
	replaceFolder(t, n.DataDir+".later", n.DataDir)
	n.Addr, n.Argv = formerAddr, formerArgv
	for _, folder := range []string{".later", ".former"} { // the first is a start at a mistaken address
		replaceFolder(t, n.DataDir, n.DataDir+folder)
		must.Succeed(t, os.Remove(n.LogFile))
		start(t, n)
		awaitLog(t, n, "serving")
		for range 30 { // it reports every second
			time.Sleep(100 * time.Millisecond)
			if result := devtest.Run(t, "status", "--addr", joined.Addr); strings.Contains(result.Stdout, formerAddr) {
				t.Fatalf("the status is %+v", result)
			}
		}
		if awaitAddress(t, joined, addr); !n.Running() {
			t.Error("the former machine didn't run throughout")
		}
		n.Kill()
	}
	replaceFolder(t, n.DataDir, n.DataDir+".later")
	n.Addr, n.Argv = addr, argv
	start(t, n)
	awaitCount(t, n, 5)
}

func awaitAddress(t *testing.T, asked *devcluster.Node, addr string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if result := devtest.Run(t, "status", "--addr", asked.Addr); !strings.Contains(result.Stdout, addr) {
			return fmt.Errorf("the status of %s is %+v", asked.Name, result)
		}
		return nil
	})
}

// giveNewAddress moves one of the first nodes, in all their flags.
func giveNewAddress(c *devcluster.Cluster, moved *devcluster.Node) {
	_, port, _ := net.SplitHostPort(moved.Addr)
	moved.Addr = net.JoinHostPort("127.0.0.2", port)
	setFlag(moved, "--listen", moved.Addr)
	for _, n := range c.Nodes[:3] {
		setFlag(n, "--peers", peersOf(c.Nodes[:3]...))
	}
}
