package relay

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

// A zonedRig has its caller and three of four nodes in one zone. While that is cut off, they flag each call after holding it.
type zonedRig struct {
	*rig
	cut, allFlag bool
	hold         time.Duration
	seen         int
}

const beyond cluster.NodeID = 1

func newZonedRig(t *testing.T) *zonedRig {
	r := &zonedRig{rig: newRig(t, 4)}
	next := r.layout.Next()
	for i := range next.Nodes[1:] {
		next.Nodes[1+i].Zone = r.config.Zone
	}
	r.SetMap(next)
	r.Run(time.Millisecond)
	return r
}

// readBurst takes 100 ms, and returns how many of its reads failed.
func (r *zonedRig) readBurst(size int, timeout, answerIn time.Duration) (failed int) {
	var calls []*sentCall
	for range size {
		c := r.prepare(true)
		c.Write, c.Groups, c.Timeout = false, 1<<r.layout.Features.Feature("card_auths_1m").Slot, timeout
		c.Begin(r.host)
		r.Start(&c.Call)
		calls = append(calls, c)
	}
	for range 100 {
		for r.Run(time.Millisecond); r.seen < len(r.taken); r.seen++ {
			if send := r.taken[r.seen]; r.allFlag || r.cut && send.node != beyond {
				r.After(min(r.hold, send.Timeout), func() { send.Refuse(answer.NoMajority) })
			} else {
				r.After(answerIn, send.succeed)
			}
		}
	}
	for _, c := range calls {
		if !c.done || c.Unanswered() {
			failed++
		}
	}
	return failed
}

func TestBurstsOfReadsLeaveACutOffZoneAndReturn(t *testing.T) {
	for _, hold := range []time.Duration{0, 250 * time.Millisecond} {
		for _, answerIn := range []time.Duration{0, 30 * time.Millisecond} { // the second is too slow for any hedge
			r := newZonedRig(t)
			burst := func() int { return r.readBurst(20, 50*time.Millisecond, answerIn) }
			for range 100 {
				burst()
			}
			r.cut, r.hold = true, hold
			failed := 0
			for i := range 100 {
				if lost := burst(); i >= keptLinks {
					failed += lost
				}
			}
			r.cut = false
			for range 50 {
				burst()
			}
			if next := r.choose(nil, r.host.Now()).id; failed > 0 || next == beyond {
				t.Errorf("flagged after %v and answered in %v, %d reads failed; after the cut they go to n%d", hold, answerIn, failed, next)
			}
		}
	}
}

func TestABurstThatANodeTurnsAwayIsAnsweredByAnother(t *testing.T) {
	r := newZonedRig(t)
	stopping := r.nodes[0].id
	r.sessions[stopping].caller.Refusal = func() wire.Refusal { return wire.NotServing }
	if failed := r.readBurst(200, time.Second, 0); failed > 0 || r.taken[0].node == stopping {
		t.Errorf("%d reads failed, and n%d took the first", failed, r.taken[0].node)
	}
}

func TestOneFlaggedBurstBeyondACutOffZoneSendsNoCallsBack(t *testing.T) {
	r := newZonedRig(t)
	burst := func() int { return r.readBurst(20, 50*time.Millisecond, 30*time.Millisecond) }
	for i := range 120 {
		r.cut, r.hold, r.allFlag = i >= 100, time.Second, i == 119
		burst()
	}
	r.allFlag = false
	if failed := burst() + burst(); failed > 0 {
		t.Errorf("%d reads failed afterwards", failed)
	}
}
