package membership

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/message"
)

// A Message is one of membership's.
type Message interface {
	message.Message
	receive(m *Member, from cluster.NodeID) (changed bool)
}

// Decode reads what follows a message's kind, or returns nil if the kind isn't one of membership's.
func Decode(kind byte, r *codec.Reader) Message {
	switch kind {
	case message.BeatKind:
		return decodeBeat(r)
	case message.DivergedKind:
		return diverged{r.Uvarint(), r.Bool(), r.Len() > 0 && r.Bool()}
	case message.BallotKind:
		return decodeBallot(r)
	case message.GrantKind:
		return grant{r.Uvarint(), r.Uvarint(), r.Bool(), r.Bool()}
	}
	return nil
}

// AsksForReplica reports whether a node without a replica of the message's shard should make an empty one.
func AsksForReplica(m message.Message) bool {
	b, isBeat := m.(*beat)
	return isBeat && b.asksForReplica
}

// Heard notes that a message of any kind has come from a node.
func (m *Member) Heard(from cluster.NodeID) {
	if p := m.peers.find(from); p != nil {
		p.heardAt = m.self.Host.Now()
	}
}

// Receive takes a message, and reports whether a peer has changed in a way that calls for Act.
func (m *Member) Receive(from cluster.NodeID, received Message) (changed bool) {
	return received.receive(m, from)
}

func (b *beat) receive(m *Member, from cluster.NodeID) (changed bool) {
	p, now := m.peers.get(from), m.self.Host.Now()
	if late := time.Duration(p.stamp - b.stamp); late > 0 && late < time.Minute {
		return false // overtaken by a later beat
	}
	if m.peers.sentAt(b.echo) < p.echoedAt && p.alive(now) {
		// Another process of that node has just started, or was given up and hears nothing. The first will answer this.
		if other := *p; b.prompt {
			other.stamp = b.stamp
			m.beats.send(m.beats.describe(), &other)
		}
		return false
	}
	if m.peers.isStray(p, b) {
		b = b.asStray()
	} else if b.mapVersion <= m.self.Node.Map().Version { // or else this replica may be the stray
		m.self.disk.Compare(b.history)
	}
	changed = p.id != b.id || p.serving != b.serving || m.peers.awaitsAnswer(p, now)
	if !p.alive(now) || b.reach >= m.peers.reach(now) {
		p.reachedAt = now
	}
	p.beat, p.heardAt, p.echoedAt = *b, now, m.peers.sentAt(b.echo)
	if b.recounted >= uint64(m.self.Amended) {
		p.recountedAt = now
	}
	m.peers.hear(p, b)
	m.self.disk.Folder().Heed(b.reminders)
	m.role.confirm()
	m.peers.updateMajority()
	m.clock.compareWith(p)
	if !m.resume.ballots.recent(now) {
		m.role.noteSuccessor(b, now)
	}
	m.elections.noteLeader(p)
	m.proofs.update()
	m.lag.update()
	m.self.Waiters.Check()
	if b.prompt {
		m.proofs.prove()
		m.beats.send(m.beats.describe(), p)
	}
	return changed
}

func (b ballot) receive(m *Member, from cluster.NodeID) bool {
	m.resume.considerBallot(b, from)
	return false
}

func (g grant) receive(m *Member, from cluster.NodeID) bool {
	m.resume.countGrant(g, from)
	return false
}
