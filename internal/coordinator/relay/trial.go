package relay

import (
	"cmp"
	"slices"
	"time"
)

// A node that is cut off from its peers keeps its links, and may flag a call only when it is too late to try another.
// So calls leave a node at its first flagged answer, and return once it has answered a spare copy of one in full.

const (
	trialEvery = 100 * time.Millisecond
	// flaggingPenalty puts such a node behind any that is only slow, and ahead of one that has gone silent.
	flaggingPenalty = mostAvoidance + 200*time.Millisecond
)

// noteFlagged counts an answer against its node. A short timeout runs out in any brief stall of the disks, and a crowd that left
// its nodes for that would add a tenth to the load in trials. So such a timeout counts only if it was sent after an earlier one came.
func (r *Relay) noteFlagged(n *node, s *send, timedOut bool, now time.Duration) {
	switch short := timedOut && now-s.at < 2*r.tail.Usual(); {
	case short && s.hedge: // it had only part of its call's time
	case short && s.at < cmp.Or(n.timedOutAt, Never):
		n.timedOutAt = cmp.Or(n.timedOutAt, now)
	default:
		n.flagged++
	}
}

// sendTrials copies a call that has just gone to a sound node to those whose last answers were flagged.
func (r *Relay) sendTrials(e *errand, now time.Duration) {
	if now < r.trialAt || len(e.pending) != 1 || e.pending[0].node.flagged > 0 || e.pending[0].node.throttle.IsOn() {
		return
	}
	r.trialAt = now + trialEvery
	for _, n := range r.nodes {
		if n.link == up && n.flagged > 0 && !n.owes() && !slices.Contains(e.tried, n) {
			r.send(e, n, false, now)
		}
	}
}

// doubtSilentZones follows a failed call. If a node said nothing meanwhile, those of its zone that didn't either must pass a trial too.
// Otherwise a caller with no time to hedge would lose a call to each.
func (r *Relay) doubtSilentZones(e *errand) {
	for _, p := range e.pending {
		sentAt := p.node.find(p.number).at
		isBeyond := func(n *node) bool { return n.link == up && n.zone != p.node.zone }
		if p.node.heardAt > sentAt || !slices.ContainsFunc(r.nodes, isBeyond) {
			continue
		}
		for _, n := range r.nodes {
			if n != p.node && n.link == up && n.zone == p.node.zone && n.heardAt <= sentAt {
				n.flagged = max(n.flagged, 1)
			}
		}
	}
}
