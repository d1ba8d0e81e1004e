package membership

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/raft"
)

// A replica that can't prove its disk current takes a new Raft id, and gets its seat back as a stranger would:
//
//  1. The leader adds it as a learner, and it copies the log.
//  2. A seat entry gives the seat a new incarnation. From then on the others' replies void the old holder's.
//     It says how far the learner has saved the log, which is further than any folder that its node has left behind.
//  3. Each of the others applies all that it has unlogged, and then writes a marker.
//  4. With markers from a majority it holds every acknowledged event, serves, and is made a voter.
//
// A seat that moves takes the same steps, but its old holder is running. That one writes a marker too, which is enough by
// itself, and votes until its successor does. So the shard outlasts the loss of any one of them at every step.

// nearlyCaughtUp is how many entries a learner may lack when the old holder is stopped for it.
const nearlyCaughtUp = 1024

// seating is the leader's part in giving seats to replicas.
type seating struct {
	*self
	peers     *peers
	elections *elections
	announce  func()

	term, index uint64 // of its latest proposal about the state
	polledIndex uint64 // what it had applied when it polled its peers
	// admitted has each seat's next holder, and an entry that was applied only after that had taken its Raft id.
	admitted [cluster.MaxSeats]struct{ id, index uint64 }
}

// awaiting reports that the state may yet change by something that this leader proposed.
func (l *seating) awaiting() bool {
	position := l.Raft.Position()
	return position.AppliedTerm != position.Term || l.term == position.Term && l.index > position.Applied
}

func (l *seating) proposed() {
	position := l.Raft.Position()
	l.term, l.index = position.Term, position.Last
}

// manageSeats makes a leader take one step toward having each seat held by the node that the map names.
func (l *seating) manageSeats() {
	if l.Node.Map().Version < l.state.MapVersion || l.awaiting() {
		return
	}
	for _, step := range [...]func(seat int) bool{l.removeRetiring, l.promoteHolder, l.admitNextHolder} {
		for seat := range l.state.Seats {
			if step(seat) {
				l.proposed()
				return
			}
		}
	}
	if l.seat == noSeat { // it was elected after its seat moved
		l.elections.yieldLead()
	}
}

// removeRetiring comes before any other change, so that a quorum is always a majority of the seats.
func (l *seating) removeRetiring(seat int) bool {
	retiring := l.state.Seats[seat].Retiring
	if retiring != 0 {
		l.proposeChange(raft.Remove, retiring, seat)
	}
	return retiring != 0
}

func (l *seating) proposeChange(kind raft.ChangeKind, id uint64, seat int) {
	note := codec.AppendUvarints(nil, uint64(seat), l.Node.Map().Version)
	l.Raft.ProposeChange(raft.Change{Kind: kind, ID: id}, note)
}

// makeLearner proposes the next step toward id being a seat's learner, and reports whether it had to.
func (l *seating) makeLearner(id uint64, seat int) bool {
	switch learner := l.state.Seats[seat].Learner; {
	case learner == id:
		return false
	case learner != 0:
		l.proposeChange(raft.Remove, learner, seat)
	case slices.ContainsFunc(l.state.Seats, func(s Seat) bool { return s.Learner == id }) || l.state.votes(id):
		return false
	default:
		l.proposeChange(raft.AddLearner, id, seat)
	}
	return true
}

// promoteHolder proposes the next step toward a seat's holder being its voter, and reports whether it did.
func (l *seating) promoteHolder(seat int) bool {
	s := &l.state.Seats[seat]
	switch {
	case s.Holder == s.Voter || l.peers.livePeer(s.Holder) == nil:
		return false
	case l.makeLearner(s.Holder, seat):
	case !l.peers.livePeer(s.Holder).serving || s.DrainedAt == 0 || s.Learner != s.Holder:
		return false
	case s.Voter == 0, l.peers.live(s.Voter) && l.state.noVacancy(), s.rejoined() && !l.state.noVacancy():
		l.proposeChange(raft.Promote, s.Holder, seat)
	case l.state.noVacancy(): // one vacancy at a time keeps a quorum a majority of the seats
		l.proposeChange(raft.Remove, s.Voter, seat)
	default:
		return false
	}
	return true
}

// admitNextHolder proposes the next step toward a seat being held by the node that should, and reports whether it did.
func (l *seating) admitNextHolder(seat int) bool {
	s, wanted := &l.state.Seats[seat], l.Placement().Wanted(seat)
	if s.Holder != s.Voter && l.peers.livePeer(s.Holder) != nil {
		return false
	}
	if s.Holder != 0 && !l.peers.live(s.Holder) && l.state.foundersAwait(seat) {
		wanted = core.NodeOf(s.Holder) // they need what is on that disk, so a move has to wait
	} else if !l.peers.live(s.Holder) && l.state.holdsAnother(seat, wanted) || l.awaitedInOwnSeat(wanted) {
		wanted = l.Placement().Seats[seat] // a move's target can give up its other seat only once this one serves
	}
	var nextHolder *peer
	if wanted != l.Self {
		nextHolder = l.peers.livePeer(l.peers.get(wanted).id)
	}
	switch {
	case nextHolder == nil || nextHolder.seated || nextHolder.id == s.Holder:
		if s.Learner == 0 || core.NodeOf(s.Learner) == wanted {
			return false
		}
		l.proposeChange(raft.Remove, s.Learner, seat)
	case !l.sharesHistory(nextHolder):
		return false
	case l.makeLearner(nextHolder.id, seat):
	case s.Learner != nextHolder.id && s.Voter != nextHolder.id: // it has yet to leave another seat
		return false
	case !l.savedAdmission(seat, nextHolder) || l.Raft.Matched(nextHolder.id) == 0 || nextHolder.applied+nearlyCaughtUp < l.Applied:
		return false
	default:
		return l.handOver(seat, nextHolder)
	}
	return true
}

// savedAdmission reports that a seat's next holder has saved the entry that made it a member.
func (l *seating) savedAdmission(seat int, p *peer) bool {
	admitted := &l.admitted[seat]
	if admitted.id != p.id {
		admitted.id, admitted.index = p.id, l.StateIndex
	}
	return p.saved >= admitted.index
}

// awaitedInOwnSeat reports that a node must take back the seat that it had, since the founders need what is on its disk.
// As the learner of another seat it never could.
func (l *seating) awaitedInOwnSeat(node cluster.NodeID) bool {
	for seat, s := range l.state.Seats {
		if s.Holder != 0 && core.NodeOf(s.Holder) == node && !l.peers.live(s.Holder) && l.state.foundersAwait(seat) {
			return true
		}
	}
	return false
}

// canRelease reports that the log gives a node no part in the shard. Only a leader can know that no entry is about to.
func (l *seating) canRelease(node cluster.NodeID) bool {
	return l.serving && l.Raft.Leading() && !l.awaiting() && l.state.allDrained() &&
		!slices.ContainsFunc(l.state.Seats, func(s Seat) bool { return s.involves(node) })
}
