package growth

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestTheOthersAnswerWhileEachNodeRestartsForAChangeOfAddress(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			c := devtest.Start(t, devcluster.Options{})
			record(t, dial(t, c.Nodes[0]), 5)
			moved, formerAddr := c.Nodes[2], c.Nodes[2].Addr
			giveNewAddress(c, moved)
			addr := moved.Addr
			moved.Addr = formerAddr
			for _, i := range order {
				n := c.Nodes[i]
				n.Kill()
				for _, other := range slices.DeleteFunc(slices.Clone(c.Nodes), func(other *devcluster.Node) bool { return other == n }) {
					awaitCount(t, other, 5)
					awaitOwnCallers(t, c, other)
				}
				if n == moved {
					n.Addr = addr
				}
				devtest.Restart(t, n)
			}
			awaitAddress(t, c.Nodes[0], moved)
		})
	}
}

// awaitOwnCallers waits until a node's HTTP callers get ok values.
func awaitOwnCallers(t *testing.T, c *devcluster.Cluster, n *devcluster.Node) {
	t.Helper()
	devtest.Eventually(t, func() error {
		response, err := c.Admin.Call(t.Context(), n.Addr, http.MethodPost, "/v1/counts", strings.NewReader(`{"fields": {"card": "c"}}`))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if reply := string(must.Get(io.ReadAll(response.Body))); !strings.Contains(reply, `"ok"`) || strings.Contains(reply, `"stale"`) {
			return fmt.Errorf("%s answers %s", n.Name, reply)
		}
		return nil
	})
}

func TestANodeWhosePeersAreOutOfDateMisleadsNeitherClientsNorNewNodes(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	record(t, dial(t, c.Nodes[0]), 5)
	outdated, moved := c.Nodes[0], c.Nodes[2]
	formerArgv := slices.Clone(outdated.Argv)
	killAll(c)
	giveNewAddress(c, moved)
	devtest.Restart(t, c.Nodes...)
	awaitAddress(t, outdated, moved)
	moved.Kill()
	outdated.Kill()
	outdated.Argv = formerArgv
	devtest.Restart(t, outdated)
	caller, joined := dial(t, outdated), join(t, c, "")
	if stored := storedAddress(joined, moved); stored != moved.Addr {
		t.Errorf("the new node's map has %s", stored)
	}
	devtest.Restart(t, moved)
	c.Nodes[1].Kill()
	awaitValue(t, caller, "c", "card_auths_30d", 5)
}

func TestANodeDoesNotMoveToWhereItsCertificateShutsCallersOut(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	moved := c.Nodes[2]
	moved.Kill()
	giveNewAddress(c, moved)
	start(t, moved)
	awaitLog(t, moved, "which its certificate doesn't name")
	<-moved.Exited()

	killAll(c)
	empty(t, moved)
	must.Succeed(t, os.Remove(moved.LogFile))
	start(t, moved)
	awaitLog(t, moved, "serving") // with no map but its own
	start(t, c.Nodes[:2]...)
	awaitLog(t, moved, "which its certificate doesn't name")
	<-moved.Exited()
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
	awaitAddress(t, joined, moved)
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
	awaitAddress(t, joined, n)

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
			if stored := storedAddress(joined, n); stored != addr {
				t.Fatalf("the map has %s", stored)
			}
			if result := devtest.Run(t, "status", "--addr", c.Nodes[0].Addr); strings.Contains(result.Stdout, formerAddr) {
				t.Fatalf("the status is %+v", result)
			}
		}
		if !n.Running() {
			t.Error("the former machine didn't run throughout")
		}
		n.Kill()
	}
	replaceFolder(t, n.DataDir, n.DataDir+".later")
	n.Addr, n.Argv = addr, argv
	start(t, n)
	awaitCount(t, n, 5)
	awaitAddress(t, joined, n)
}

func storedAddress(at, of *devcluster.Node) string {
	return must.Get(node.StoredMap(vfs.OS, at.DataDir)).NodeNamed(of.Name).Addr
}

func awaitAddress(t *testing.T, asked, moved *devcluster.Node) {
	t.Helper()
	devtest.Eventually(t, func() error {
		result := devtest.Run(t, "status", "--addr", asked.Addr)
		if !strings.Contains(result.Stdout, moved.Addr) || storedAddress(asked, moved) != moved.Addr {
			return fmt.Errorf("%s has %s in its map, and its status is %+v", asked.Name, storedAddress(asked, moved), result)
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
