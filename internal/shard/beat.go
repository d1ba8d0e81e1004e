package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/shard/consensus"
)

// logEnd is the last entry of a log. A later term, or the same and a higher index, is the more complete.
type logEnd struct{ term, index uint64 }

func endOf(p consensus.Position) logEnd { return logEnd{p.LastTerm, p.Last} }

func (a logEnd) before(b logEnd) bool {
	return a.term < b.term || a.term == b.term && a.index < b.index
}

// A beat describes a replica to a peer, ten times a second. Liveness, clocks, stale ages, joins and resumes all rest on it.
type beat struct {
	id          uint64
	stamp, echo uint64 // the sender's monotonic time, and the latest that it has from the receiver
	wall        int64
	term        uint64

	applied, appliedTerm uint64
	saved                uint64
	end                  logEnd
	seat                 uint8
	reach                uint8 // how many of the shard's other nodes answer it
	known                [cluster.MaxSeats]uint32
	proven               proof

	held                   bool // by its log, its disk is that of the seat's keeper, perhaps under an id that it has given up
	handedOver             bool // its disk is that of the keeper before, which still votes for the seat
	seated, serving, voter bool
	leading                bool // and able to: its disk works
	follows                bool // it knows who leads
	led                    bool // it has seen a working leader lately
	blank                  bool // it has never taken part in the shard, or knows that it has lost data
	damaged                bool // it has set a damaged log aside, or is about to
	releases               bool // the shard is whole without the receiver
	prompt                 bool // answer at once
	crowded                bool // its live views have no room for an import
	summons                bool // the shard can't resume until the receiver has a replica that answers
	accepted               bool // it has an operator's acceptance of risk
}

func (b *beat) flags() []*bool {
	return []*bool{
		&b.held, &b.seated, &b.serving, &b.voter, &b.leading, &b.follows, &b.led, &b.blank, &b.damaged, &b.releases, &b.prompt,
		&b.crowded, &b.summons, &b.handedOver, &b.accepted,
	}
}

func (b *beat) Append(dst []byte) []byte {
	var flags uint64
	for i, flag := range b.flags() {
		if *flag {
			flags |= 1 << i
		}
	}
	dst = appendMessage(dst, beatKind, flags, b.id, b.stamp, b.echo, uint64(b.wall), b.term, b.applied, b.appliedTerm,
		b.saved, b.end.term, b.end.index, uint64(b.seat), uint64(b.reach), b.proven.stamp, b.proven.index)
	for _, incarnation := range b.known {
		dst = binary.AppendUvarint(dst, uint64(incarnation))
	}
	return dst
}

func decodeBeat(r *codec.Reader) *beat {
	flags := r.Uvarint()
	b := &beat{
		id: r.Uvarint(), stamp: r.Uvarint(), echo: r.Uvarint(), wall: int64(r.Uvarint()), term: readTerm(r),
		applied: r.Uvarint(), appliedTerm: r.Uvarint(), saved: r.Uvarint(), end: logEnd{r.Uvarint(), r.Uvarint()},
		seat: uint8(r.Uvarint()), reach: uint8(r.Uvarint()), proven: proof{r.Uvarint(), r.Uvarint()},
	}
	for i, flag := range b.flags() {
		*flag = flags>>i&1 != 0
	}
	for seat := range b.known {
		b.known[seat] = uint32(r.Uvarint())
	}
	if b.seat >= cluster.MaxSeats {
		r.Fail()
	}
	return b
}

