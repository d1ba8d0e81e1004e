package shard

import (
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/shard/consensus"
)

// A shard with too few proven replicas to elect a leader resumes once every seat is present. So does a new shard.
//
// The replica with the most complete log sends a ballot. Each of the others grants it if its own log is no more complete,
// and takes a new Raft id. With all grants, the founder appends a founding entry that seats those ids, and is the only
// one that may stand for election until that entry is applied. All then drain for each other before any serves.
// A founder without a seat votes, as one more member, only until then.
//
// A replica that is behind, and has nothing pending, has nothing to drain. Its grant stands for its markers, so that the
// others can serve while it copies the log.

const (
	// ballotPause lets one attempt finish before another starts.
	ballotPause = 2 * time.Second
	// leaderlessLimit is how long a majority of voters may fail to elect anyone before the shard is founded again.
	leaderlessLimit = 10 * time.Second
	// riskJump takes terms and incarnations past any that the absent replicas are likely to know.
	riskJump = 1000
	// A founding entry's first field is the jump, then a bit for each seat whose disk was lost, then for each that has drained.
	lostShift    = 32
	drainedShift = 48
)

type ballots struct {
	own     *ownBallot
	granted grant
	grantee cluster.NodeID
	at      time.Duration // of the latest ballot that this replica sent or granted
	// foundingAt is the founding entry that this replica appended and has yet to apply. Its members are in effect already.
	foundingAt uint64
	founders   []uint64 // those members
}

func (b *ballots) recent(now time.Duration) bool { return b.at != 0 && now-b.at < ballotPause }

type ownBallot struct {
	ballot
	risk    bool
	holders []cluster.NodeID          // by seat; zero for an absent one
	called  map[cluster.NodeID]uint64 // each node's Raft id at the roll call
	lost    uint64
	grants  map[cluster.NodeID]grant
	waitFor []cluster.NodeID
}

type ballot struct {
	term uint64
	end  logEnd
	// accepted asks the receiver to grant it only if it still has an operator's acceptance, since its beat may be old.
	accepted bool
}

func (m ballot) Append(dst []byte) []byte {
	return appendMessage(dst, ballotKind, m.term, m.end.term, m.end.index, field(m.accepted))
}

type grant struct {
	term, id uint64
	drained  bool
}

func (m grant) Append(dst []byte) []byte {
	return appendMessage(dst, grantKind, m.term, m.id, field(m.drained))
}

// stuck reports whether the shard can't go on by ordinary elections.
func (r *Replica) stuck(now time.Duration) bool {
	if r.led(now) || slices.ContainsFunc(r.peers.list, func(p *peer) bool { return p.led && p.alive(now) }) {
		return false
	}
	return r.liveVoters(now) < r.majority() || now-max(r.elections.ledAt, r.openedAt, r.ballots.at) > leaderlessLimit
}

func (r *Replica) resumeIfStuck() {
	b, now := &r.ballots, r.Host.Now()
	if r.seat != noSeat && !r.serving && r.state.foundingIsLost() {
		r.abandon("too many disks were lost while the shard resumed") // its vote would keep the shard from asking an operator
	}
	if b.own != nil && b.recent(now) {
		r.sendBallot()
		return
	}
	b.own = nil
	if b.recent(now) || !r.stuck(now) {
		return
	}
	roll := r.callRoll()
	holders, risk := r.assignSeats(roll), r.obstacle(roll) != ""
	switch {
	case countNonzero(holders) < r.majority() || roll.founder(holders).node != r.Self:
	case risk && !r.riskAccepted(roll):
	case r.group.WriteAge() != 0 || r.turnAwayDiverged(roll):
	default:
		b.own, b.at = newBallot(roll, holders, risk), now
		b.own.lost = r.lostSeats(roll)
		r.sendBallot()
	}
}

// newBallot takes a term past that of everyone present.
func newBallot(roll rollCall, holders []cluster.NodeID, risk bool) *ownBallot {
	self := roll.present[0]
	own := &ownBallot{ballot: ballot{end: self.end}, risk: risk, holders: holders}
	own.called, own.grants = map[cluster.NodeID]uint64{}, map[cluster.NodeID]grant{}
	for _, p := range roll.present {
		own.term, own.called[p.node] = max(own.term, p.term+1), p.id
		if p.node != self.node && slices.Contains(holders, p.node) {
			own.waitFor = append(own.waitFor, p.node)
		}
	}
	if risk {
		own.term += riskJump
	}
	return own
}

