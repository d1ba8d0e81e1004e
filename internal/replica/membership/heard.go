package membership

import (
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/storage/trust"
)

// heard is how far a peer has said one of its logs to be. It is saved with each write of this replica's log, so that
// a disk that has gone back in time is found out even after every machine has rebooted.
type heard struct {
	id, incarnation, saved uint64
}

// with returns what is known after another beat.
func (h heard) with(b *beat) heard {
	latest := heard{id: b.id, incarnation: b.known[b.seat], saved: b.saved}
	if !sameDisk(h.id, b.id) || latest.incarnation > h.incarnation { // it may have resumed from an older log, as an operator asked
		return latest
	}
	h.saved = max(h.saved, b.saved)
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

func (h heard) isEvidence() bool { return h.saved != 0 }

// logShowsMoreThan reports that the node has drained in a later incarnation than it was heard in.
func (ps *peers) logShowsMoreThan(h heard) bool {
	return slices.ContainsFunc(ps.state.Seats, func(s Seat) bool {
		return core.NodeOf(s.keeper()) == core.NodeOf(h.id) && s.DrainedAt != 0 && s.Incarnation > h.incarnation
	})
}

// A note is what a log saves beside its term and vote.
type note struct {
	promises []trust.Promise
	heard    []heard
}

// notePrefix starts a note. Those of release 0.3 start with a Raft id, and have neither promises nor unused fields.
const notePrefix = 0

func (n note) encode() []byte {
	data := codec.AppendUvarints(nil, notePrefix, unused, uint64(len(n.promises)))
	for _, p := range n.promises {
		data = codec.AppendUvarints(data, p.ID, p.Term)
	}
	for _, h := range n.heard {
		data = codec.AppendUvarints(data, h.id, h.incarnation, h.saved, unused)
	}
	return data
}

func decodeNote(data []byte) (n note) {
	in, prefixed := codec.NewReader(data), len(data) > 0 && data[0] == notePrefix
	if prefixed {
		in.Byte()
		in.Uvarint() // unused
		for left := in.Uvarint(); left > 0 && in.Err() == nil; left-- {
			if p := readPromise(&in); p.ID != 0 {
				n.promises = append(n.promises, p)
			}
		}
	}
	for in.Len() > 0 && in.Err() == nil {
		h := heard{id: in.Uvarint(), incarnation: in.Uvarint(), saved: in.Uvarint()}
		if prefixed {
			in.Uvarint() // unused
		}
		n.heard = append(n.heard, h)
	}
	return n
}

func (s *self) savedNote() note { return decodeNote(s.Files.Log.State().Note) }

// Recall takes back what a log that was just opened has noted, unless this process knows better. It comes before Join.
func (m *Member) Recall() {
	saved := m.self.savedNote()
	for _, h := range saved.heard {
		if p := m.peers.get(core.NodeOf(h.id)); p.heard.id == 0 {
			p.heard = h
		} else if m.peers.heardOf(h.id).id == 0 {
			p.former = append(p.former, h)
		}
	}
	if m.peers.promises == nil {
		m.peers.promises = saved.promises
	}
}

// Note returns what the log's next write must save.
func (m *Member) Note() []byte {
	m.peers.heardMore = false
	n := note{promises: m.peers.promises}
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
