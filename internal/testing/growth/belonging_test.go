package growth

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func killAll(c *devcluster.Cluster) {
	for _, n := range c.Nodes {
		n.Kill()
	}
}

// replaceFolder makes a folder a copy of another.
func replaceFolder(t *testing.T, dir, source string) {
	t.Helper()
	must.Succeed(t, os.RemoveAll(dir))
	must.Succeed(t, os.CopyFS(dir, os.DirFS(source)))
}

// useFolder changes where a stopped node keeps its data.
func useFolder(t *testing.T, n *devcluster.Node, dir string) {
	left := devcluster.Node{DataDir: n.DataDir}
	t.Cleanup(func() { must.Succeed(t, left.ForgetWitness()) })
	n.Argv[slices.Index(n.Argv, n.DataDir)], n.DataDir = dir, dir
}

func TestAJoinedNodeDoesNotStartWithOtherSettings(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4})
	n, err := c.AddNode("")
	must.Succeed(t, err)
	devtest.Restart(t, n)
	n.Stop()
	secret := filepath.Join(t.TempDir(), "secret")
	must.Succeed(t, os.WriteFile(secret, []byte(strings.Repeat("ab", 32)), 0o600))
	args := slices.Clone(n.Argv[1:])
	fail(t, append(args, "--cluster", "another"), "but this node was given")
	args[slices.Index(args, "--secret-file")+1] = secret
	fail(t, args, "but this node was given")
	devtest.Restart(t, n)
}

func TestAFolderIsNotTrustedOnceItsCopyHasRunFromAnotherPath(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4})
	record(t, dial(t, c.Nodes[0]), 1)
	killAll(c)
	for _, n := range c.Nodes {
		replaceFolder(t, n.DataDir+".copy", n.DataDir)
		useFolder(t, n, n.DataDir+".copy")
	}
	devtest.Restart(t, c.Nodes...)
	record(t, dial(t, c.Nodes[0]), 10)
	killAll(c)

	mistaken := c.Nodes[:2]
	for _, n := range mistaken {
		useFolder(t, n, strings.TrimSuffix(n.DataDir, ".copy"))
		must.Succeed(t, errors.Join(os.Remove(n.LogFile), n.Start()))
	}
	for _, n := range mistaken {
		awaitLog(t, n, "serving")
	}
	stale := dial(t, c.Nodes[0])
	for range 3 {
		expectNoCount(t, stale)
	}
	for _, n := range mistaken {
		awaitLog(t, n, "older than this node last left it")
	}
}

func TestAMovedFolderKeepsItsProof(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4})
	record(t, dial(t, c.Nodes[0]), 3)
	for _, n := range c.Nodes[:2] {
		n.Kill()
	}
	for _, n := range c.Nodes[:2] {
		must.Succeed(t, os.Rename(n.DataDir, n.DataDir+".moved"))
		useFolder(t, n, n.DataDir+".moved")
	}
	devtest.Restart(t, c.Nodes[0]) // without its proof, it would need both others
	c.Nodes[2].Kill()
	devtest.Restart(t, c.Nodes[1])
	if got := count(devtest.Context(t), dial(t, c.Nodes[0])); got != 3 {
		t.Errorf("the count is %d", got)
	}
}

func TestAMajorityDoesNotServeFromFoldersThatItLeftBehind(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{})
	record(t, dial(t, c.Nodes[0]), 5)
	moved := c.Nodes[:2]
	witnesses := map[string][]byte{}
	for _, n := range moved { // another machine has no witness, and leaves this one's alone
		n.Kill()
		replaceFolder(t, n.DataDir+".left", n.DataDir)
		path := must.Get(witness.Paths(n.DataDir))[0]
		witnesses[path] = must.Get(os.ReadFile(path))
		must.Succeed(t, n.ForgetWitness())
	}
	devtest.Restart(t, moved...)
	record(t, dial(t, c.Nodes[0]), 10)
	killAll(c)

	for path, left := range witnesses {
		must.Succeed(t, os.WriteFile(path, left, 0o600))
	}
	for _, n := range moved {
		replaceFolder(t, n.DataDir, n.DataDir+".left")
		must.Succeed(t, n.Start())
	}
	awaitStatus(t, c, "n3 to return")
	expectNoCount(t, dial(t, c.Nodes[0]))
	must.Succeed(t, c.Nodes[2].Start())
	awaitStatus(t, c, "lost their data")
	expectNoCount(t, dial(t, c.Nodes[0]))
}

