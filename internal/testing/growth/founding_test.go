package growth

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// emptiedFirstNodes starts a cluster's first nodes on empty folders, while those that have its data are down.
func emptiedFirstNodes(t *testing.T) *devcluster.Cluster {
	t.Helper()
	c := movedToLaterNodes(t, "drain", func(*devcluster.Cluster) {})
	killAll(c)
	empty(t, c.Nodes[:3]...)
	start(t, c.Nodes[:3]...)
	awaitStatus(t, c, "3 of 3 up")
	return c
}

// shortly outlasts the founding of a cluster on a machine that isn't busy.
func shortly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func expectNotReady(t *testing.T, n *devcluster.Node) {
	t.Helper()
	if n.WaitReady(shortly(t)) == nil {
		t.Fatalf("%s serves a new cluster, whose counts are all 0", n.Name)
	}
}

func expectRefusal(t *testing.T, n *devcluster.Node) {
	t.Helper()
	event := strings.NewReader(`{"id": "a", "type": "auth", "fields": {"card": "c"}}`)
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+n.Addr+"/v1/events", event))
	response, err := http.DefaultClient.Do(request)
	must.Succeed(t, err)
	defer response.Body.Close()
	reply := string(must.Get(io.ReadAll(response.Body)))
	if !strings.Contains(reply, `"refused"`) || !strings.Contains(reply, "catching_up") || strings.Contains(reply, `"ok"`) {
		t.Errorf("the reply is %s", reply)
	}
}

func TestEmptiedFirstNodesWaitForTheirCluster(t *testing.T) {
	t.Parallel()
	c := emptiedFirstNodes(t)
	expectNotReady(t, c.Nodes[0])
	expectRefusal(t, c.Nodes[0])
	awaitStatus(t, c, "velocity init")
	start(t, c.Nodes[3:]...)
	awaitCount(t, c.Nodes[0], 5)
}

func TestASecondClusterStopsAnsweringWhenTheFirstCalls(t *testing.T) {
	t.Parallel()
	c := emptiedFirstNodes(t)
	succeed(t, reach(c, "init"))
	mistaken := dial(t, c.Nodes[0])
	start(t, c.Nodes[3:]...)
	for _, n := range c.Nodes[:3] {
		awaitLog(t, n, "founded by mistake")
	}
	expectNoCount(t, mistaken)
	awaitCount(t, c.Nodes[3], 5)
}

func TestInitChangesNothingOnAFoundedCluster(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	record(t, dial(t, c.Nodes[0]), 5)
	empty(t, c.Nodes[0])
	start(t, c.Nodes[0])
	if result := devtest.Run(t, reach(c, "init")...); result.Code != 0 || !strings.Contains(result.Stdout, "founded already") {
		t.Errorf("init gave %+v", result)
	}
	awaitCount(t, c.Nodes[0], 5)
}

func TestInitNeedsEveryNodeEmptyAndAlike(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	last := c.Nodes[2]
	killAll(c)
	empty(t, c.Nodes[:2]...)
	start(t, c.Nodes[:2]...)
	awaitStatus(t, c, "2 of 3 up")
	fail(t, reach(c, "init", "--timeout=3s"), "waiting for n3")

	for _, name := range []string{"map", "map.copy", "shards/control"} {
		must.Succeed(t, os.RemoveAll(filepath.Join(last.DataDir, name)))
	}
	start(t, last)
	awaitStatus(t, c, "3 of 3 up")
	fail(t, reach(c, "init", "--timeout=3s"), "whose data n3 has")

	empty(t, last)
	last.Argv = append(last.Argv, "--shards=2")
	start(t, last)
	fail(t, reach(c, "init"), "n1 and n3 have different")
	expectRefusal(t, c.Nodes[0])

	for _, n := range c.Nodes[:2] { // until init, a restart takes the new settings
		n.Kill()
		n.Argv = append(n.Argv, "--shards=2")
		start(t, n)
	}
	succeed(t, reach(c, "init"))
	awaitStatus(t, c, "2 ok")
}

