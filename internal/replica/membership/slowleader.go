package membership

import "time"

// No request waits for the log, but the writes that it lacks fill every replica's budget. So a leader that is slow would in the end have
// its healthy peers refuse events. It passes the lead on if they can do better without it. See journal/slow-leaders.md.

const (
	// quickWrite is the longest that a write of the log may take on a replica that keeps up.
	quickWrite = 200 * time.Millisecond
	// A spell of trouble is over once there has been none for calmFor.
	calmFor = 10 * time.Second
)

// trouble follows the spells in which a replica's log is late, or the replica is overworked.
type trouble struct {
	seenAt time.Duration
	// A try to end the spell is a new term, or an offer of the lead that may have failed.
	tries   int
	triedAt time.Duration
}

func (t *trouble) note(troubled, isNewTerm bool, now time.Duration) {
	if now-t.seenAt > calmFor {
		t.tries = 0
	} else if isNewTerm {
		t.noteTry(now)
	}
	if troubled {
		t.seenAt = now
	}
}

func (t *trouble) noteTry(now time.Duration) { t.tries, t.triedAt = t.tries+1, now }

// callsForTry gives each try twice as long as the one before. A late log may be nobody's fault, as when the nodes are far apart.
func (t *trouble) callsForTry(now time.Duration) bool {
	const mostDoublings = 8
	return t.seenAt == now && now-t.triedAt > leaderTimeout<<min(t.tries, mostDoublings)
}

// keepsUp reports that this replica would take entries faster if it were sent them.
func (e *elections) keepsUp(condition Condition) bool {
	return !condition.Overworked && !e.lag.aside && !e.Raft.Congested() && e.Raft.LatestWrite() < quickWrite
}

// yieldIfSlow has a leader pass the lead on.
func (e *elections) yieldIfSlow(now time.Duration) {
	reach := e.peers.reach(now)
	fit := func(p *peer) bool { return isSound(p) && !p.aside && p.reach >= reach }
	faster := func(p *peer) bool { return fit(p) && p.keepsUp }
	switch {
	case e.lag.aside && e.peers.othersCan(now, fit): // it holds no frames to propose
		e.yieldLeadTo(fit)
	case e.trouble.callsForTry(now) && now-e.since > leaderTimeout && e.peers.othersCan(now, faster):
		e.trouble.noteTry(now)
		e.yieldLeadTo(faster)
	}
}
