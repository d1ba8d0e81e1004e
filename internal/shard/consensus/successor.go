package consensus

import "go.etcd.io/raft/v3/raftpb"

// A voter may be passing its place to a learner, which will stand in for it if the group is ever founded again.
// So a leader counts that voter's log only as far as the learner's reaches, and whatever is committed stays on a majority.

// A withheld is an acknowledgement that Raft has seen only in part.
type withheld struct{ voter, term, index uint64 }

// limitToSuccessor lowers an acknowledgement to what the sender's successor holds, and keeps the rest for later.
// What the others have committed passes too, so that a voter whose successor has died stays level, and can take its place back.
func (g *Group) limitToSuccessor(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return
	}
	successor, passing := g.Machine.Successor(m.GetFrom())
	if !passing || m.GetTerm() != g.Term() || !g.Leading() {
		return
	}
	if held := max(g.Matched(successor), g.raft.BasicStatus().GetCommit()); held < m.GetIndex() {
		g.withhold(withheld{m.GetFrom(), m.GetTerm(), m.GetIndex()})
		m.Index = new(held)
	}
}

func (g *Group) withhold(w withheld) {
	for i, other := range g.withheld {
		if other.voter == w.voter && other.term == w.term {
			g.withheld[i].index = max(other.index, w.index)
			return
		}
	}
	g.withheld = append(g.withheld, w)
}

// repeatWithheld acknowledges again, since the successors may have come further, or have the vote by now.
func (g *Group) repeatWithheld() {
	waiting := g.withheld
	g.withheld = nil
	for _, w := range waiting {
		if w.term == g.Term() {
			g.stepRaft(&raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: new(w.voter), To: new(g.id), Term: new(w.term), Index: new(w.index),
			})
		}
	}
}

// stepRaft ignores Raft's errors, which are for messages from members that it doesn't know, or that it has removed.
func (g *Group) stepRaft(m *raftpb.Message) {
	g.limitToSuccessor(m)
	g.contain(func() { _ = g.raft.Step(m) })
}
