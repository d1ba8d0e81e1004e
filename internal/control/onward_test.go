package control

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

func TestNodesLeaveTogetherThoughOneOfThemIsDown(t *testing.T) {
	c := newModelWithShards(t, 1, 3, 0, 3, 0)
	c.join(3)
	c.run(time.Minute)
	c.settle()
	n4, n5 := c.m.NodeNamed("n4").ID, c.m.NodeNamed("n5").ID
	c.down[n4], c.down[n5] = true, true
	c.run(5 * time.Second)
	if _, err := RemoveOnward(c.m, c, "n4"); !errors.Is(err, ErrRefused) {
		t.Errorf("with their shard down, got %v", err)
	}
	delete(c.down, n5)
	c.run(5 * time.Second)
	if _, err := RemoveOnward(c.m, c, "n5"); !errors.Is(err, ErrRefused) {
		t.Errorf("if the node that is down stays, got %v", err)
	}
	c.m = must.Get(RemoveOnward(c.m, c, "n4"))
	if c.settle(); len(c.m.Nodes) != 3 || len(c.m.Shards) != 1 {
		t.Errorf("%d nodes and %d shards are left", len(c.m.Nodes), len(c.m.Shards))
	}
}
