package growth

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestARemovedNodesFolderIsSalvagedAndHandedBackUnderAnotherName(t *testing.T) {
	t.Parallel()
	c, caller, run := loseAChange(t, func(c *devcluster.Cluster) {
		writer := dial(t, c.Nodes[0])
		defer writer.Close()
		for i := range 3 {
			e := client.Event{ID: fmt.Sprint("lost", i), Type: "auth", Fields: []client.Field{client.Text("card", "L")}}
			devtest.Eventually(t, func() error {
				_, err := writer.Record(devtest.Context(t), e)
				return err
			})
		}
	})
	absent, present := c.Nodes[0], c.Nodes[2]
	salvage := func(dir, addr string) []string { return []string{"salvage", dir, "--addr", addr} }
	fail(t, salvage(present.DataDir, present.Addr), "must be stopped")
	fail(t, salvage(t.TempDir(), present.Addr), "isn't a node's data folder")
	fail(t, salvage(absent.DataDir, absent.Addr), "a node of the cluster that goes on")
	other := devtest.Start(t, devcluster.Options{Nodes: 1, Features: featureFile(t, "")})
	fail(t, salvage(absent.DataDir, other.Nodes[0].Addr), "was made for something else")

	for range 2 {
		run("salvage", absent.DataDir)
	}
	heir := must.Get(c.AddNode(""))
	must.Succeed(t, os.RemoveAll(heir.DataDir))
	must.Succeed(t, os.Rename(absent.DataDir, heir.DataDir))
	devtest.Restart(t, heir)
	run("node", "remove", absent.Name)
	devtest.Eventually(t, func() error {
		if logs, _ := filepath.Glob(filepath.Join(heir.DataDir, "shards", "kept", "[0-9]*")); len(logs) > 0 {
			return fmt.Errorf("the node still keeps %v", logs)
		}
		return nil
	})
	acceptLoss(t, c)
	awaitValue(t, caller, "L", "card_n", 3)
	awaitValue(t, caller, "A", "card_n", 2)
}

func TestANodeDoesNotStartOnAHalfSalvagedFolder(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Features: featureFile(t, "")})
	n := c.Nodes[2]
	n.Kill()
	obstacle := filepath.Join(n.DataDir, "shards", "0", "log", "diverged")
	must.Succeed(t, os.MkdirAll(filepath.Join(obstacle, "in the way"), 0o700))
	fail(t, reach(c, "salvage", n.DataDir), "diverged")
	must.Succeed(t, n.Start())
	<-n.Exited()
	if log := n.LogTail(); !strings.Contains(log, "half salvaged") {
		t.Fatalf("the node said %s", log)
	}
	for _, path := range must.Get(filepath.Glob(filepath.Join(n.DataDir, "shards", "kept", "0.*", "diverged"))) {
		must.Succeed(t, os.RemoveAll(path))
	}
	succeed(t, reach(c, "salvage", n.DataDir))
	devtest.Restart(t, n)
}