func (r *Replica) sendBallot() {
	own := r.ballots.own
	for _, node := range own.waitFor {
		m := own.ballot
		m.accepted = own.risk && slices.Contains(r.acceptedWith, node)
		r.send(node, m)
	}
	if len(own.waitFor) == 0 {
		r.found(own)
	}
}

func (m ballot) receive(r *Replica, from cluster.NodeID) {
	b, now, position := &r.ballots, r.Host.Now(), r.group.Position()
	if b.granted.term != m.term || b.granted.id != r.id || b.grantee != from {
		if m.term <= position.Term || m.end.before(endOf(position)) || r.led(now) || m.accepted && r.acceptedWith == nil {
			return
		}
		r.group.Promise(m.term, nil)
		r.abandon("the shard is resuming")
		drained := endOf(position).before(m.end) && r.pending.span() == 0
		b.own, b.granted, b.grantee, b.at = nil, grant{m.term, r.id, drained}, from, now
	}
	granted := b.granted
	r.await(awaited{func() bool { return r.savedID == granted.id }, now + ballotPause, func() { r.send(from, granted) }})
}

func (m grant) receive(r *Replica, from cluster.NodeID) {
	own := r.ballots.own
	if own == nil || own.term != m.term || nodeOf(m.id) != from {
		return
	}
	own.grants[from] = m
	own.waitFor = slices.DeleteFunc(own.waitFor, func(n cluster.NodeID) bool { return n == from })
	if len(own.waitFor) == 0 {
		r.found(own)
	}
}

// firstField is that of the founding entry. A disk that has changed since the roll call counts as lost.
func (b *ownBallot) firstField() uint64 {
	first := field(b.risk)*riskJump | b.lost<<lostShift
	for seat, node := range b.holders {
		first |= field(!sameDisk(b.called[node], b.grants[node].id)) << lostShift << seat
		first |= field(b.grants[node].drained) << drainedShift << seat
	}
	return first
}

// found appends the founding entry and stands for election.
func (r *Replica) found(own *ownBallot) {
	r.ballots.own = nil
	if position := r.group.Position(); position.Term >= own.term || endOf(position).before(own.end) || own.risk && r.acceptedWith == nil {
		return
	}
	r.abandon("the shard is resuming")
	own.grants[r.Self] = grant{id: r.id}
	fields, members := []uint64{own.firstField()}, consensus.Members{}
	if own.risk {
		r.Log.Warn("resuming without proof that every acknowledged event is here, as an operator asked")
	}
	for _, node := range own.holders {
		fields = append(fields, own.grants[node].id)
		if node != 0 {
			members.Voters = append(members.Voters, own.grants[node].id)
		}
	}
	if !slices.Contains(members.Voters, r.id) {
		members.Voters = append(members.Voters, r.id)
	}
	r.group.Promise(own.term, encodeEntry(foundingEntry, fields...))
	r.restartGroup(members)
	r.ballots.foundingAt, r.ballots.founders, r.ballots.at = r.group.Position().Last, members.Voters, r.Host.Now()
	r.campaign()
}

func (r *Replica) applyFounding(index uint64, body *codec.Reader) {
	first, before := body.Uvarint(), r.state.Seats
	r.state.Incarnations += uint32(first)
	r.state.Seats = nil
	for body.Len() > 0 && len(r.state.Seats) < cluster.MaxSeats {
		id := body.Uvarint()
		r.state.Incarnations++
		r.state.Seats = append(r.state.Seats, Seat{Holder: id, Voter: id, Incarnation: r.state.Incarnations, Founder: id != 0})
	}
	for seat := range r.state.Seats {
		s := &r.state.Seats[seat]
		s.Former, s.Marked = diskOf(s.Holder), uint8(first>>drainedShift)&^(1<<seat)
		switch { // a lost seat stays so until its founder has drained
		case first>>lostShift>>seat&1 == 0 || seat >= len(before):
		case uint32(first) != 0:
			s.Waived = true
		default:
			s.Former, s.Waived = before[seat].keeper(), before[seat].waived()
		}
		r.state.checkDrained(seat, index)
	}
	switch {
	case index == r.ballots.foundingAt && r.state.votes(r.id):
		r.ballots.foundingAt = 0
	case index >= r.ballots.foundingAt:
		r.ballots.foundingAt = 0
		r.restartGroup(r.state.members())
	}
}
