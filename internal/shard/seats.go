package shard

import (
	"slices"
	"time"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/shard/consensus"
)

// A replica that can't prove its disk current takes a new Raft id, and gets its seat back as a stranger would:
//
//  1. The leader adds it as a learner, and it copies the log.
//  2. A seat entry gives the seat a new incarnation. From then on the others' replies void the old holder's.
//  3. Each of the others applies all that it has pending, and then writes a marker.
//  4. With markers from a majority it holds every acknowledged event, serves, and is made a voter.
//
// A seat that moves takes the same steps, but its old holder is running. That one writes a marker too, which is enough by
// itself, and votes until its successor does. So the shard outlasts the loss of any one of them at every step.

// nearlyCaughtUp is how many entries a learner may lack when the old holder is stopped for it.
const nearlyCaughtUp = 1024

type seating struct {
	term, index uint64 // of this leader's latest proposal about the state

	marking   marking // of the latest markers
	markingAt time.Duration

	polledAt    time.Duration // when this leader asked its peers to answer at once, before it stops a holder
	polledIndex uint64        // what it had applied by then
	servedAt    time.Duration // when this former holder last saw a majority serve
	succeededAt time.Duration // when this holder first heard that it has been replaced
	yieldUntil  time.Duration // it is passing the lead on, since its own seat is next
}

// awaiting reports that the state may yet change by something that this leader proposed.
func (s *seating) awaiting(r *Replica) bool {
	position := r.group.Position()
	return position.AppliedTerm != position.Term || s.term == position.Term && s.index > position.Applied
}

func (s *seating) proposed(r *Replica) {
	position := r.group.Position()
	s.term, s.index = position.Term, position.Last
}

// manageSeats makes a leader take one step toward having each seat held by the node that the map names.
func (r *Replica) manageSeats() {
	if r.Node.Map().Version < r.state.MapVersion || r.seating.awaiting(r) {
		return
	}
	for _, step := range [...]func(seat int) bool{r.removeRetiring, r.promoteHolder, r.admitClaimant} {
		for seat := range r.state.Seats {
			if step(seat) {
				r.seating.proposed(r)
				return
			}
		}
	}
	if r.seat == noSeat { // it was elected after its seat moved
		r.yieldLead()
	}
}

// live reports whether a Raft id is this replica's, or that of a peer that answers.
func (r *Replica) live(id uint64) bool { return id == r.id || r.livePeer(id) != nil }

// removeRetiring comes before any other change, so that a quorum is always a majority of the seats.
func (r *Replica) removeRetiring(seat int) bool {
	retiring := r.state.Seats[seat].Retiring
	if retiring != 0 {
		r.proposeChange(consensus.Remove, retiring, seat)
	}
	return retiring != 0
}

// livePeer returns the peer with a Raft id, or nil.
func (r *Replica) livePeer(id uint64) *peer {
	if id != 0 && nodeOf(id) != r.Self {
		if p := r.peers.get(nodeOf(id)); p.id == id && p.alive(r.Host.Now()) {
			return p
		}
	}
	return nil
}

func (r *Replica) proposeChange(kind consensus.ChangeKind, id uint64, seat int) {
	note := codec.AppendUvarints(nil, uint64(seat), r.Node.Map().Version)
	r.group.ProposeChange(consensus.Change{Kind: kind, ID: id}, note)
}

// makeLearner proposes the next step toward id being a seat's learner, and reports whether it had to.
func (r *Replica) makeLearner(id uint64, seat int) bool {
	switch learner := r.state.Seats[seat].Learner; {
	case learner == id:
		return false
	case learner != 0:
		r.proposeChange(consensus.Remove, learner, seat)
	case slices.ContainsFunc(r.state.Seats, func(s Seat) bool { return s.Learner == id }) || r.state.votes(id):
		return false
	default:
		r.proposeChange(consensus.AddLearner, id, seat)
	}
	return true
}

