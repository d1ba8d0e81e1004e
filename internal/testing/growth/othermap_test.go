package growth

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestANodeWithAnotherMapOfTheSameVersionGetsTheClusters(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Features: featureFile(t, ""), Nodes: 6, Shards: 2})
	m := must.Get(c.Admin.Map(t.Context()))
	late := c.Nodes[slices.IndexFunc(c.Nodes, func(n *devcluster.Node) bool { return !slices.Contains(m.Control.Seats, m.NodeNamed(n.Name).ID) })]
	succeed(t, reach(c, "audit")) // the map has settled
	late.Kill()
	other := must.Get(c.Admin.Map(t.Context()))
	slices.Reverse(other.Control.Seats)
	must.Succeed(t, smallfile.Write(vfs.OS, filepath.Join(late.DataDir, "map"), other.Encode()))
	start(t, late)
	devtest.Eventually(t, func() error {
		if stored := must.Get(node.StoredMap(vfs.OS, late.DataDir)); stored.Version <= other.Version {
			return fmt.Errorf("the node still has its own version %d", stored.Version)
		}
		return nil
	})
}
