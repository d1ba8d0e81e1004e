package membership

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/witness"
)

// successorGrace is how long a holder that hears of a successor waits for the log to say so. Once it has given up its
// Raft id, it can neither vouch for the successor nor vote.
const successorGrace = time.Second

// retiredPatience is how long a voter without a seat waits for a majority of the seats to serve.
const retiredPatience = 5 * time.Second

// A role is this replica's seat and Raft id, and the witness's proof that its disk is current.
type role struct {
	*self
	peers     *peers
	proofs    *proofs
	elections *elections
	witness   *witness.Witness
	announce  func() // tells the peers that it has begun to serve

	witnessed   bool
	servedAt    time.Duration // when this former holder last saw a majority serve
	succeededAt time.Duration // when this holder first heard that it has been replaced
}

// WitnessSlot numbers the control shard 0, and the others from 1.
func WitnessSlot(shard cluster.ShardID) uint16 { return uint16(shard) + 1 }

// join starts taking part in the shard: as before if the witness proves the disk current, and otherwise as a stranger.
func (r *role) join() {
	r.joinedAt = r.Host.Now()
	id, seq := r.witness.Shard(WitnessSlot(r.Shard))
	r.witnessed = id != 0 && id == r.SavedID && seq <= r.Files.Log.Seq()
	if !r.witnessed {
		r.knownOld = r.knownOld || id != 0
		r.clearWitness()
		id = r.newRaftID(r.SavedID)
	}
	r.id = id
	r.restartGroup(r.state.members())
	r.update()
	if r.witnessed && r.seat == noSeat {
		r.abandon("another replica has taken the seat")
	}
}

func (r *role) restartGroup(members raft.Members) {
	r.Group.Restart(r.id, members)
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
	if !r.serving && drained && r.Applied >= max(r.StateIndex, r.Unlogged.LastApplied()) {
		// The replica must come back from a restart knowing that it has drained.
		r.serving = r.Saved >= r.state.Seats[seat].DrainedAt && r.SavedID == r.id
		if !r.serving && r.Group.WriteAge() == 0 {
			r.Group.Save()
		}
	}
	r.witnessed, r.knownOld = r.witnessed || r.serving, r.knownOld && !r.serving
	if r.witnessed {
		r.witness.SetShard(WitnessSlot(r.Shard), r.id, r.Files.Log.Seq())
	}
	if r.serving && !wasServing {
		r.Log.Debug("serving", "seat", seat, "incarnation", r.state.Seats[seat].Incarnation)
		r.owner.BeganServing()
		r.announce()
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
	} else if r.peers.slowestOfMajority(now) != nil {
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

// abandon gives up the seat and the Raft id. The replica goes on as a joiner, with its log and its unlogged writes.
func (r *role) abandon(why string) {
	r.Log.Debug("giving up the seat", "why", why)
	r.clearWitness()
	r.leaveSeat()
	r.id = r.newRaftID(r.id)
	r.restartGroup(r.state.members())
}

func (r *role) distrust(lost bool) {
	id, _ := r.witness.Shard(WitnessSlot(r.Shard))
	if id == noSuchID || lost && id != 0 && r.joinedAt == 0 { // one that has run still holds its writes
		r.knownOld = true
	}
	r.acceptedWith = nil
	r.clearWitness()
	if r.Group != nil {
		r.abandon("the write-ahead log is incomplete")
	}
}

// noSuchID in the witness makes a later process, too, find the disk older than it was.
const noSuchID = 2

func (r *role) clearWitness() {
	var id uint64
	if r.knownOld {
		id = noSuchID
	}
	r.witnessed = false
	r.witness.SetShard(WitnessSlot(r.Shard), id, 0)
}

func (r *role) leaveSeat() {
	r.seat, r.serving, r.foundingAt, r.succeededAt = noSeat, false, 0, 0
	r.proofs.forget()
}
