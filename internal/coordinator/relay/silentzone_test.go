package relay

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/hedge"
)

func TestACallerWithNoTimeToHedgeLosesOneCallToASilentZone(t *testing.T) {
	r := newZonedRig(t)
	failures := func(silent bool) (failed int) {
		for range 10 {
			c := r.record()
			for range 140 {
				for r.Run(10 * time.Millisecond); r.seen < len(r.taken); r.seen++ {
					if send := r.taken[r.seen]; !silent || send.node == beyond {
						r.After(c.Timeout*6/10, send.succeed)
					}
				}
			}
			if c.Unanswered() {
				failed++
			}
		}
		return failed
	}
	if before, after := failures(false), failures(true); before > 0 || after > 1 {
		t.Errorf("%d calls failed before the zone fell silent, and %d after", before, after)
	}
}

func TestWithOneZoneAFailedCallPutsOnlyItsOwnNodeLast(t *testing.T) {
	r := newRig(t, 3)
	for _, n := range r.nodes {
		n.zone = "only"
	}
	r.record()
	r.taken[0].succeed()
	r.Run(time.Millisecond)
	c := r.prepare(true)
	c.Timeout = hedge.LeastPatience / 2
	r.start(c)
	r.Run(hedge.FirstPatience)
	if next := r.choose(nil, r.host.Now()).id; !c.done || next == r.taken[0].node {
		t.Errorf("the next call goes to n%d", next)
	}
}
