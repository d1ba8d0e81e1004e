package growth

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAcceptingAllRisksKeepsAChangeThatAnAbsentShardHas(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Features: featureFile(t, ""), Nodes: 6, Shards: 2})
	m := must.Get(c.Admin.Map(t.Context()))
	var seats, apart []*devcluster.Node
	for _, n := range c.Nodes {
		if slices.Contains(m.Control.Seats, m.NodeNamed(n.Name).ID) {
			seats = append(seats, n)
		} else {
			apart = append(apart, n)
		}
	}
	behind := seats[2]
	succeed(t, reach(c, "audit")) // every replica has caught up
	behind.Kill()
	succeed(t, reach(c, "features", "apply", featureFile(t, "amount")))
	applied := must.Get(c.Admin.Map(t.Context())).Features
	killAll(c)
	empty(t, seats[:2]...)
	start(t, seats...)
	acceptAll := func() devtest.Result { return devtest.Run(t, "accept-risk", "all", "--yes", "--addr", behind.Addr) }
	devtest.Eventually(t, func() error {
		if result := acceptAll(); !strings.Contains(result.Stdout, "nodes are down") {
			return fmt.Errorf("accept-risk gave %+v", result)
		}
		return nil
	})
	start(t, apart...)
	devtest.Eventually(t, func() error {
		acceptAll()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return c.Nodes[0].WaitReady(ctx)
	})
	if !must.Get(c.Admin.Map(t.Context())).Features.Matches(applied) {
		t.Error("the former features are back")
	}
}
