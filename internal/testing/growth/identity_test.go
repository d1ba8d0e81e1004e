package growth

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

var card = []client.Field{client.Text("card", "c")}

func dial(t *testing.T, n *devcluster.Node) *client.Client {
	t.Helper()
	c, err := client.Dial(devtest.Context(t), client.Options{Addrs: []string{n.Addr}})
	must.Succeed(t, err)
	t.Cleanup(c.Close)
	return c
}

func record(t *testing.T, c *client.Client, events int) {
	t.Helper()
	for i := range events {
		_, err := c.Record(devtest.Context(t), client.Event{ID: fmt.Sprint(i), Type: "auth", Fields: card})
		must.Succeed(t, err)
	}
}

// count returns the card's count, or -1 if it isn't ok.
func count(ctx context.Context, c *client.Client) int64 {
	reply, _ := c.Counts(ctx, client.Query{Fields: card}) // a failure gives no ok value
	if f, found := reply.Feature("card_auths_30d"); found && f.Status == client.OK {
		return f.Value
	}
	return -1
}

func expectNoCount(t *testing.T, c *client.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if got := count(ctx, c); got >= 0 {
		t.Errorf("a stranger got the count %d", got)
	}
}

func awaitLog(t *testing.T, n *devcluster.Node, text string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if log := n.LogTail(); !strings.Contains(log, text) {
			return errors.New(log)
		}
		return nil
	})
}

// awaitStatus waits until the first node's status has a text.
func awaitStatus(t *testing.T, c *devcluster.Cluster, text string) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if result := devtest.Run(t, reach(c, "status")...); !strings.Contains(result.Stdout, text) {
			return fmt.Errorf("the status lacks %q: %+v", text, result)
		}
		return nil
	})
}

func TestAFormerClustersClientAndFolderAreTurnedAway(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4})
	former := dial(t, c.Nodes[0])
	record(t, former, 7)
	foundAnother(t, c)
	current := dial(t, c.Nodes[0])
	record(t, current, 2)
	expectNoCount(t, former)

	n := c.Nodes[2]
	n.Kill()
	must.Succeed(t, errors.Join(os.RemoveAll(n.DataDir), os.Rename(n.DataDir+".former", n.DataDir), n.Start()))
	awaitLog(t, n, "former cluster")
	if got := count(devtest.Context(t), current); got != 2 {
		t.Errorf("beside a former cluster's folder, the count is %d", got)
	}
	n.Kill()
	must.Succeed(t, errors.Join(os.WriteFile(filepath.Join(n.DataDir, "map"), []byte("damaged"), 0o600), os.Remove(n.LogFile), n.Start()))
	awaitLog(t, n, "former cluster")
	c.Nodes[1].Kill()
	expectNoCount(t, current)
}

func TestAClusterThatANodeFoundedAloneByMistakeStaysApart(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4})
	record(t, dial(t, c.Nodes[0]), 3)
	n := c.Nodes[0]
	n.Kill()
	c.Nodes[1].Kill()
	c.Nodes[2].Pause() // one that kept running has to confirm the other's seat
	withPeers := n.Argv
	n.Argv = withPeers[:slices.Index(withPeers, "--peers")]
	must.Succeed(t, errors.Join(os.RemoveAll(n.DataDir), n.ForgetWitness(), n.Start()))
	succeed(t, reach(c, "init"))
	c.Nodes[2].Resume()
	devtest.Restart(t, c.Nodes[1])
	if got := count(devtest.Context(t), dial(t, c.Nodes[1])); got != 3 {
		t.Errorf("the other nodes count %d", got)
	}
	if result := devtest.Run(t, "export", "events", "--addr", c.Nodes[1].Addr); strings.Count(result.Stdout, "\n") != 3 {
		t.Errorf("their export is %+v", result)
	}
	if result := devtest.Run(t, "status", "--addr", c.Nodes[1].Addr); !strings.Contains(result.Stdout+result.Stderr, "another cluster") {
		t.Errorf("their status is %+v", result)
	}
	n.Kill()
	fail(t, withPeers[1:], "holds a cluster of one node")
}

func TestAnEmptiedNodeDoesNothingUntilItHasFoundItsCluster(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4})
	n := c.Nodes[0]
	n.Kill()
	c.Nodes[1].Pause()
	c.Nodes[2].Pause()
	must.Succeed(t, errors.Join(os.RemoveAll(n.DataDir), os.Remove(n.LogFile), n.ForgetWitness(), n.Start()))
	awaitLog(t, n, "serving")
	fail(t, reach(c, "accept-risk", "control", "--yes"), "yet to find its cluster")
	expectRefusal(t, n)
}

func TestAnEmptiedNodeThatStartsFirstTakesItsClustersShardCount(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4})
	for _, n := range c.Nodes {
		n.Kill()
	}
	n := c.Nodes[2]
	n.Argv[slices.Index(n.Argv, "--shards")+1] = "2"
	must.Succeed(t, errors.Join(os.RemoveAll(n.DataDir), os.Remove(n.LogFile), n.ForgetWitness(), n.Start()))
	awaitLog(t, n, "serving")
	devtest.Restart(t, c.Nodes[:2]...)
	must.Succeed(t, n.WaitReady(devtest.Context(t)))
	succeed(t, reach(c, "audit"))
}

func TestAFolderWithoutItsMapIsNotOpenedWithFewerShards(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4, Nodes: 1})
	n := c.Nodes[0]
	n.Kill()
	must.Succeed(t, errors.Join(os.Remove(filepath.Join(n.DataDir, "map")), os.Remove(filepath.Join(n.DataDir, "map.copy"))))
	fewer := slices.Clone(n.Argv[1:])
	fewer[slices.Index(fewer, "--shards")+1] = "2"
	fail(t, fewer, "give --shards as the cluster has them")
	devtest.Restart(t, n)
}
