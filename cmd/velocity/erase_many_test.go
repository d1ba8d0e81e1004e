package main

import (
	"fmt"
	"sync"
	"testing"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestErasuresAtOnceDoNotEachProposeForEveryMap(t *testing.T) {
	t.Parallel()
	const callers = 60
	c := devtest.Start(t, devcluster.Options{Nodes: 1})
	logged := func() uint64 { return must.Get(c.Admin.Status(devtest.Context(t))).Control.Replicas[0].Applied }
	before := logged()
	var erasing sync.WaitGroup
	for i := range callers {
		erasing.Go(func() { // a call that is out of time on a busy machine proposes less, not more
			_, _ = c.Admin.Erase(devtest.Context(t), admin.EraseRequest{Fields: admin.Fields{"card": fmt.Sprint(i)}})
		})
	}
	erasing.Wait()
	stored := must.Get(c.Admin.Erasures(devtest.Context(t))).Stored
	if entries := logged() - before; stored == 0 || entries > 3*callers {
		t.Errorf("%d erasures took %d entries", stored, entries)
	}
}
