package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/testing/needs"
)

func TestADemotionEndsInAnyStepOfAMoveOfKeys(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for _, shards := range [][2]int{{1, 2}, {2, 1}} {
		for step := routing.Sending; step <= routing.Leaving; step++ {
			t.Run(fmt.Sprint(shards, step), func(t *testing.T) {
				r := beginResharding(t, shards[0], shards[1], false)
				r.reach(step)
				r.store()
				r.mustChangeMap(r.machines[0], func(next *cluster.Map) { next.Coverage.Demote(next.ID, r.Wall()) })
				r.Run(time.Second)
				r.release()
				if !r.RunUntil(func() bool { return r.newestMap().Coverage.Stopped() }, recoverWithin) || r.newestMap().Features.Routing.Step != step {
					t.Fatalf("the demotion waited until the step %v", r.newestMap().Features.Routing.Step)
				}
				r.mustChangeMap(r.machines[0], func(next *cluster.Map) { next.Coverage.Promote(next.ID, true, r.Wall()) })
				r.finish()
			})
		}
	}
}
