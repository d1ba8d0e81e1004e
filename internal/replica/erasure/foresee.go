package erasure

import (
	"math"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/message"
)

// A leader logs tombstones once the replicas have searched for them. So no read looks for their members, and all the
// tombstones of one search take effect together.

const (
	// patience is how many times its own search a leader waits for the others', besides leastPatience.
	// A search on crowded cores gets about a twentieth of one.
	patience      = 20
	leastPatience = searchGap + time.Second
	// mostUnsearched tombstones wait for no search longer than leastPatience. Each read then looks for all their members.
	mostUnsearched = 4
)

// A foresight is what a replica knows of its shard's searches.
type foresight struct {
	peers  map[cluster.NodeID]int // for how many tombstones each has searched
	toldAt time.Duration

	// A leader logs so many next, once its peers have searched for them or the deadline has come.
	next     int
	deadline time.Duration
	// waitsSince is when the log last took tombstones, or had all the map's.
	waitsSince time.Duration
}

// Searched tells the leader for how many tombstones a replica has searched.
type Searched struct{ tombstones uint64 }

// Append implements message.Message.
func (m Searched) Append(dst []byte) []byte {
	return message.Append(dst, message.SearchedKind, m.tombstones)
}

// DecodeSearched reads what follows the message's kind.
func DecodeSearched(r *codec.Reader) Searched { return Searched{r.Uvarint()} }

// Receive takes a peer's word.
func (r *Eraser) Receive(from cluster.NodeID, m Searched) {
	r.foresight.peers[from] = int(min(m.tombstones, math.MaxInt32))
	r.publishTombstones()
}

func (r *Eraser) foreseeIfDue() {
	f, now := &r.foresight, r.Host.Now()
	if r.Node.Map().Tombstones.Len() <= r.state.sequence.Len() {
		f.waitsSince = now
	}
	if now-f.toldAt >= core.ProposeAgainAfter {
		r.tellLeader()
	}
}

func (r *Eraser) tellLeader() {
	if searched := r.searched(); searched > r.state.sequence.Len() && r.Raft.Leader() != 0 && !r.Raft.Leading() {
		r.foresight.toldAt = r.Host.Now()
		r.Send(core.NodeOf(r.Raft.Leader()), Searched{uint64(searched)})
	}
}

// loggable returns as much of the map's sequence as a leader may log now.
func (r *Eraser) loggable(ofMap event.Sequence) event.Sequence {
	f, logged, now := &r.foresight, r.state.sequence, r.Host.Now()
	if !r.foresees(ofMap) || ofMap.Len()-min(r.searched(), logged.Len()) <= mostUnsearched && now-f.waitsSince >= leastPatience {
		return ofMap
	}
	if f.next <= logged.Len() || f.next > r.searched() {
		if f.next = r.searched(); f.next <= logged.Len() {
			return logged
		}
		f.deadline = now + leastPatience + patience*r.finder.search.took
	}
	for peer := range r.member.ServingPeers() {
		if f.peers[peer] < f.next && now < f.deadline {
			return logged
		}
	}
	return ofMap.First(f.next)
}
