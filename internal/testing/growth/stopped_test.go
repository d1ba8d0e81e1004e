package growth

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// All seats move to three later nodes, which then fall silent. The first node starts on a copy from before, and can't know that.
func TestARiskIsNotAcceptedWhileSilentNodesMayBeRunningTheShard(t *testing.T) {
	t.Parallel()
	older := t.TempDir()
	c := movedToLaterNodes(t, "drain", func(c *devcluster.Cluster) {
		c.Nodes[0].Kill()
		must.Succeed(t, os.CopyFS(older, os.DirFS(c.Nodes[0].DataDir)))
		devtest.Restart(t, c.Nodes[0])
	})
	for _, n := range c.Nodes[3:] {
		n.Pause()
		defer n.Resume()
	}
	empty(t, c.Nodes[:3]...)
	must.Succeed(t, os.CopyFS(c.Nodes[0].DataDir, os.DirFS(older)))
	start(t, c.Nodes[:3]...)

	accept := func(more ...string) []string {
		return reach(c, append([]string{"accept-risk", "control", "0", "--yes"}, more...)...)
	}
	devtest.Eventually(t, func() error {
		result := devtest.Run(t, accept()...)
		if result.Code == 0 {
			t.Fatalf("accept-risk gave %+v", result)
		} else if !strings.Contains(result.Stdout, "--stopped n4,n5,n6") {
			return fmt.Errorf("accept-risk gave %+v", result)
		}
		return nil
	})
	fail(t, accept("--stopped=n4"), "no shard was resumed")
	fail(t, accept("--stopped=n4,n5,n7"), "n7")

	for _, n := range c.Nodes[3:] {
		n.Kill()
	}
	expectOutput(t, accept("--stopped=n4,n5,n6"), "Accepted the risk for 2 shards")
}
