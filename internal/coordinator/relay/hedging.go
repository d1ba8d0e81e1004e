package relay

import (
	"slices"
	"time"
)

// A late call is hedged freely once its node has been outrun: it is silent, while another has answered a later send.
// Until then the whole cluster may be slow, and a crowd's hedges would keep it so. Such a hedge takes from a small budget.
// See journal/hedging.md.

// patience returns how long a send may go unanswered before it is hedged, out of the time that its call has left.
func (r *Relay) patience(left, now time.Duration) time.Duration {
	away := 0
	for _, n := range r.nodes {
		if n.link == down || n.outrun {
			away++
		}
	}
	hurried := r.tail.Hurried(left)
	switch usual := r.tail.Usual(); {
	case 3*away >= len(r.nodes): // an answer now needs all the other nodes, so a hedge seldom helps, and they have no time for it
		return 4 * usual
	case r.tail.Stalled(now): // this may be another short stall of every disk
		return min(2*usual, hurried)
	default: // new calls leave the node a little sooner, and may make the hedge free
		return min(usual+usual/5, hurried)
	}
}

// leaveOutrun is called when a send has had a whole answer. It finds the nodes that this send has outrun, and hedges their
// calls.
func (r *Relay) leaveOutrun(won *send, now time.Duration) {
	for _, n := range r.nodes {
		late := won.hedge || now-n.silentSince > r.tail.Usual()
		if n.outrun || !n.owes() || n.silentSince >= won.at || !late {
			continue
		}
		n.outrun = true
		if won.hedge {
			r.hedges.Refund()
		}
		for _, s := range n.sends[n.head:] {
			if s.hedge {
				r.hedges.Refund()
			}
			if s.errand != nil && s.errand.waitsInVain() {
				r.advance(s.errand, now)
			}
		}
	}
}

// waitsInVain reports that every node that has the call has been outrun.
func (e *errand) waitsInVain() bool {
	return len(e.pending) > 0 && !slices.ContainsFunc(e.pending, func(p pending) bool { return !p.node.outrun })
}
