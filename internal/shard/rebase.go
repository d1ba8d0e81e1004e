package shard

import (
	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/disk/shardlog"
)

// A rebase tells a replica that the leader's log starts after an index, because the entries up to it have expired.
type rebase struct {
	leaderTerm, index, term uint64
	logTime                 int64
	state                   []byte // the leader's, which is newer than index
}

func (m rebase) Append(dst []byte) []byte {
	return append(appendMessage(dst, rebaseKind, m.leaderTerm, m.index, m.term, uint64(m.logTime)), m.state...)
}

func (r *machine) SendRebase(to, index, term uint64) {
	r.send(nodeOf(to), rebase{r.group.Term(), index, term, r.state.Time, r.state.encode()})
}

func (m rebase) receive(r *Replica, _ cluster.NodeID) {
	term, known := r.log.Term(m.index)
	hasEntry := known && term == m.term
	if m.leaderTerm >= r.group.Term() && m.index > r.applied && !hasEntry {
		r.repair.rebase = &m
		r.close()
	}
}

func (m rebase) reset(log *shardlog.Log) error {
	s := log.State()
	if m.leaderTerm > s.Term {
		s.Term, s.Vote = m.leaderTerm, 0
	}
	s.Commit, s.Time, s.Meta = m.index, m.logTime, m.state
	return log.Reset(m.index, m.term, s)
}
