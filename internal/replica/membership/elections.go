package membership

import (
	"cmp"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
)

const (
	// A leader is given up after silence, which is noticed sooner while writes wait, or when its beats say that it can't lead.
	busySilence   = 200 * time.Millisecond
	leaderTimeout = time.Second
	// stuckAfter is how long the same write may be the oldest unlogged one, under a leader that seems well.
	stuckAfter = 3 * time.Second
	// outreachFor is how long a follower must reach more of the shard than its leader does before it takes over.
	outreachFor = 200 * time.Millisecond
	// slowWrite is how long a write may take before the disk counts as hung.
	slowWrite = 500 * time.Millisecond
	// An election takes about writesInElection writes to the disk, one after another. A shard allows for writes that take up
	// to longestWrite each.
	writesInElection, longestWrite = 3, 2 * time.Second

	campaignPause = 150 * time.Millisecond
	maxBackoff    = 4
)

// elections is the timer that Raft would otherwise keep itself, from an unseeded source.
type elections struct {
	*self
	peers *peers
	lag   *lag
	clock *clock

	backlog backlog
	trouble trouble

	ledAt    time.Duration // when a working leader was last seen
	nextAt   time.Duration // no campaign before this
	termAt   time.Duration // when the term began
	failures int

	leader uint64
	since  time.Duration // when this replica first followed that leader
	// matchedAt is when that leader last reached as many nodes as this replica did.
	matchedAt time.Duration

	yieldUntil time.Duration // this leader is passing the lead on
}

func (e *elections) healthy() bool {
	return e.Raft.WriteAge() < slowWrite+e.allowance() && e.owner.DiskHealthy()
}

func (e *elections) diskIsSlow() bool { return e.Raft.SlowestWrite() >= slowWrite/2 }

// allowance returns the extra time that writes and elections get while every majority has a slow disk. No other leader would do better.
func (e *elections) allowance() time.Duration {
	if !e.diskIsSlow() || e.peers.othersCan(e.Host.Now(), func(p *peer) bool { return p.voter && !p.slowDisk }) {
		return 0
	}
	return writesInElection * min(e.Raft.SlowestWrite(), longestWrite)
}

func (e *elections) led(now time.Duration) bool {
	return e.ledAt != 0 && now-e.ledAt < leaderTimeout
}

// liveVoters counts this replica and the peers that say that they vote. With every holder present, none stays unconfirmed.
func (e *elections) liveVoters(now time.Duration) (voters int) {
	allPresent := e.peers.holdersPresent(now)
	if e.isVoter() && (allPresent || !e.unconfirmed()) {
		voters++
	}
	for _, p := range e.peers.list {
		if p.voter && p.alive(now) && (allPresent || !p.unconfirmed) {
			voters++
		}
	}
	return voters
}

// canCommit reports whether a leader's own voters are alive. A peer may know of a later change, and then has to lead.
func (e *elections) canCommit() bool {
	voters, live := e.founders, 0 // they vote at once, but know it only when they have copied the log
	if e.foundingAt == 0 {
		voters = e.state.members().Voters
	}
	for _, id := range voters {
		if p := e.peers.livePeer(id); id == e.id || p != nil && !p.unconfirmed {
			live++
		}
	}
	return live >= max(cluster.Majority(len(voters)), e.Majority()) // fewer could commit, but never seat another
}

func (e *elections) noteLeader(p *peer) {
	if now := e.Host.Now(); p.leading && p.led && p.alive(now) && p.term >= e.Raft.Term() {
		e.ledAt = now
	}
}

