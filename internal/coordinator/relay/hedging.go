package relay

import (
	"math/bits"
	"slices"
	"time"
)

// A late call is hedged freely once its node has been outrun: it is silent, while another has answered a later send.
// Until then the whole cluster may be slow, and a crowd's hedges would keep it so. Such a hedge takes from a small budget.
// See journal/hedging.md.

const (
	tailMemory  = 64
	stallMemory = time.Minute
	// firstPatience is for a caller that has had no answer yet. Sooner than leastPatience, a hedge would seldom win.
	firstPatience = 5 * time.Millisecond
	leastPatience = 2 * time.Millisecond
)

// A tail tells how long an answer may take before it is late.
type tail struct {
	mean, deviation time.Duration
	samples         time.Duration // up to tailMemory
	stallsUntil     time.Duration // stallMemory after the last late answer
}

// usual is how long a prompt answer may take.
func (t *tail) usual() time.Duration {
	if t.samples == 0 {
		return firstPatience
	}
	return max(2*t.mean+4*t.deviation, leastPatience)
}

// note takes an answer's time. A late one counts as just late, so that one pause doesn't make the caller slow to notice the next.
func (t *tail) note(took, now time.Duration) {
	if took > t.usual() {
		t.stallsUntil = now + stallMemory
	}
	off := min(took, t.usual()) - t.mean
	t.samples = min(t.samples+1, tailMemory)
	t.mean += off / t.samples
	if t.samples > 1 {
		t.deviation += (off.Abs() - t.deviation) / t.samples
	}
}

// patience returns how long a send may go unanswered before it is hedged, out of the time that its call has left.
func (r *Relay) patience(left, now time.Duration) time.Duration {
	away := 0
	for _, n := range r.nodes {
		if n.link == down || n.outrun {
			away++
		}
	}
	switch usual := r.tail.usual(); {
	case 3*away >= len(r.nodes): // an answer now needs all the other nodes, so a hedge seldom helps, and they have no time for it
		return 4 * usual
	case now < r.tail.stallsUntil: // this may be another short stall of every disk
		return min(2*usual, left/2)
	default: // new calls leave the node a little sooner, and may make the hedge free
		return min(usual+usual/5, left/2)
	}
}

// leaveOutrun follows a whole answer to a send. It finds the nodes that this send has outrun, and hedges their calls.
func (r *Relay) leaveOutrun(won *send, now time.Duration) {
	for _, n := range r.nodes {
		late := won.hedge || now-n.silentSince > r.tail.usual()
		if n.outrun || !n.owes() || n.silentSince >= won.at || !late {
			continue
		}
		n.outrun = true
		if won.hedge {
			r.hedges.refund()
		}
		for _, s := range n.sends[n.head:] {
			if s.hedge {
				r.hedges.refund()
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

// A budget limits the hedges that may gain nothing. Each adds to a debt, which prompt answers pay off.
type budget struct {
	debt int // in answers
}

const (
	// callsPerHedge prompt answers pay for one hedge.
	callsPerHedge = 10
	// freeHedges is the most that a caller with few calls may owe.
	freeHedges = 4
)

// hedgeLimit returns how many hedges a caller may owe: one for every ten calls in flight, and a few that grow with the call's wait.
// So a short stall of the whole cluster costs one hedge from each caller, and a call that waits on still gets its own.
func (r *Relay) hedgeLimit(e *errand, now time.Duration) int {
	doublings := bits.Len(uint((now - e.call.Began()) / (2 * r.tail.usual())))
	return min(1+doublings, freeHedges) + len(r.active)/callsPerHedge
}

// spend reports whether a hedge may go, which it may while less than the limit is owed.
func (b *budget) spend(limit int) bool {
	if b.debt >= limit*callsPerHedge {
		return false
	}
	b.debt += callsPerHedge
	return true
}

// earn follows a prompt answer.
func (b *budget) earn() { b.debt = max(b.debt-1, 0) }

// refund is for a hedge that has outrun a node, or that added no load since its own node was silent.
func (b *budget) refund() { b.debt = max(b.debt-callsPerHedge, 0) }
