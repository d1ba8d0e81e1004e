package relay

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

// recordRationed makes a hundred calls in turn, which nodes answer with their rations. It returns how many each took.
func (r *rig) recordRationed(t *testing.T, rations map[cluster.NodeID]admission.Ration) (took map[cluster.NodeID]int, refused int) {
	took = map[cluster.NodeID]int{}
	for range 100 {
		c := r.record()
		for _, send := range r.taken {
			took[send.node]++
			send.Ration = rations[send.node]
			send.succeed()
		}
		r.Run(time.Millisecond)
		if c.Outcome == answer.Refused {
			refused++
		}
		if !c.done || (c.Outcome == answer.Refused) != (len(r.taken) == 0) || c.Unanswered() != c.HasReason(answer.Overloaded) {
			t.Fatalf("a call with %d sends is %s, with %+v", len(r.taken), c.Outcome, c.Values.At(0))
		}
		r.taken = nil
	}
	return took, refused
}

func TestCallsBeyondARationGoToAnotherNodeOrAreRefusedUnsent(t *testing.T) {
	quarter, elsewhere := admission.Ration{Share: admission.WholeShare / 4}, admission.Ration{Shard: 7, Share: 1}
	for name, c := range map[string]struct {
		rations        map[cluster.NodeID]admission.Ration
		ofLastRelease  bool
		first, refused int // give or take the few that bring the rations
	}{
		"one node rations":           {rations: map[cluster.NodeID]admission.Ration{3: quarter}, first: 25},
		"all do":                     {rations: map[cluster.NodeID]admission.Ration{1: quarter, 2: quarter, 3: quarter}, first: 25, refused: 75},
		"all do, for another shard":  {rations: map[cluster.NodeID]admission.Ration{1: elsewhere, 2: elsewhere, 3: elsewhere}, first: 100},
		"a caller of 0.5 isn't told": {rations: map[cluster.NodeID]admission.Ration{3: quarter}, ofLastRelease: true, first: 100},
	} {
		r := newRig(t, 3)
		for _, s := range r.sessions {
			if !c.ofLastRelease {
				s.caller.Load = func() wire.Load { return wire.SteadyGateway }
			}
		}
		if took, refused := r.recordRationed(t, c.rations); took[3] < c.first || took[3] > c.first+3 || refused > c.refused || refused < c.refused-3 {
			t.Errorf("%s: the nodes took %v, and %d calls were refused", name, took, refused)
		}
		if took, _ := r.recordRationed(t, nil); took[3] < 97 {
			t.Errorf("%s: once the rations had ended, the nodes took %v", name, took)
		}
	}
}

func TestANodeWhoseShortCallsKeepTimingOutIsLeftAtTheSecond(t *testing.T) {
	r := newRig(t, 3)
	for _, want := range []cluster.NodeID{3, 3, 0} {
		c := r.prepare(true)
		c.Timeout = 1200 * time.Microsecond
		r.start(c)
		if send := r.taken[0]; (send.node == 3) != (want == 3) {
			t.Fatalf("a call went to n%d", send.node)
		}
		r.taken[0].Refuse(answer.Timeout)
		r.Run(time.Millisecond)
		r.taken = nil
	}
}