func TestDevFoundsOnlyANewFolder(t *testing.T) {
	t.Parallel()
	first := devtest.Start(t, devcluster.Options{})
	empty(t, first.Nodes...)
	first.Stop()
	again := must.Get(devcluster.New(devcluster.Options{Dir: first.Dir, Binary: devtest.Binary(t)}))
	defer again.Stop()
	if again.Start(shortly(t)) == nil {
		t.Error("the emptied nodes serve a new cluster, whose counts are all 0")
	}
}

// Wherever the loss falls, init either founds the cluster or says how to.
func TestInitEndsThoughDisksAreLostMeanwhile(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			c := devtest.Start(t, devcluster.Options{})
			startEmpty := func(nodes ...*devcluster.Node) {
				empty(t, nodes...)
				start(t, nodes...)
			}
			startEmpty(c.Nodes...)
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			lost := false
			_, err := c.Admin.Init(ctx, admin.InitOptions{NoOthers: true}, func(forWhat string) error {
				if !lost && forWhat == "every shard to start" {
					lost = true
					time.Sleep(after)
					startEmpty(c.Nodes[1:]...)
				}
				return nil
			})
			if err == nil {
				return
			} else if !strings.Contains(err.Error(), "empty every node's folder") {
				t.Fatal(err)
			}
			t.Log(err)
			startEmpty(c.Nodes...)
			succeed(t, reach(c, "init"))
		})
	}
}

func TestASecondInitWithTheSameCredentialsNeedsAgain(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{TLS: true})
	emptyAll := func() {
		killAll(c)
		empty(t, c.Nodes...)
		start(t, c.Nodes...)
	}
	emptyAll()
	expectOutput(t, reach(c, "init"), "Founded a new cluster")
	empty(t, c.Nodes[0])
	start(t, c.Nodes[0])
	expectOutput(t, reach(c, "init"), "founded already")

	emptyAll()
	fail(t, reach(c, "init"), "add --again")
	expectNotReady(t, c.Nodes[0])
	expectOutput(t, reach(c, "init", "--again"), "Founded a new cluster")
	emptyAll()
	expectOutput(t, reach(c, "init", "--standby"), "Founded a standby")
}

func TestInitNotesAClusterThatWasFoundedWithoutANote(t *testing.T) {
	t.Parallel()
	c, notes := devtest.Start(t, devcluster.Options{}), "--note-dir="+t.TempDir()
	expectOutput(t, reach(c, "init", notes), "founded already")
	killAll(c)
	empty(t, c.Nodes...)
	start(t, c.Nodes...)
	fail(t, reach(c, "init", notes), "add --again")
}

func TestAClusterThatAwaitsItsHistoryFlagsItsWindowsUntilThatIsImported(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	killAll(c)
	empty(t, c.Nodes...)
	start(t, c.Nodes...)
	fail(t, reach(c, "init", "--awaiting-history", "--standby"), "can't be used together")
	expectOutput(t, reach(c, "init", "--awaiting-history"), "awaits its history")

	caller := must.Get(client.Dial(devtest.Context(t), client.Options{Addrs: c.Addrs()}))
	defer caller.Close()
	record := func() (count client.Feature) {
		devtest.Eventually(t, func() error {
			reply := must.Get(caller.Record(t.Context(), client.Event{ID: "live", Type: "auth", Fields: []client.Field{client.Text("card", "c")}}))
			if count, _ = reply.Feature("card_auths_1h"); reply.Outcome != client.Stored {
				return reply.Err()
			}
			return nil
		})
		return count
	}
	if got := record(); got.Status == client.OK || got.Reason != client.Backfilling {
		t.Errorf("without its history it says %+v", got)
	}
	killAll(c)
	devtest.Restart(t, c.Nodes...)
	if got := record(); got.Status == client.OK {
		t.Errorf("after a restart it says %+v", got)
	}

	history := filepath.Join(t.TempDir(), "history.csv")
	row := "old,auth," + time.Now().Add(-10*time.Minute).Format(time.RFC3339) + ",c,d,10.0.0.1,m,a,1"
	must.Succeed(t, os.WriteFile(history, []byte("id,type,time,card,device,ip,merchant,account,amount\n"+row+"\n"), 0o600))
	succeed(t, reach(c, "import", "--complete", history))
	devtest.Eventually(t, func() error {
		if got := record(); got.Status != client.OK || got.Value != 2 {
			return fmt.Errorf("with its history it says %+v", got)
		}
		return nil
	})
}
