package membership

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/storage/trust"
)

// heard is how far a peer has said one of its logs to be, and where. It is saved with each write of this replica's log, so that
// a disk that has gone back in time is found out even after every machine has rebooted. Its id is the holder's, or that of a
// stranger that has since run on the same log.
type heard struct {
	id, incarnation, saved uint64
	home                   trust.Home
}

// with returns what is known after another beat.
func (h heard) with(b *beat) heard {
	latest := heard{b.id, b.known[b.seat], b.saved, b.homes.Present()}
	if !sameDisk(h.id, b.id) || latest.incarnation > h.incarnation { // it may have resumed from an older log, as an operator asked
		return latest
	}
	h.saved = max(h.saved, b.saved)
	if !b.seated && latest.incarnation == h.incarnation {
		h.id = b.id
	}
	if h.home == 0 || slices.Contains(b.homes, h.home) { // or else the beat is from a folder that was left behind
		h.home = latest.home
	}
	return h
}

func (ps *peers) hear(p *peer, b *beat) {
	next := ps.heardOf(b.id).with(b)
	if !sameDisk(p.heard.id, b.id) {
		p.former = slices.DeleteFunc(append(p.former, p.heard), func(h heard) bool { return sameDisk(h.id, b.id) || !h.isEvidence() })
	}
	p.heard, ps.heardMore = next, ps.heardMore || next != p.heard
}

// heardOf returns what is known of the log with a Raft id, which may be nothing.
func (ps *peers) heardOf(id uint64) heard {
	p := ps.find(core.NodeOf(id))
	if p == nil {
		return heard{}
	}
	if sameDisk(p.heard.id, id) {
		return p.heard
	}
	for _, h := range p.former {
		if sameDisk(h.id, id) {
			return h
		}
	}
	return heard{}
}

func (h heard) isEvidence() bool { return h.saved != 0 || h.home != 0 }

// logShowsMoreThan reports that the node has drained in a later incarnation than it was heard in.
func (ps *peers) logShowsMoreThan(h heard) bool {
	return slices.ContainsFunc(ps.state.Seats, func(s Seat) bool {
		return core.NodeOf(s.keeper()) == core.NodeOf(h.id) && s.DrainedAt != 0 && s.Incarnation > h.incarnation
	})
}

// noteReplaced precedes a grant or a founding entry. The resume may seat the nodes' present logs and go on, before this log shows that they have served.
func (ps *peers) noteReplaced() {
	for _, seat := range ps.state.Seats {
		former := trust.Tenure{Log: trust.Tag(seat.keeper()), Incarnation: seat.Incarnation}
		p := ps.find(core.NodeOf(former.Log))
		if p != nil && p.heard.id != 0 && !sameDisk(p.heard.id, former.Log) {
			ps.replaced = append(slices.DeleteFunc(ps.replaced, func(t trust.Tenure) bool { return core.NodeOf(t.Log) == p.node }), former)
		}
	}
}

// logShowsFateOf reports that a later holder of the seat has drained.
func (ps *peers) logShowsFateOf(t trust.Tenure) bool {
	return !slices.ContainsFunc(ps.state.Seats, func(s Seat) bool {
		return sameDisk(s.keeper(), t.Log) && (s.DrainedAt == 0 || s.Incarnation <= t.Incarnation)
	})
}

// A note is what a log saves beside its term and vote.
type note struct {
	knownAt  trust.Home // of this replica's own folder; see moved.go
	replaced []trust.Tenure
	heard    []heard
}

// withHomes starts a note. Those of release 0.3 have no homes, and start with a Raft id.
const withHomes = 0

func (n note) encode() []byte {
	data := codec.AppendUvarints(nil, withHomes, uint64(n.knownAt), uint64(len(n.replaced)))
	for _, t := range n.replaced {
		data = codec.AppendUvarints(data, t.Log, t.Incarnation)
	}
	for _, h := range n.heard {
		data = codec.AppendUvarints(data, h.id, h.incarnation, h.saved, uint64(h.home))
	}
	return data
}

func decodeNote(data []byte) (n note) {
	in, hasHomes := codec.NewReader(data), len(data) > 0 && data[0] == withHomes
	if hasHomes {
		in.Byte()
		n.knownAt = trust.Home(in.Uvarint())
		for left := in.Uvarint(); left > 0 && in.Err() == nil; left-- {
			n.replaced = append(n.replaced, readTenure(&in))
		}
	}
	for in.Len() > 0 && in.Err() == nil {
		h := heard{id: in.Uvarint(), incarnation: in.Uvarint(), saved: in.Uvarint()}
		if hasHomes {
			h.home = trust.Home(in.Uvarint())
		}
		n.heard = append(n.heard, h)
	}
	return n
}

func (s *self) savedNote() note { return decodeNote(s.Files.Log.State().Note) }

// savedMovesOf returns where the log has saved a node's logs to be, for those that have ever moved.
func (s *self) savedMovesOf(node cluster.NodeID) (moves []trust.Move) {
	for _, h := range s.savedNote().heard {
		if core.NodeOf(h.id) == node && h.home != 0 {
			moves = append(moves, trust.Move{Tenure: trust.Tenure{Log: trust.Tag(h.id), Incarnation: h.incarnation}, To: h.home})
		}
	}
	return moves
}

// Recall takes back what a log that was just opened has noted, unless this process knows better. It comes before Join.
func (m *Member) Recall() {
	s := &m.self
	saved := s.savedNote()
	for _, h := range saved.heard {
		if p := m.peers.get(core.NodeOf(h.id)); p.heard.id == 0 {
			p.heard = h
		} else if m.peers.heardOf(h.id).id == 0 {
			p.former = append(p.former, h)
		}
	}
	s.knownAt, m.peers.replaced = saved.knownAt, saved.replaced
	if s.SavedID == 0 { // no other folder has this log
		s.knownAt = s.home()
	}
}

// Note returns what the log's next write must save.
func (m *Member) Note() []byte {
	m.peers.heardMore = false
	m.peers.replaced = slices.DeleteFunc(m.peers.replaced, m.peers.logShowsFateOf)
	n := note{knownAt: m.self.knownAt, replaced: m.peers.replaced}
	for _, p := range m.peers.list {
		if p.heard.isEvidence() {
			n.heard = append(n.heard, p.heard)
		}
		p.former = slices.DeleteFunc(p.former, m.peers.logShowsMoreThan)
		n.heard = append(n.heard, p.former...)
	}
	return n.encode()
}

// HeardMore reports that Note has something new to save.
func (v View) HeardMore() bool { return v.m.peers.heardMore }
