package shard

import (
	"errors"
	"fmt"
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

const (
	// ballotPause lets one attempt finish before another starts.
	ballotPause = 2 * time.Second
	// leaderlessLimit is how long a majority of voters may fail to elect anyone before the shard is founded again.
	leaderlessLimit = 10 * time.Second
	// riskJump takes terms and incarnations past any that the absent replicas are likely to know.
	riskJump = 1000
	riskFor  = 30 * time.Second
	// A founding entry's first field is the jump, and above that a bit for each seat whose disk was lost.
	lostShift = 32
)

type ballots struct {
	own     *ownBallot
	granted grant
	grantee cluster.NodeID
	at      time.Duration // of the latest ballot that this replica sent or granted
	// foundingAt is the founding entry that this replica appended and has yet to apply. Its members are in effect already.
	foundingAt uint64
	riskUntil  time.Duration
}

func (b *ballots) recent(now time.Duration) bool { return b.at != 0 && now-b.at < ballotPause }

type ownBallot struct {
	ballot
	risk    bool
	holders []cluster.NodeID          // by seat; zero for an absent one
	called  map[cluster.NodeID]uint64 // each node's Raft id at the roll call
	lost    uint64
	grants  map[cluster.NodeID]uint64
	waitFor []cluster.NodeID
}

type ballot struct {
	term uint64
	end  logEnd
}

func (m ballot) Append(dst []byte) []byte {
	return appendMessage(dst, ballotKind, m.term, m.end.term, m.end.index)
}

type grant struct{ term, id uint64 }

func (m grant) Append(dst []byte) []byte { return appendMessage(dst, grantKind, m.term, m.id) }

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
	roll, risk := r.callRoll(), now < b.riskUntil
	holders := r.assignSeats(roll)
	switch {
	case countNonzero(holders) < r.majority() || roll.founder(holders).node != r.Self:
	case r.obstacle(roll) != "" && !risk:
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
	own.called, own.grants = map[cluster.NodeID]uint64{}, map[cluster.NodeID]uint64{}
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
		r.send(node, own.ballot)
	}
	if len(own.waitFor) == 0 {
		r.found(own)
	}
}

func (m ballot) receive(r *Replica, from cluster.NodeID) {
	b, now, position := &r.ballots, r.Host.Now(), r.group.Position()
	if b.granted != (grant{m.term, r.id}) || b.grantee != from {
		if m.term <= position.Term || m.end.before(endOf(position)) || r.led(now) {
			return
		}
		r.group.Promise(m.term, nil)
		r.abandon("the shard is resuming")
		b.own, b.granted, b.grantee, b.at = nil, grant{m.term, r.id}, from, now
	}
	granted := b.granted
	r.await(awaited{func() bool { return r.savedID == granted.id }, now + ballotPause, func() { r.send(from, granted) }})
}

func (m grant) receive(r *Replica, from cluster.NodeID) {
	own := r.ballots.own
	if own == nil || own.term != m.term || nodeOf(m.id) != from {
		return
	}
	own.grants[from] = m.id
	own.waitFor = slices.DeleteFunc(own.waitFor, func(n cluster.NodeID) bool { return n == from })
	if len(own.waitFor) == 0 {
		r.found(own)
	}
}

// lostSeats adds those whose disks have changed since the roll call.
func (b *ownBallot) lostSeats() uint64 {
	lost := b.lost
	for seat, node := range b.holders {
		lost |= field(!sameDisk(b.called[node], b.grants[node])) << seat
	}
	return lost
}

// found appends the founding entry and stands for election.
func (r *Replica) found(own *ownBallot) {
	r.ballots.own = nil
	if position := r.group.Position(); position.Term >= own.term || endOf(position).before(own.end) {
		return
	}
	r.abandon("the shard is resuming")
	own.grants[r.Self] = r.id
	fields, members := []uint64{own.lostSeats() << lostShift}, consensus.Members{}
	if own.risk {
		fields[0] = riskJump
		r.Log.Warn("resuming without proof that every acknowledged event is here, as an operator asked")
	}
	for _, node := range own.holders {
		fields = append(fields, own.grants[node])
		if node != 0 {
			members.Voters = append(members.Voters, own.grants[node])
		}
	}
	if !slices.Contains(members.Voters, r.id) {
		members.Voters = append(members.Voters, r.id)
	}
	r.group.Promise(own.term, encodeEntry(foundingEntry, fields...))
	r.restartGroup(members)
	r.ballots.foundingAt, r.ballots.at, r.ballots.riskUntil = r.group.Position().Last, r.Host.Now(), 0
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
		r.state.Seats[seat].Former = diskOf(r.state.Seats[seat].Holder)
		if first>>lostShift>>seat&1 != 0 && seat < len(before) { // the seat stays lost until its founder has drained
			r.state.Seats[seat].Former = before[seat].keeper()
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

// ErrNotStuck says that a shard has no need of an operator's help.
var ErrNotStuck = errors.New("the shard isn't waiting for proof")

// AcceptRisk lets this replica resume the shard from the replicas that are present, which may lack acknowledged events.
// It must be called on each of them.
func (r *Replica) AcceptRisk() error {
	r.Lock()
	defer r.Unlock()
	now := r.Host.Now()
	if r.group == nil || !r.stuck(now) {
		return ErrNotStuck
	}
	if present := countNonzero(r.assignSeats(r.callRoll())); present < r.majority() {
		return fmt.Errorf("only %d of shard %d's %d nodes are running: start a majority, with empty data folders if need be",
			present, r.Shard, r.seats())
	}
	r.ballots.riskUntil = now + riskFor
	return nil
}
