package sim

import (
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
)

// A stop is a time in which the cluster is known to be a standby. It begins once a demotion has ended, when another cluster
// may be promoted, and ends when the operator first asks for a promotion of this one.
type stop struct{ from, to time.Duration }

// takeTurns demotes and promotes the cluster again and again, and leaves it active.
func (op *operator) takeTurns(end time.Duration) {
	change := func(term uint64, c control.CoverageChange) {
		op.changeMap(func(next *cluster.Map) {
			c.GoBy(control.Basis{Term: term, Incarnation: next.Incarnation()})
			if changed, _ := c.Apply(next, op.Wall()); changed != nil { // one that comes too late is refused
				next.Coverage = changed.Coverage
			}
		})
	}
	var look func()
	var term uint64
	promoteAt := never
	look = func() {
		t, l := op.newestMap().Coverage, &op.ledger
		if t.Term > term {
			term, promoteAt = t.Term, never
		}
		switch now := op.Now(); {
		case t.Standby == nil && op.chance(0.1) && now < end: // a paused node may propose it much later
			change(term, new(control.Demote))
		case t.Stopped() && t.Term == term && promoteAt == never: // the only node that runs may have a map from before a promotion
			promoteAt = now + op.upTo(3*time.Second)
			l.stops = append(l.stops, stop{now, promoteAt})
		case now >= promoteAt:
			change(term, &control.Promote{Claimed: true})
		}
		op.After(100*time.Millisecond, look)
	}
	look()
}

// checkStopped holds a request that lies within a stop to what a standby promises.
func (l *ledger) checkStopped(r *request) {
	for _, s := range l.stops {
		if r.began < s.from || l.Now() >= s.to {
			continue
		}
		if r.Outcome == answer.Stored {
			l.broke("a standby stored an event")
		}
		for _, v := range r.featureValues() {
			if v.Status == answer.OK || v.Status == answer.Stale && l.Now()-v.Age > s.from {
				l.broke("a standby vouched for what another cluster may have taken: %+v", v)
			}
		}
	}
}