// promoteHolder proposes the next step toward a seat's holder being its voter, and reports whether it did.
func (r *Replica) promoteHolder(seat int) bool {
	s := &r.state.Seats[seat]
	switch {
	case s.Holder == s.Voter || r.livePeer(s.Holder) == nil:
		return false
	case r.makeLearner(s.Holder, seat):
	case !r.livePeer(s.Holder).serving || s.DrainedAt == 0 || s.Learner != s.Holder:
		return false
	case s.Voter == 0, r.live(s.Voter) && r.state.noVacancy():
		r.proposeChange(consensus.Promote, s.Holder, seat)
	case r.state.noVacancy(): // one vacancy at a time keeps a quorum a majority of the seats
		r.proposeChange(consensus.Remove, s.Voter, seat)
	default:
		return false
	}
	return true
}

// awaitsVote reports that a holder is about to be made a voter. Until then the shard can't spare another replica.
func (r *Replica) awaitsVote() bool {
	voter := r.state.Seats[r.seat].Voter
	return voter != r.id && (voter == 0 || r.state.noVacancy())
}

// admitClaimant proposes the next step toward a seat being held by the node that should, and reports whether it did.
func (r *Replica) admitClaimant(seat int) bool {
	s, wanted := &r.state.Seats[seat], r.placement().Wanted(seat)
	if s.Holder != s.Voter && r.livePeer(s.Holder) != nil {
		return false
	}
	if s.Holder != 0 && !r.live(s.Holder) && r.state.foundersAwait(seat) {
		wanted = nodeOf(s.Holder) // they need what is on that disk, so a move has to wait
	} else if !r.live(s.Holder) && r.state.holdsAnother(seat, wanted) {
		wanted = r.placement().Seats[seat] // a move's target can give up its other seat only once this one serves
	}
	var claimant *peer
	if wanted != r.Self {
		claimant = r.livePeer(r.peers.get(wanted).id)
	}
	switch {
	case claimant == nil || claimant.seated || claimant.id == s.Holder:
		if s.Learner == 0 || nodeOf(s.Learner) == wanted {
			return false
		}
		r.proposeChange(consensus.Remove, s.Learner, seat)
	case !r.sharesHistory(claimant):
		return false
	case r.makeLearner(claimant.id, seat):
	case s.Learner != claimant.id && s.Voter != claimant.id: // it has yet to leave another seat
		return false
	case r.group.Matched(claimant.id) == 0 || claimant.applied+nearlyCaughtUp < r.applied:
		return false
	default:
		return r.handOver(seat, claimant)
	}
	return true
}

func (r *Replica) applyChange(index uint64, change consensus.Change, note *codec.Reader) {
	seat, mapVersion := note.Uvarint(), note.Uvarint()
	if seat >= uint64(len(r.state.Seats)) {
		return
	}
	r.state.MapVersion = max(r.state.MapVersion, mapVersion)
	switch s := &r.state.Seats[seat]; {
	case change.Kind == consensus.AddLearner:
		s.Learner = change.ID
	case change.Kind == consensus.Promote:
		s.Learner, s.Voter, s.Retiring = 0, change.ID, s.Voter
	case s.Learner == change.ID:
		s.Learner = 0
	case s.Retiring == change.ID:
		s.Retiring = 0
	default:
		s.Voter = 0
	}
	if index > r.ballots.foundingAt {
		r.group.ApplyChange(change)
	}
}

func (r *Replica) applySeat(body *codec.Reader) {
	seat, id := body.Uvarint(), body.Uvarint()
	if seat >= uint64(len(r.state.Seats)) {
		return
	}
	s := &r.state.Seats[seat]
	if s.Learner != id && s.Voter != id || s.Holder == id {
		return
	}
	if s.DrainedAt != 0 {
		s.Former = s.Holder
	}
	r.state.Incarnations++
	*s = Seat{
		Learner: s.Learner, Holder: id, Voter: s.Voter, Former: s.Former, Retiring: s.Retiring, Incarnation: r.state.Incarnations,
		Waived: s.waived(),
	}
}
