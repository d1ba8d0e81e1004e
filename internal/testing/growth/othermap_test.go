package growth

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestANodeWithAnotherMapOfTheSameVersionIsRefusedAndFlagged(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Features: featureFile(t, ""), Nodes: 6, Shards: 2})
	m := must.Get(c.Admin.Map(t.Context()))
	late := c.Nodes[slices.IndexFunc(c.Nodes, func(n *devcluster.Node) bool { return !slices.Contains(m.Control.Seats, m.NodeNamed(n.Name).ID) })]
	succeed(t, reach(c, "audit")) // the map has settled
	late.Kill()
	other := must.Get(c.Admin.Map(t.Context()))
	slices.Reverse(other.Control.Seats)
	other.Stamps = other.Stamps[:len(other.Stamps)-1]
	other = other.Stamped()
	must.Succeed(t, smallfile.Write(vfs.OS, filepath.Join(late.DataDir, "map"), other.Encode()))
	start(t, late)
	awaitThat(t, "the cluster records the fork", func() bool { return must.Get(c.Admin.Map(t.Context())).ForkLastMet() != 0 })
	awaitThat(t, "the node says so", func() bool { return strings.Contains(late.LogTail(), "another history") })
	if stored := must.Get(node.StoredMap(vfs.OS, late.DataDir)); stored.Edition() != other.Edition() {
		t.Errorf("the node has gone from its own map %d to %d", other.Version, stored.Version)
	}
}
