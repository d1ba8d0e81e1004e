package membership

import (
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/trust"
)

// mostResumes are listed in the state.
const mostResumes = 64

func resumeIn(founding raft.Entry) trust.Resume {
	body := codec.NewReader(founding.Data[1:])
	r := trust.Resume{Index: founding.Index, Accepted: body.Uvarint()&jumpMask != 0}
	for body.Len() > 0 && body.Err() == nil {
		r.ID = max(r.ID, body.Uvarint())
	}
	return r
}

// noteResume adds a resume to the state's list, once its founding entry has been applied. It makes a new list, since histories
// share the old one.
func (s *self) noteResume(founding raft.Entry) {
	r, state := resumeIn(founding), s.state
	if r.Document = s.owner.DocumentVersion(); r.Index > 1 && state.votes(s.id) {
		r.By = s.Self
	}
	if state.Resumes = append(slices.Clip(state.Resumes), r); len(state.Resumes) > mostResumes {
		state.ResumesFrom, state.Resumes = state.Resumes[0].Index, state.Resumes[1:]
	}
}

// History returns the resumes that the replica's log has been through. It is empty while the files are closed.
func (s *self) History() trust.History {
	if !s.IsOpen() {
		return trust.History{}
	}
	return trust.History{From: s.state.ResumesFrom, Resumes: s.state.Resumes, Applied: s.Applied, Of: s.Self, Recorded: s.state.Shortfall.Through}
}

// A beat ends in the id of its sender's latest resume. The history follows only if the receiver's is another.

func (b *beat) appendHistory(dst []byte) []byte {
	if b.latestResume == 0 && b.history.Applied == 0 {
		return dst
	}
	dst = codec.AppendUvarints(dst, b.latestResume)
	if b.history.Applied != 0 {
		dst = codec.AppendUvarints(dst, b.history.From, b.history.Applied)
		for _, r := range b.history.Resumes {
			dst = codec.AppendUvarints(dst, r.Index, r.ID, entry.Flag(r.Accepted))
		}
	}
	return dst
}

func (b *beat) readHistory(r *codec.Reader) {
	if r.Len() > 0 {
		b.latestResume = r.Uvarint()
	}
	if r.Len() > 0 {
		b.history.From, b.history.Applied = r.Uvarint(), r.Uvarint()
	}
	for r.Len() > 0 && r.Err() == nil {
		b.history.Resumes = append(b.history.Resumes, trust.Resume{Index: r.Uvarint(), ID: r.Uvarint(), Accepted: r.Bool()})
	}
}

// differ reports that neither history leads to the other.
func differ(a, b trust.History) bool {
	_, left := a.Leaves(b)
	_, wasLeft := b.Leaves(a)
	return left || wasLeft
}

// waives reports that two histories part where an operator accepted a risk in the first. The map then says since when that lacks the other's events.
func waives(kept, other trust.History) bool {
	ours, _ := kept.Leaves(other)
	theirs, found := other.Leaves(kept)
	return ours.Accepted && (!found || ours.Index <= theirs.Index)
}

// isStray reports that a peer has resumed the shard from older copies, and that no node which has a part in it has done so too.
func (ps *peers) isStray(p *peer, b *beat) bool {
	if r, left := b.history.Leaves(ps.History()); !left || r.Accepted {
		return false
	}
	for _, node := range ps.involved() {
		if node == p.node || ps.get(node).latestResume == b.latestResume {
			return false
		}
	}
	return true
}

// asStray returns only the parts of a stray's beat that it takes to answer that peer, and so to release it. Without a Raft id,
// the peer counts toward no majority.
func (b *beat) asStray() *beat {
	return &beat{stamp: b.stamp, echo: b.echo, wall: b.wall, prompt: b.prompt, latestResume: b.latestResume}
}

// Depart comes before a replica leaves its node. It reports whether the shard lacks entries of this log, and no accepted risk says so.
// It may be called at any time.
func (m *Member) Depart() (diverged bool) {
	own := m.self.History()
	diverged = m.peers.anyAlive(func(p *peer) bool { return p.releases && differ(p.history, own) && !waives(p.history, own) })
	if !diverged {
		m.self.disk.Depart(own)
	}
	return diverged
}
