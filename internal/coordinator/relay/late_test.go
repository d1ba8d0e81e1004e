package relay

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

func TestACallThatNodesReadLateBlamesNoClock(t *testing.T) {
	r := newRig(t, 3)
	r.config.Send = func(to cluster.NodeID, message []byte) {
		message = slices.Clone(message)
		r.After(limits.MaxBehind+time.Second, func() { must.Succeed(t, r.sessions[to].Handle(message)) })
	}
	c := r.prepare(true)
	c.Timeout = 10 * time.Second
	r.start(c)
	if r.Run(c.Timeout); !c.done || c.ClockDisputed() {
		t.Errorf("done: %v, with %+v", c.done, c.Values.At(0))
	}
}

func TestNodesThatKnowTheirOwnClocksToBeWrongDisputeNoStamp(t *testing.T) {
	r := newRig(t, 3)
	for _, s := range r.sessions {
		s.caller.Refusal = func() wire.Refusal { return wire.ClockSkew }
	}
	c := r.prepare(true)
	c.StampClock = r.host.Wall()
	r.start(c)
	if r.Run(time.Minute); !c.done || c.Outcome != answer.Refused || c.HasWrongStamp() {
		t.Errorf("done: %v, %s, with a wrong stamp: %v", c.done, c.Outcome, c.HasWrongStamp())
	}
}
