package sim

import (
	"testing"
	"time"
)

// Three attempts that each reach another pair of replicas can arrive in a circle, in which each has seen only one other.
// Where keys are left, one of them takes its values from the replica that has seen all three, so that alone wouldn't show the rule.
func TestRuleAStrictAttemptIsReadAfterItIsStored(t *testing.T) {
	for _, keepsAll := range []bool{true, false} {
		calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, KeepsAllKeys: keepsAll}).attemptInCircles()
	}
}

func (w *world) attemptInCircles() {
	callers := []*caller{newCaller(w), newCaller(w), newCaller(w)}
	w.gentle = false
	for i, c := range callers {
		c.reachOnly(w.machines[i], w.machines[(i+1)%3])
	}
	for range 100 {
		g := w.ledger.addGroup()
		g.strict = true
		for _, c := range callers {
			_, a := w.ledger.newAttempt()
			a.keys = [keyFields]int{}
			r := &request{group: g, attempt: a}
			r.Write, r.Strict = true, true
			b, head := w.traffic.describe(r, a.time)
			w.traffic.submit(c, r, b, head, func(*request) {})
		}
		w.Run(50 * time.Millisecond)
	}
}
