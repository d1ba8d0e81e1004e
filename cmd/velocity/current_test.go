package main

import (
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestANodeThatHasMissedChangesVouchesForNothing(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 3})
	ctx, behind := devtest.Context(t), c.Nodes[2]
	unchanged := must.Get(os.ReadFile(editedFeatures(t, "features:\n", "features:\n")))
	pay(t, c, "order", "erased", 1)
	behind.Kill()
	expectOutput(t, c, "erase card=erased --yes", 0)
	expectOutput(t, c, "features apply --no-wait "+editedFeatures(t, "features:\n", "features:\n"+addPair), 0)
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	must.Succeed(t, behind.Start())
	client := admin.NewClient(behind.Addr, nil, "")
	client.Patience = 0
	devtest.Eventually(t, func() error { _, err := client.Status(ctx); return err })

	if got, err := client.Erasures(ctx); err == nil {
		t.Errorf("it reports erasures: %+v", got)
	}
	if _, err := (transfer.Client{Addr: behind.Addr, Call: client.Call}).Cluster(ctx, current.ToRead); err == nil {
		t.Error("it gives an export its map")
	}
	if _, err := client.ApplyFeatures(ctx, unchanged, true); err == nil {
		t.Error("it confirms a return to the features that it still has")
	}

	devtest.Restart(t, c.Nodes[:2]...)
	expect(t, 0, "tombstones", "export", "events", "--addr", behind.Addr)
}

func TestDataCanBeReadWhileTheControlShardHasNoMajority(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Nodes: 9, Shards: 1})
	pay(t, c, "kept", "kept", 1)
	expectOutput(t, c, "erase card=erased --yes", 0)
	m := must.Get(c.Admin.Map(devtest.Context(t)))
	seats := m.Shards[0].Seats
	lost := slices.DeleteFunc(slices.Clone(m.Control.Seats), func(id cluster.NodeID) bool { return slices.Contains(seats[:2], id) })
	if len(lost) < cluster.Majority(len(m.Control.Seats)) {
		t.Fatalf("the control shard on %v can't lose its majority apart from the shard on %v", m.Control.Seats, seats)
	}
	for _, id := range lost {
		c.Nodes[id-1].Kill()
	}
	addr := "--addr=" + c.Nodes[seats[0]-1].Addr
	if backup := expect(t, 0, `"kept"`, "export", "events", addr); !strings.Contains(backup.Stdout, "tombstones") {
		t.Errorf("the backup lacks the erasure: %s", backup.Stdout)
	}
	expect(t, 0, "is 1", "explain", "card_auths_30d", "card=kept", addr)
}
