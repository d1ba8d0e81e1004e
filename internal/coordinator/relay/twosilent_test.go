package relay

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
)

func TestABurstGetsPastTwoSilentNodes(t *testing.T) {
	for _, size := range []int{10, 100, 1000} {
		r := newRig(t, 5)
		calls, running, seen := r.recordMany(size), r.nodes[2].id, 0
		for range 300 {
			for r.Run(time.Millisecond); seen < len(r.taken); seen++ {
				if r.taken[seen].node == running {
					r.taken[seen].succeed()
				}
			}
		}
		if waiting := slices.DeleteFunc(calls, func(c *sentCall) bool { return c.done && c.Outcome == answer.Stored }); len(waiting) > 0 {
			t.Errorf("%d of %d events weren't stored", len(waiting), size)
		}
	}
}

func TestABurstGetsPastSilentNodesThoughAnswersAreSlow(t *testing.T) {
	for silent := 1; silent <= 2; silent++ {
		r := newRig(t, 5)
		calls, seen := r.recordMany(1000), 0
		for range 1000 {
			for r.Run(time.Millisecond); seen < len(r.taken); seen++ {
				if send := r.taken[seen]; !slices.Contains(r.nodes[:silent], r.node(send.node)) {
					r.After(150*time.Millisecond, send.succeed)
				}
			}
		}
		if failed := slices.DeleteFunc(calls, func(c *sentCall) bool { return c.Outcome == answer.Stored }); len(failed) > 0 {
			t.Errorf("with %d silent, %d events weren't stored", silent, len(failed))
		}
	}
}