func TestViewsOfAnotherShardAreRebuilt(t *testing.T) {
	t.Parallel()
	const cards = 40
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 2})
	n, ctx := c.Nodes[0], devtest.Context(t)
	fields := func(i int) []client.Field { return []client.Field{client.Text("card", fmt.Sprint(i))} }
	caller := dial(t, n)
	for i := range cards {
		_, err := caller.Record(ctx, client.Event{ID: fmt.Sprint(i), Type: "auth", Fields: fields(i)})
		must.Succeed(t, err)
	}
	succeed(t, reach(c, "recompute"))
	n.Stop()
	first, second := filepath.Join(n.DataDir, "shards/0/views"), filepath.Join(n.DataDir, "shards/1/views")
	must.Succeed(t, errors.Join(os.Rename(first, first+".swap"), os.Rename(second, first), os.Rename(first+".swap", second)))
	devtest.Restart(t, n)
	caller = dial(t, n)
	for i := range cards {
		reply, err := caller.Counts(ctx, client.Query{Fields: fields(i)})
		must.Succeed(t, err)
		if f, _ := reply.Feature("card_auths_30d"); f.Status != client.OK || f.Value != 1 {
			t.Fatalf("card %d reads %+v", i, f)
		}
	}
}

func TestViewsFromABackupThatWentOnByItselfAreRebuilt(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 1, Shards: 1})
	n := c.Nodes[0]
	backup, forkedViews, views := n.DataDir+".backup", n.DataDir+".views", filepath.Join(n.DataDir, "shards/0/views")
	goOn := func(events, recomputes int) {
		record(t, dial(t, n), events)
		for range recomputes {
			record(t, dial(t, n), 1) // a retry, which only makes the log longer
			succeed(t, reach(c, "recompute"))
		}
		n.Stop()
	}
	goOn(1, 1)
	replaceFolder(t, backup, n.DataDir)
	devtest.Restart(t, n)
	goOn(3, 1)
	replaceFolder(t, forkedViews, views)

	replaceFolder(t, n.DataDir, backup)
	must.Succeed(t, n.ForgetWitness()) // as on another machine
	devtest.Restart(t, n)
	goOn(1, 30)
	replaceFolder(t, views, forkedViews)
	devtest.Restart(t, n)
	if got := count(devtest.Context(t), dial(t, n)); got != 1 {
		t.Errorf("the count is %d", got)
	}
}

// withFormerCluster returns a stopped cluster. Beside each node's folder is that of one with the same name and secret.
func withFormerCluster(t *testing.T) *devcluster.Cluster {
	t.Helper()
	c := devtest.Start(t, devcluster.Options{Shards: 2})
	record(t, dial(t, c.Nodes[0]), 7)
	foundAnother(t, c)
	record(t, dial(t, c.Nodes[0]), 2)
	killAll(c)
	return c
}

// foundAnother moves every folder aside, and founds a cluster of the same name, secret and addresses.
func foundAnother(t *testing.T, c *devcluster.Cluster) {
	t.Helper()
	killAll(c)
	for _, n := range c.Nodes {
		must.Succeed(t, errors.Join(os.Rename(n.DataDir, n.DataDir+".former"), n.ForgetWitness()))
	}
	start(t, c.Nodes...)
	succeed(t, reach(c, "init"))
	must.Succeed(t, c.WaitReady(devtest.Context(t)))
}

func TestALogFromElsewhereIsNeitherUsedNorDeleted(t *testing.T) {
	t.Parallel()
	c := withFormerCluster(t)
	n, other := c.Nodes[0], c.Nodes[1]
	for _, test := range []struct{ folder, source string }{
		{"wal", other.DataDir + "/wal"},
		{"wal", n.DataDir + ".former/wal"},
		{"shards/0/log", n.DataDir + "/shards/1/log"},
		{"shards/0/log", other.DataDir + "/shards/0/log"},
		{"shards/0", n.DataDir + ".former/shards/0"},
		{"shards/control", n.DataDir + ".former/shards/control"},
	} {
		dir, own := filepath.Join(n.DataDir, test.folder), filepath.Join(t.TempDir(), "own")
		replaceFolder(t, own, dir)
		replaceFolder(t, dir, test.source)
		must.Succeed(t, errors.Join(os.Remove(n.LogFile), n.Start()))
		awaitLog(t, n, "was made for something else")
		n.Kill()
		if kept, err := os.ReadDir(dir); len(kept) == 0 {
			t.Errorf("%s was deleted: %v", test.source, err)
		}
		replaceFolder(t, dir, own)
	}
	devtest.Restart(t, c.Nodes...)
	if got := count(devtest.Context(t), dial(t, n)); got != 2 {
		t.Errorf("with its own folders back, the count is %d", got)
	}
}
