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
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// A fork is a cluster of three whose folders have been copied, so that it can go back to them.
type fork struct {
	t      *testing.T
	c      *devcluster.Cluster
	first  []*devcluster.Node
	stored int64 // events, in either history
}

func newFork(t *testing.T) *fork {
	c := devtest.Start(t, devcluster.Options{Features: featureFile(t, ""), Shards: 1})
	f := &fork{t: t, c: c, first: c.Nodes[:3:3]}
	f.store(2)
	killAll(c)
	for _, n := range f.first {
		replaceFolder(t, n.DataDir+".copy", n.DataDir)
	}
	devtest.Restart(t, f.first...)
	return f
}

func (f *fork) store(events int) {
	f.t.Helper()
	caller := dial(f.t, f.first[2])
	defer caller.Close()
	for range events {
		f.stored++
		e := client.Event{ID: fmt.Sprint(f.stored), Type: "auth", Fields: []client.Field{client.Text("card", "A")}}
		devtest.Eventually(f.t, func() error {
			_, err := caller.Record(devtest.Context(f.t), e)
			return err
		})
	}
}

// goBack starts only the first three nodes, on their copies. Each one's newer folder is put beside its own.
func (f *fork) goBack() {
	killAll(f.c)
	for _, n := range f.first {
		must.Succeed(f.t, errors.Join(os.Rename(n.DataDir, n.DataDir+".newer"), os.Rename(n.DataDir+".copy", n.DataDir), n.ForgetWitness()))
	}
	devtest.Restart(f.t, f.first...)
}

// awaitFlag waits until status and both sides' logs tell of the fork, and then requires that no node calls the count ok.
func (f *fork) awaitFlag(other *devcluster.Node) {
	t, kept := f.t, f.first[2]
	t.Helper()
	awaitThat(t, "both sides tell of the fork", func() bool {
		said := []string{devtest.Run(t, "status", "--addr", kept.Addr).Stdout, other.LogTail(), f.first[0].LogTail() + f.first[1].LogTail() + kept.LogTail()}
		return !slices.ContainsFunc(said, func(s string) bool { return !strings.Contains(s, "velocity salvage") })
	})
	f.store(1)
	for _, n := range []*devcluster.Node{kept, other} {
		if values, _ := okValues("http://"+n.Addr+"/v1/counts", `{"fields": {"card": "A"}}`); len(values) > 0 { // a failure gives no value
			t.Fatalf("%s calls %v ok, and %d is right", n.Name, values, f.stored)
		}
	}
}

// salvage has a node hand its events back, and then requires all of both histories.
func (f *fork) salvage(n *devcluster.Node) {
	t, kept := f.t, f.first[2]
	t.Helper()
	n.Kill()
	succeed(t, []string{"salvage", n.DataDir, "--addr", kept.Addr})
	devtest.Restart(t, n)
	awaitThat(t, "the logs are handed back", func() bool {
		return len(must.Get(filepath.Glob(filepath.Join(n.DataDir, "shards", "kept", "[0-9]*")))) == 0
	})
	acceptLoss(t, f.c)
	awaitValue(t, dial(t, n), "A", "card_n", f.stored)
	succeed(t, reach(f.c, "audit"))
}

func TestANewerDiskOfAnotherHistoryFlagsEveryValueUntilItIsSalvaged(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	f.store(20)
	succeed(t, reach(f.c, "erase", "card=Y", "--yes")) // which makes a map
	f.goBack()
	f.store(3)
	newer := f.first[0]
	newer.Kill()
	replaceFolder(t, newer.DataDir, newer.DataDir+".newer")
	must.Succeed(t, newer.Start())
	f.awaitFlag(newer)
	f.salvage(newer)
}

func TestALostJoinerWhoseIDWasGivenAgainFlagsEveryValueAndIsSalvaged(t *testing.T) {
	t.Parallel()
	f := newFork(t)
	lost := join(t, f.c, "")
	succeed(t, reach(f.c, "node", "drain", f.first[0].Name))
	id := must.Get(f.c.Admin.Map(t.Context())).NodeNamed(lost.Name).ID
	f.store(20)
	succeed(t, reach(f.c, "audit")) // every replica has saved the events
	f.goBack()
	later := join(t, f.c, "")
	if given := must.Get(f.c.Admin.Map(t.Context())).NodeNamed(later.Name).ID; given != id {
		t.Fatalf("the two joiners have the ids %d and %d", id, given)
	}
	later.Kill() // one machine has one witness for each id
	must.Succeed(t, lost.Start())
	f.awaitFlag(lost)
	lost.Kill()
	devtest.Restart(t, later)
	f.salvage(lost)
}
