package files

import (
	"bytes"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/storage/shardlog"
)

// A Rebase tells a replica that the leader's log starts after an index, because the entries up to it have expired.
type Rebase struct {
	LeaderTerm, Index, Term uint64
	Time                    int64
	State                   []byte // the leader's, which is newer than Index
}

// Append implements message.Message.
func (m Rebase) Append(dst []byte) []byte {
	return append(message.Append(dst, message.RebaseKind, m.LeaderTerm, m.Index, m.Term, uint64(m.Time)), m.State...)
}

// DecodeRebase reads what follows the message's kind.
func DecodeRebase(r *codec.Reader) Rebase {
	return Rebase{message.ReadTerm(r), r.Uvarint(), r.Uvarint(), int64(r.Uvarint()), bytes.Clone(r.Rest())}
}

// Replaces reports whether a log must start afresh, given its replica's term and applied index.
func (m Rebase) Replaces(log *shardlog.Log, ownTerm, applied uint64) bool {
	term, known := log.Term(m.Index)
	hasEntry := known && term == m.Term
	return m.LeaderTerm >= ownTerm && m.Index > applied && !hasEntry
}

func (m Rebase) reset(log *shardlog.Log) error {
	s := log.State()
	if m.LeaderTerm > s.Term {
		s.Term, s.Vote = m.LeaderTerm, 0
	}
	s.Commit, s.Time, s.Meta = m.Index, m.Time, m.State
	return log.Reset(m.Index, m.Term, s)
}