func (e *elections) checkLeader() {
	now, condition := e.Host.Now(), e.owner.Condition()
	isNewTerm := e.backlog.note(e.Unlogged, e.Raft.Term(), now)
	if e.trouble.note(condition.LogIsLate || condition.Overworked, isNewTerm, now); isNewTerm {
		if e.termAt = now; e.backlog.hesitation() > 0 {
			e.nextAt = 0
		}
	}
	if leader := e.Raft.Leader(); leader != e.leader {
		e.leader, e.since, e.matchedAt = leader, now, now
	}
	if p := e.peers.find(core.NodeOf(e.leader)); p == nil || p.reach >= e.peers.reach(now) {
		e.matchedAt = now
	}
	if e.leader == e.id {
		if e.canCommit() {
			e.ledAt, e.failures = now, 0
		}
		switch {
		case e.clock.disputed: // the log's time would stand still, and with it expiry and comparisons
			e.yieldLeadTo(func(p *peer) bool { return p.timely })
		case condition.StoresNothing && e.peers.othersCan(now, takesWrites): // it holds no frames to propose
			e.yieldLeadTo(func(p *peer) bool { return p.timely && !p.damaged && !p.storesNothing })
		default:
			e.yieldIfSlow(now)
		}
		if e.followerLags(now) || now < e.yieldUntil {
			e.Raft.Heartbeat()
		}
		return
	}
	if !e.wantsElection(now) {
		e.failures, e.nextAt = 0, 0
		return
	}
	if e.nextAt == 0 { // seats take turns to go first, which also spreads the leaders over the nodes
		e.nextAt = now + time.Duration((e.seat+int(e.Shard))%e.Seats())*core.TickEvery
		if wait := e.backlog.hesitation(); wait > 0 {
			e.nextAt += wait + e.Jitter(wait)
		}
	}
	switch {
	case now < e.nextAt:
	case now-e.matchedAt > outreachFor:
		e.pauseCampaigns()
		e.Raft.TakeOver()
	default:
		e.campaign()
	}
}

func (e *elections) campaign() {
	e.pauseCampaigns()
	e.Raft.Campaign()
}

func (e *elections) pauseCampaigns() {
	pause := campaignPause << min(e.failures, maxBackoff)
	e.nextAt = e.Host.Now() + pause + e.Jitter(pause)
	e.failures++
}

func (e *elections) wantsElection(now time.Duration) bool {
	if !e.isVoter() || e.unconfirmed() || e.Applied < e.StateIndex || !e.healthy() || e.lag.aside && !e.lag.missed {
		return false
	}
	_, waiting := e.Unlogged.Oldest()
	if e.leader == 0 && !waiting && now-e.termAt < e.allowance() {
		return false // votes may be on their way to the disks. While writes wait, the backlog sets that time
	} else if e.leader == 0 {
		return !e.led(now) || e.failures > 0 || waiting && now-e.ledAt > busySilence+core.TickEvery
	}
	p := e.peers.get(core.NodeOf(e.leader))
	followedFor := now - e.since
	switch {
	case now-max(e.ledAt, e.since) > leaderTimeout:
		return true
	case p.alive(now) && followedFor > 2*BeatEvery+core.TickEvery && (p.id != e.leader || !p.leading):
		return true // its own beats, which are newer than its election, say that it doesn't lead
	case now-e.matchedAt > outreachFor:
		return true // a replica that the leader can't reach applies nothing
	case !waiting:
		return false
	}
	stuck := min(now-e.backlog.movedAt, followedFor) > stuckAfter+e.allowance() && e.Applied >= p.applied
	return stuck || now-p.heardAt > busySilence
}

// followerLags reports whether a heartbeat could tell a live member something new.
func (e *elections) followerLags(now time.Duration) bool {
	position := e.Raft.Position()
	for _, p := range e.peers.list {
		if !p.alive(now) {
			continue
		}
		if min(p.applied, e.Raft.Matched(p.id)) < position.Last || p.term != position.Term || !p.follows {
			return true
		}
	}
	return false
}

// yieldLead passes the lead to the serving voter that has most of the log.
func (e *elections) yieldLead() { e.yieldLeadTo(func(*peer) bool { return true }) }

func (e *elections) yieldLeadTo(fit func(*peer) bool) {
	stores := func(p *peer) bool { return fit(p) && !p.storesNothing } // or it may hand the lead back
	now, heir := e.Host.Now(), cmp.Or(e.mostAdvanced(stores), e.mostAdvanced(fit))
	if heir != 0 && now >= e.yieldUntil {
		e.yieldUntil = now + leaderTimeout
		e.Raft.TransferLead(heir)
	}
}

func (e *elections) mostAdvanced(fit func(*peer) bool) (voter uint64) {
	for _, s := range e.state.Seats {
		if p := e.peers.livePeer(s.Voter); p != nil && p.serving && fit(p) && e.Raft.Matched(s.Voter) > e.Raft.Matched(voter) {
			voter = s.Voter
		}
	}
	return voter
}
