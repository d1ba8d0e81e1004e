package growth

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestTheLastReleaseIsUpgradedOneNodeAtATimeAndCanGoBack(t *testing.T) {
	t.Parallel()
	last, own := devtest.LastRelease.Binary(t), devtest.Binary(t)
	c := devtest.Start(t, devcluster.Options{Binary: last})
	const events = 7
	ownClient := dial(t, c.Nodes[0])
	record(t, ownClient, events)
	// operate has every kind of file and most kinds of log entry written, by the commands of some release.
	operate := func(binary, shards string, active version.Cluster) {
		t.Helper()
		for _, args := range [][]string{{"shards", shards}, {"erase", "card=unused-" + shards, "--yes", "--wait"}, {"recompute"}, {"audit"}} {
			if output, err := exec.CommandContext(devtest.Context(t), binary, reach(c, args...)...).CombinedOutput(); err != nil {
				t.Fatalf("%v: %v\n%s", args, err, output)
			}
		}
		if got, m := count(devtest.Context(t), ownClient), must.Get(c.Admin.Map(t.Context())); got != events || m.Active != active {
			t.Fatalf("the count is %d under cluster version %d", got, m.Active)
		}
	}
	underLoadFrom(t, last, c, func() {
		roll(t, own, c.Nodes[1:]...)
		fail(t, reach(c, "upgrade", "finish"), "n1 runs an earlier one")
		operate(last, "2", version.Oldest().Cluster)
		roll(t, own, c.Nodes[0])
		operate(own, "1", version.Oldest().Cluster)
		expired := filepath.Join(t.TempDir(), "expired.jsonl") // which leaves a note in the definitions
		must.Succeed(t, os.WriteFile(expired, []byte(`{"id": "old", "type": "auth", "time": "2020-01-01T00:00:00Z", "fields": {"card": "c"}}`), 0o600))
		succeed(t, reach(c, "import", expired))
		roll(t, last, c.Nodes...)
		operate(last, "1", version.Oldest().Cluster)
		roll(t, own, c.Nodes...)
		succeed(t, reach(c, "upgrade", "finish"))
		operate(own, "1", version.Newest().Cluster)

		first := c.Nodes[0]
		first.Stop()
		first.Argv[0] = last
		must.Succeed(t, errors.Join(os.Remove(first.LogFile), first.Start()))
		awaitThat(t, "the last release stops", func() bool { return !first.Running() && hasLogged(first, "run a later release") })
		roll(t, own, c.Nodes[:2]...)
	})
}
