package shard

import (
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
)

const (
	// A leader is given up after silence, which is noticed sooner while rows wait, or when its beats say that it can't lead.
	busySilence   = 200 * time.Millisecond
	leaderTimeout = time.Second
	// stuckAfter is how long a row may be pending under a leader that seems well.
	stuckAfter = 3 * time.Second
	// outreachFor is how long a follower must reach more of the shard than its leader does before it takes over.
	outreachFor = 200 * time.Millisecond
	// slowWrite is how long a write may take before the disk counts as hung.
	slowWrite = 500 * time.Millisecond

	campaignPause = 150 * time.Millisecond
	maxBackoff    = 4
)

// elections is the timer that Raft would otherwise keep itself, from an unseeded source.
type elections struct {
	ledAt    time.Duration // when a working leader was last seen
	nextAt   time.Duration // no campaign before this
	failures int

	leader uint64
	since  time.Duration // when this replica first followed that leader
	// matchedAt is when that leader last reached as many nodes as this replica did.
	matchedAt time.Duration
}

func (r *Replica) healthy() bool { return r.group.WriteAge() < slowWrite && r.Node.DiskHealthy() }

func (r *Replica) led(now time.Duration) bool {
	return r.elections.ledAt != 0 && now-r.elections.ledAt < leaderTimeout
}

func (r *Replica) isVoter() bool {
	return r.ballots.foundingAt != 0 || r.state.votes(r.id)
}

// liveVoters counts this replica and the peers that say that they vote.
func (r *Replica) liveVoters(now time.Duration) (voters int) {
	if r.isVoter() {
		voters++
	}
	for _, p := range r.peers.list {
		if p.voter && p.alive(now) {
			voters++
		}
	}
	return voters
}

// canCommit reports whether a leader's own voters are alive. A peer may know of a later change, and then has to lead.
func (r *Replica) canCommit() bool {
	voters, live := r.ballots.founders, 0 // they vote at once, but know it only when they have copied the log
	if r.ballots.foundingAt == 0 {
		voters = r.state.members().Voters
	}
	for _, id := range voters {
		if r.live(id) {
			live++
		}
	}
	return live >= max(cluster.Majority(len(voters)), r.majority()) // fewer could commit, but never seat another
}

// reach counts the shard's other nodes that answer this replica.
func (r *Replica) reach(now time.Duration) (nodes uint8) {
	for _, p := range r.peers.list {
		if p.alive(now) && slices.Contains(r.placement().Nodes(), p.node) {
			nodes++
		}
	}
	return nodes
}

func (r *Replica) noteLeader(p *peer) {
	if now := r.Host.Now(); p.leading && p.led && p.alive(now) && p.term >= r.group.Term() {
		r.elections.ledAt = now
	}
}

func (r *Replica) checkLeader() {
	e, now := &r.elections, r.Host.Now()
	if leader := r.group.Leader(); leader != e.leader {
		e.leader, e.since, e.matchedAt = leader, now, now
	}
	if p := r.peers.find(nodeOf(e.leader)); p == nil || p.reach >= r.reach(now) {
		e.matchedAt = now
	}
	if e.leader == r.id {
		if r.canCommit() {
			e.ledAt, e.failures = now, 0
		}
		if r.followerLags(now) || now < r.seating.yieldUntil {
			r.group.Heartbeat()
		}
		return
	}
	if !r.wantsElection(now) {
		e.failures, e.nextAt = 0, 0
		return
	}
	if e.nextAt == 0 { // seats take turns to go first, which also spreads the leaders over the nodes
		e.nextAt = now + time.Duration((r.seat+int(r.Shard))%r.seats())*TickEvery
	}
	switch {
	case now < e.nextAt:
	case now-e.matchedAt > outreachFor:
		r.pauseCampaigns()
		r.group.TakeOver()
	default:
		r.campaign()
	}
}

func (r *Replica) campaign() {
	r.pauseCampaigns()
	r.group.Campaign()
}

func (r *Replica) pauseCampaigns() {
	e := &r.elections
	pause := campaignPause << min(e.failures, maxBackoff)
	e.nextAt = r.Host.Now() + pause + r.jitter(pause)
	e.failures++
}

func (r *Replica) wantsElection(now time.Duration) bool {
	if !r.isVoter() || r.applied < r.state.Index || !r.healthy() || r.lag.aside {
		return false
	}
	e := &r.elections
	if e.leader == 0 {
		return !r.led(now) || e.failures > 0 || r.pending.span() > 0 && now-e.ledAt > busySilence+TickEvery
	}
	p := r.peers.get(nodeOf(e.leader))
	followedFor := now - e.since
	switch {
	case now-max(e.ledAt, e.since) > leaderTimeout:
		return true
	case p.alive(now) && followedFor > 2*beatEvery+TickEvery && (p.id != e.leader || !p.leading):
		return true // its own beats, which are newer than its election, say that it doesn't lead
	case now-e.matchedAt > outreachFor:
		return true // a replica that the leader can't reach applies nothing, and so can't settle
	case r.pending.span() == 0:
		return false
	}
	oldestWait := now - r.pending.at(r.pending.head).arrived
	stuck := oldestWait > stuckAfter && followedFor > stuckAfter && r.applied >= p.applied
	return stuck || now-p.heardAt > busySilence
}

// followerLags reports whether a heartbeat could tell a live member something new.
func (r *Replica) followerLags(now time.Duration) bool {
	position := r.group.Position()
	for _, p := range r.peers.list {
		if !p.alive(now) {
			continue
		}
		if min(p.applied, r.group.Matched(p.id)) < position.Last || p.term != position.Term || !p.follows {
			return true
		}
	}
	return false
}

// Leader returns the node that leads the shard, or zero if this replica has seen none working lately.
func (r *Replica) Leader() (leader cluster.NodeID) {
	r.running(func() {
		if r.led(r.Host.Now()) {
			leader = nodeOf(r.group.Leader())
		}
	})()
	return leader
}
