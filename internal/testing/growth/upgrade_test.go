package growth

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// roll restarts nodes in turn with a binary.
func roll(t *testing.T, binary string, nodes ...*devcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		n.Stop()
		n.Argv[0] = binary
		devtest.Restart(t, n)
	}
}

func hasLogged(n *devcluster.Node, text string) bool {
	return strings.Contains(string(must.Get(os.ReadFile(n.LogFile))), text)
}

func awaitThat(t *testing.T, what string, holds func() bool) {
	t.Helper()
	devtest.Eventually(t, func() error {
		if !holds() {
			return fmt.Errorf("it never was so that %s", what)
		}
		return nil
	})
}

func TestTheNextRelease(t *testing.T) {
	t.Parallel()
	next := buildNextRelease(t)
	t.Run("is rolled out, back and out again under load from this one's client", func(t *testing.T) {
		c := devtest.Start(t, devcluster.Options{Shards: 2, TLS: true})
		underLoad(t, c, func() {
			tryAndGoBack(t, c, next)
			upgrade(t, c, next)
		})
	})
	t.Run("founds a cluster with its own formats", func(t *testing.T) {
		c := must.Get(devcluster.New(devcluster.Options{Binary: next, Dir: t.TempDir(), Nodes: 1, Memory: 512 << 20}))
		defer func() { must.Succeed(t, c.Destroy()) }()
		must.Succeed(t, c.Nodes[0].Start())
		must.Get(exec.CommandContext(devtest.Context(t), next, reach(c, "init")...).Output())
		if active := must.Get(c.Admin.Map(t.Context())).Active; active != version.Newest().Cluster+1 {
			t.Errorf("cluster version %d is active", active)
		}
	})
}

func tryAndGoBack(t *testing.T, c *devcluster.Cluster, next string) {
	hasLaterMember := func() bool {
		return strings.Contains(string(must.Get(c.Admin.Map(t.Context())).Encode()), `"later":"kept"`)
	}
	roll(t, next, c.Nodes[1:]...)
	fail(t, reach(c, "upgrade", "finish"), "n1 runs an earlier one")
	if status := devtest.Run(t, reach(c, "status")...).Stdout; !strings.Contains(status, "2 of 3 nodes run a newer release") {
		t.Errorf("the status is:\n%s", status)
	}
	roll(t, next, c.Nodes[0])
	awaitThat(t, "the map has the new member", hasLaterMember)
	succeed(t, reach(c, "recompute"))

	roll(t, devtest.Binary(t), c.Nodes...)
	succeed(t, reach(c, "audit"))
	joined := join(t, c, "") // this release makes the next maps
	if !hasLaterMember() {
		t.Error("this release has dropped the member of the map that it doesn't know")
	}
	joined.Kill()
	fail(t, reach(c, "upgrade", "finish"), joined.Name+" is down")
	devtest.Restart(t, joined)
	for _, n := range c.Nodes {
		if hasLogged(n, "next release: run") || hasLogged(n, "next release: entry") {
			t.Errorf("%s wrote new formats before the upgrade was finished", n.Name)
		}
	}
}

func upgrade(t *testing.T, c *devcluster.Cluster, next string) {
	roll(t, next, c.Nodes...)
	succeed(t, reach(c, "upgrade", "finish"))
	succeed(t, reach(c, "upgrade", "finish"))
	first := c.Nodes[0]
	for _, format := range []string{"link", "entry", "run"} {
		awaitThat(t, "the new "+format+" is in use", func() bool { return hasLogged(first, "next release: "+format) })
	}

	first.Stop()
	first.Argv[0] = devtest.Binary(t)
	for _, folder := range []string{"its own", "an empty"} {
		must.Succeed(t, errors.Join(os.Remove(first.LogFile), first.Start()))
		awaitThat(t, "the earlier release stops on "+folder+" folder", func() bool { return !first.Running() && hasLogged(first, "run a later release") })
		must.Succeed(t, os.RemoveAll(first.DataDir))
	}
	roll(t, next, c.Nodes[:2]...)
}
