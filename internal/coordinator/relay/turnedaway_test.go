package relay

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/hedge"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
)

func TestABurstThatOneNodeRefusesIsStoredThroughAnother(t *testing.T) {
	for _, reason := range []answer.Reason{answer.NoMajority, answer.CatchingUp} {
		r := newRig(t, 3)
		calls := r.recordMany(200)
		for _, send := range r.taken {
			send.Refuse(reason)
		}
		r.Run(time.Millisecond)
		for _, send := range r.taken[len(calls):] {
			send.succeed()
		}
		r.Run(time.Millisecond)
		if failed := slices.DeleteFunc(calls, func(c *sentCall) bool { return c.done && c.Outcome == answer.Stored }); len(failed) > 0 {
			t.Errorf("after %v from one node, %d events weren't stored", reason, len(failed))
		}
	}
}

func TestAnEventThatEveryNodeRefusesEndsAfterOneTryAtEach(t *testing.T) {
	r := newRig(t, 3)
	calls := r.recordMany(200)
	r.refuseAll(answer.NoMajority)
	waits := slices.ContainsFunc(calls, func(c *sentCall) bool { return !c.done || c.Outcome != answer.Refused })
	if waits || len(r.taken) != keptLinks*len(calls) {
		t.Errorf("%d events took %d sends; some aren't refused yet: %v", len(calls), len(r.taken), waits)
	}
}

func TestShedEventsAreNotOfferedToEveryNode(t *testing.T) {
	r := newRig(t, 3)
	calls := r.recordMany(200)
	r.refuseAll(answer.Overloaded)
	if again := len(r.taken) - len(calls); again != 1+len(calls)/hedge.AnswersPerHedge {
		t.Errorf("%d events took %d sends", len(calls), len(r.taken))
	}
}

// refuseAll goes on until no more sends come.
func (r *rig) refuseAll(reason answer.Reason) {
	for refused := 0; refused < len(r.taken); r.Run(time.Millisecond) {
		for ; refused < len(r.taken); refused++ {
			r.taken[refused].Refuse(reason)
		}
	}
}

func TestACallerHasALinkBeyondItsZone(t *testing.T) {
	r := newRig(t, 9)
	for i := range r.layout.Nodes {
		r.layout.Nodes[i].Zone = string("abc"[i%3])
	}
	var zones []string
	New(Config{Host: r.host, Map: r.layout, Zone: "a", Connect: func(id cluster.NodeID) { zones = append(zones, r.layout.Node(id).Zone) }}).Open()
	if len(zones) != keptLinks+1 || zones[keptLinks] == "a" {
		t.Errorf("it has links to the zones %v", zones)
	}
}