// describe returns this replica's beat, but for what differs between receivers.
func (r *Replica) describe() beat {
	now, position := r.Host.Now(), r.group.Position()
	keeps := func(s Seat) bool { return sameDisk(s.keeper(), r.id) }
	handedOver := func(s Seat) bool { return sameDisk(s.Former, r.id) && sameDisk(s.Voter, r.id) }
	seat := r.seat
	if seat == noSeat {
		seat = slices.IndexFunc(r.state.Seats, keeps)
	}
	if seat == noSeat {
		seat = slices.IndexFunc(r.state.Seats, handedOver)
	}
	return beat{
		id: r.id, stamp: r.peers.stampOrigin + uint64(now), wall: r.Host.Wall(), term: position.Term,
		applied: position.Applied, appliedTerm: position.AppliedTerm, saved: r.saved, end: endOf(position),
		seat: uint8(max(seat, 0)), reach: r.reach(now), known: r.state.known(),
		held: seat != noSeat && keeps(r.state.Seats[seat]), handedOver: seat != noSeat && handedOver(r.state.Seats[seat]),
		seated: r.seat != noSeat, serving: r.serving, voter: r.isVoter(),
		leading: position.Leader == r.id && r.healthy(),
		follows: position.Leader != 0, led: r.led(now),
		blank: position.Term == 0 || r.setAside || r.knownOld, damaged: r.setAside || r.damage.err != nil,
		crowded: r.crowded(), accepted: r.acceptedWith != nil,
	}
}

// involved returns the other nodes that the map or the log gives a part in the shard.
func (r *Replica) involved() []cluster.NodeID {
	nodes := slices.Clone(r.placement().Nodes())
	for _, s := range r.state.Seats {
		for _, id := range [...]uint64{s.Holder, s.keeper(), s.Learner, s.Voter} {
			if id != 0 && !slices.Contains(nodes, nodeOf(id)) {
				nodes = append(nodes, nodeOf(id))
			}
		}
	}
	return slices.DeleteFunc(nodes, func(n cluster.NodeID) bool { return n == r.Self })
}

func (r *Replica) beatIfDue() {
	if now := r.Host.Now(); now-r.peers.beatAt > beatEvery-TickEvery/2 {
		r.peers.beatAt = now
		r.prove()
		r.announce()
	}
	r.updateLiveness()
}

// announce sends a beat to every peer.
func (r *Replica) announce() {
	now, involved := r.Host.Now(), r.involved()
	r.peers.list = slices.DeleteFunc(r.peers.list, func(p *peer) bool {
		return now-p.heardAt > forgetAfter && !slices.Contains(involved, p.node)
	})
	for _, node := range involved {
		r.peers.get(node)
	}
	own, summoned := r.describe(), r.summoned(now)
	for _, p := range r.peers.list {
		own.prompt = r.awaitsAnswer(p, now)
		own.summons = slices.Contains(summoned, p.node)
		own.releases = !slices.Contains(involved, p.node) && r.canRelease(p.node)
		r.sendBeat(own, p)
	}
}

func (r *Replica) awaitsAnswer(p *peer, now time.Duration) bool {
	return !p.alive(now) || p.echoedAt < r.seating.polledAt
}

// canRelease reports that the log gives a node no part in the shard. Only a leader can know that no entry is about to.
func (r *Replica) canRelease(node cluster.NodeID) bool {
	return r.serving && r.group.Leading() && !r.seating.awaiting(r) && r.state.allDrained() &&
		!slices.ContainsFunc(r.state.Seats, func(s Seat) bool { return s.involves(node) })
}

func (r *Replica) sendBeat(own beat, to *peer) {
	own.echo, own.proven = to.stamp, to.proof
	r.send(to.node, &own)
}

func (b *beat) receive(r *Replica, from cluster.NodeID) {
	p, now := r.peers.get(from), r.Host.Now()
	if late := time.Duration(p.stamp - b.stamp); late > 0 && late < time.Minute {
		return // overtaken by a later beat
	}
	news := p.id != b.id || p.serving != b.serving || r.awaitsAnswer(p, now)
	p.beat, p.heardAt, p.echoedAt = *b, now, r.sentAt(b.echo)
	const century = 100 * 365 * feature.Day // keeps the skew within a Duration
	p.skew = time.Duration(min(max(b.wall-r.Host.Wall(), -century), century)) * time.Millisecond
	r.updateLiveness() // notices a jump of this node's clock before the beat can confirm it
	if p.skew.Abs() < clockTolerance {
		p.agreedAt = p.echoedAt
		r.updateLiveness()
	}
	r.noteSuccessor(b, now)
	r.noteLeader(p)
	r.updateComplete()
	r.updateLag()
	r.checkAwaited()
	if b.prompt {
		r.prove()
		r.sendBeat(r.describe(), p)
	}
	if news {
		r.act()
	}
}
