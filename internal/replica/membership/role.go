package membership

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/replica/raft"
)

// successorGrace is how long a holder that hears of a successor waits for the log to say so. Once it has given up its
// Raft id, it can neither vouch for the successor nor vote.
const successorGrace = time.Second

// retiredPatience is how long a voter without a seat waits for a majority of the seats to serve.
const retiredPatience = 5 * time.Second

// A role is this replica's seat and Raft id.
type role struct {
	*self
	peers     *peers
	proofs    *proofs
	elections *elections
	announce  func() // sends beats at once

	admittedAs  uint64        // the last Raft id that it has saved as a learner's
	servedAt    time.Duration // when this former holder last saw a majority serve
	succeededAt time.Duration // when this holder first heard that it has been replaced
}

// join starts taking part in the shard: as before if the witness proves the disk current, and otherwise as a stranger.
func (r *role) join() {
	r.joinedAt = r.Host.Now()
	r.id = r.SavedID
	if !r.hasProof() {
		r.id = r.newRaftID(r.SavedID)
	}
	r.restartGroup(r.state.members())
	r.update()
	if r.hasProof() && r.seat == noSeat {
		r.abandon("another replica has taken the seat")
	}
	r.confirm()
}

// confirm lets a restarted replica vote and serve, once it knows that its seat hasn't gone on from a copy of its folder elsewhere.
// That takes markers from a majority, or a resume with all seats. So one of any confirmed peers that make a majority with this
// replica would know of it: a peer saves a new incarnation before it writes the marker. That holds while such a peer doesn't serve,
// as when it has had to open its log again. Without those the replica needs every holder's word, as a resume would.
func (r *role) confirm() {
	if !r.unconfirmed() {
		return
	}
	if r.seat == noSeat {
		r.abandon("another replica has taken the seat")
		return
	}
	now, known := r.Host.Now(), r.state.Known()
	if r.peers.anyAlive(func(p *peer) bool { return p.known[r.seat] > known[r.seat] }) {
		return
	}
	current := func(p *peer) time.Duration {
		counts := p.serving || p.keptSeat(r.state) && (!p.unconfirmed || r.disk.Folder().NeverCopied)
		return onlyIf(counts && p.alive(now) && p.known[p.seat] >= known[p.seat], now)
	}
	if r.peers.majorityTime(now, current) != 0 || r.peers.holdersPresent(now) {
		r.disk.Confirm()
		r.update()
	}
}

func (r *role) restartGroup(members raft.Members) {
	r.Raft.Restart(r.id, members)
	r.elections.failures, r.elections.nextAt = 0, 0
	r.owner.GroupRestarted()
}

// update works out from the state whether this replica holds a seat and may serve, and keeps the witness current.
func (r *role) update() {
	seat := slices.IndexFunc(r.state.Seats, func(s Seat) bool { return s.Holder == r.id })
	if seat == noSeat && r.seat != noSeat {
		r.retire()
		return
	}
	r.seat = seat
	wasServing := r.serving
	drained := seat != noSeat && r.state.Seats[seat].DrainedAt != 0
	if !r.serving && drained && !r.unconfirmed() && r.Applied >= max(r.StateIndex, r.Unlogged.LastApplied()) {
		// The replica must come back from a restart knowing that it has drained.
		r.serving = r.Saved >= r.state.Seats[seat].DrainedAt && r.SavedID == r.id
		if !r.serving && r.Raft.WriteAge() == 0 {
			r.Raft.Save()
		}
	}
	r.disk.Note(r.SavedID, r.Files.Log.Seq(), r.serving)
	if r.serving && !wasServing {
		r.Log.Debug("serving", "seat", seat, "incarnation", r.state.Seats[seat].Incarnation)
		r.owner.BeganServing()
		r.announce()
	}
	r.reportAdmission()
}

// reportAdmission has a new learner save that it is one, and say so, since its seat waits for that.
func (r *role) reportAdmission() {
	switch {
	case r.admittedAs == r.id || !slices.ContainsFunc(r.state.Seats, func(s Seat) bool { return s.Learner == r.id }):
	case r.Saved >= r.StateIndex:
		r.admittedAs = r.id
		r.announce()
	case r.Saved < r.Applied && r.Raft.WriteAge() == 0:
		r.Raft.Save()
	}
}

// retire stops serving. A voter keeps its Raft id, so that the shard can lose another replica while the seat changes hands.
func (r *role) retire() {
	if !r.state.votes(r.id) {
		r.abandon("another replica has taken the seat")
		return
	}
	r.Log.Debug("handing over the seat")
	r.leaveSeat()
	r.servedAt = r.Host.Now()
	r.update()
}

// reviewRetirement ends the vote of a replica that has handed its seat over, once too few serve to let the others rejoin.
// Its vote would keep a leader in office, and so keep the shard from resuming.
func (r *role) reviewRetirement() {
	handedBack := r.seat != noSeat && r.state.Seats[r.seat].DrainedAt == 0 && !r.state.Seats[r.seat].Founder
	if r.seat != noSeat && !handedBack || !r.state.votes(r.id) {
		return
	}
	if now := r.Host.Now(); r.seat == noSeat && r.wantedForVacancy() {
		r.abandon("a vacant seat needs this node") // no vote is removed until that seat is filled
	} else if r.peers.othersCan(now, serves) {
		r.servedAt = now
	} else if now-r.servedAt > retiredPatience {
		r.abandon("too few replicas serve")
	}
}

func (r *role) wantedForVacancy() bool {
	for seat, s := range r.state.Seats {
		if s.Holder == 0 && r.Placement().Wanted(seat) == r.Self {
			return true
		}
	}
	return false
}

// noteSuccessor stops a holder that a peer knows to be replaced, and that the log no longer reaches.
func (r *role) noteSuccessor(b *beat, now time.Duration) {
	if r.seat == noSeat || b.known[r.seat] <= r.state.Seats[r.seat].Incarnation {
		return
	}
	r.succeededAt = cmp.Or(r.succeededAt, now)
	if now-r.succeededAt > successorGrace {
		r.abandon("another replica has taken the seat")
	}
}

// yieldToOtherHistory stops a holder that has resumed from an older copy, while a majority went on serving.
// Its incarnation may be as high as any that they know.
func (r *role) yieldToOtherHistory() {
	servesAnother := func(p *peer) bool {
		return p.serving && differ(r.History(), p.history) && p.mapVersion == r.Node.Map().Version && slices.Contains(r.Placement().Seats, p.node)
	}
	if r.seat != noSeat && r.peers.othersCan(r.Host.Now(), servesAnother) {
		r.abandon("a majority serves another history")
	}
}

// abandon gives up the seat and the Raft id. The replica goes on as a joiner, with its log and its unlogged writes.
func (r *role) abandon(why string) {
	r.Log.Debug("giving up the seat", "why", why)
	r.disk.GiveUpProof()
	r.leaveSeat()
	r.id = r.newRaftID(r.id)
	r.restartGroup(r.state.members())
}

func (r *role) leaveSeat() {
	r.seat, r.serving, r.foundingAt, r.succeededAt = noSeat, false, 0, 0
	r.proofs.forget()
}
