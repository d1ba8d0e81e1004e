package shard

import (
	"cmp"
	"slices"
	"time"
)

// successorGrace is how long a holder that hears of a successor waits for the log to say so. Once it has given up its
// Raft id, it can neither vouch for the successor nor vote.
const successorGrace = time.Second

// retiredPatience is how long a voter without a seat waits for a majority of the seats to serve.
const retiredPatience = 5 * time.Second

// updateRole works out from the state whether this replica holds a seat and may serve, and keeps the witness current.
func (r *Replica) updateRole() {
	seat := slices.IndexFunc(r.state.Seats, func(s Seat) bool { return s.Holder == r.id })
	if seat == noSeat && r.seat != noSeat {
		r.retire()
		return
	}
	r.seat = seat
	wasServing := r.serving
	drained := seat != noSeat && r.state.Seats[seat].DrainedAt != 0
	if !r.serving && drained && r.applied >= max(r.state.Index, r.pending.lastApplied) {
		// The replica must come back from a restart knowing that it has drained.
		r.serving = r.saved >= r.state.Seats[seat].DrainedAt && r.savedID == r.id
		if !r.serving && r.group.WriteAge() == 0 {
			r.group.Save()
		}
	}
	r.witnessed, r.knownOld = r.witnessed || r.serving, r.knownOld && !r.serving
	if r.witnessed {
		r.Witness.SetShard(r.witnessSlot(), r.id, r.log.Seq())
	}
	if r.serving && !wasServing {
		r.Log.Debug("serving", "seat", seat, "incarnation", r.state.Seats[seat].Incarnation)
		r.discardSetAside()
		r.updateLiveness()
		r.announce()
	}
}

// retire stops serving. A voter keeps its Raft id, so that the shard can lose another replica while the seat changes hands.
func (r *Replica) retire() {
	if !r.state.votes(r.id) {
		r.abandon("another replica has taken the seat")
		return
	}
	r.Log.Debug("handing over the seat")
	r.leaveSeat()
	r.seating.servedAt = r.Host.Now()
	r.updateRole()
}

// reviewRetirement ends the vote of a replica that has handed its seat over, once too few serve to let the others rejoin.
// Its vote would keep a leader in office, and so keep the shard from resuming.
func (r *Replica) reviewRetirement() {
	handedBack := r.seat != noSeat && r.state.Seats[r.seat].DrainedAt == 0 && !r.state.Seats[r.seat].Founder
	if r.seat != noSeat && !handedBack || !r.state.votes(r.id) {
		return
	}
	if now := r.Host.Now(); r.seat == noSeat && r.wantedForVacancy() {
		r.abandon("a vacant seat needs this node") // no vote is removed until that seat is filled
	} else if r.slowestOfMajority(now) != nil {
		r.seating.servedAt = now
	} else if now-r.seating.servedAt > retiredPatience {
		r.abandon("too few replicas serve")
	}
}

func (r *Replica) wantedForVacancy() bool {
	for seat, s := range r.state.Seats {
		if s.Holder == 0 && r.placement().Wanted(seat) == r.Self {
			return true
		}
	}
	return false
}

// noteSuccessor stops a holder that a peer knows to be replaced, and that the log no longer reaches.
func (r *Replica) noteSuccessor(b *beat, now time.Duration) {
	if r.seat == noSeat || b.known[r.seat] <= r.state.Seats[r.seat].Incarnation || r.ballots.recent(now) {
		return
	}
	r.seating.succeededAt = cmp.Or(r.seating.succeededAt, now)
	if now-r.seating.succeededAt > successorGrace {
		r.abandon("another replica has taken the seat")
	}
}

// abandon gives up the seat and the Raft id. The replica goes on as a joiner, with its log and its pending rows.
func (r *Replica) abandon(why string) {
	r.Log.Debug("giving up the seat", "why", why)
	r.forgetProof()
	r.leaveSeat()
	r.id = r.newRaftID(r.id)
	r.restartGroup(r.state.members())
}

// Distrust makes the replica rejoin as a stranger, because its node's write-ahead log is incomplete.
// If records were lost since the witness last saw it, the disk no longer counts toward a resume.
func (r *Replica) Distrust(lost bool) {
	r.Lock()
	defer r.Unlock()
	if id, _ := r.Witness.Shard(r.witnessSlot()); id == noSuchID || lost && id != 0 && r.openedAt == 0 { // one that has run still holds its rows
		r.knownOld = true
	}
	r.acceptedWith = nil
	r.forgetProof()
	if r.group != nil {
		r.abandon("the write-ahead log is incomplete")
	}
}

// noSuchID in the witness makes a later process, too, find the disk older than it was.
const noSuchID = 2

func (r *Replica) forgetProof() {
	var id uint64
	if r.knownOld {
		id = noSuchID
	}
	r.witnessed = false
	r.Witness.SetShard(r.witnessSlot(), id, 0)
}

func (r *Replica) leaveSeat() {
	r.seat, r.serving, r.ballots.foundingAt = noSeat, false, 0
	r.peers.completeAt, r.peers.caughtUp, r.seating.succeededAt = 0, false, 0
	for _, p := range r.peers.list {
		p.proof = proof{}
	}
}
