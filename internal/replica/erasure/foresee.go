package erasure

import (
	"math"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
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
	// A replica that hasn't searched for a longList flags every key, and lets its peers answer first. So a leader logs one only
	// once a majority has searched. It gives that up after longestPatience, since a node of 0.6 doesn't say that it can't.
	longList        = 32
	longestPatience = 10 * time.Minute
	// Each entry of tombstones holds the stream for a while. If the next came before that has ended, the stream would never go on.
	// So a replica puts the next off, unless that has waited for mostPutOff.
	mostPutOff = 30 * time.Second
)

// A foresight is what a replica knows of its shard's searches.
type foresight struct {
	peers  map[cluster.NodeID]Searched // the latest from each
	toldAt time.Duration

	// A leader logs so many next, once its peers have searched for them or the deadline has come.
	next     int
	deadline time.Duration
	// waitsSince is when the log last took tombstones, or had all the map's.
	waitsSince time.Duration
}

// Searched tells the leader for how many tombstones a replica has searched.
type Searched struct {
	tombstones  uint64
	definitions uint64 // their version, or zero from 0.6. Other definitions need another search
}

// Append implements message.Message.
func (m Searched) Append(dst []byte) []byte {
	if m.definitions == 0 {
		return message.Append(dst, message.SearchedKind, m.tombstones)
	}
	return message.Append(dst, message.SearchedKind, m.tombstones, m.definitions)
}

// DecodeSearched reads what follows the message's kind.
func DecodeSearched(r *codec.Reader) Searched {
	m := Searched{tombstones: r.Uvarint()}
	if r.Len() > 0 {
		m.definitions = r.Uvarint()
	}
	return m
}

// Receive takes a peer's word.
func (r *Eraser) Receive(from cluster.NodeID, m Searched) {
	if m.definitions == 0 && r.Defs != nil {
		m.definitions = uint64(r.Defs.Version)
	}
	r.foresight.peers[from] = m
	r.publishTombstones()
}

// searchedBy returns for how many tombstones a peer has searched.
func (r *Eraser) searchedBy(peer cluster.NodeID) int {
	if m := r.foresight.peers[peer]; m.definitions == uint64(r.Defs.Version) {
		return int(max(min(m.tombstones, math.MaxInt32), uint64(r.state.sequence.Len())))
	}
	return r.state.sequence.Len()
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
	searched := r.searched()
	if !r.searches() { // so there is nothing to wait for
		searched = r.Node.Map().Tombstones.Len()
	}
	if searched > r.state.sequence.Len() && r.Defs != nil && !r.putsOff() && r.Raft.Leader() != 0 && !r.Raft.Leading() {
		r.foresight.toldAt = r.Host.Now()
		r.Send(core.NodeOf(r.Raft.Leader()), Searched{uint64(searched), uint64(r.Defs.Version)})
	}
}

// putsOff reports that the replica is still busy with the last tombstones.
func (r *Eraser) putsOff() bool {
	return r.HasCounters() && r.Counters.HoldsStream() && !r.Counters.Stuck() && r.Host.Now()-r.foresight.waitsSince < mostPutOff
}

// loggable returns as much of the map's sequence as a leader may log now.
func (r *Eraser) loggable(ofMap event.Sequence) event.Sequence {
	f, logged, now := &r.foresight, r.state.sequence, r.Host.Now()
	if r.putsOff() {
		return logged
	}
	if !r.foresees(ofMap) || ofMap.Len()-min(r.searched(), logged.Len()) <= mostUnsearched && now-f.waitsSince >= leastPatience {
		return ofMap
	}
	if f.next <= logged.Len() || f.next > r.searched() {
		if f.next = r.searched(); f.next <= logged.Len() {
			return logged
		}
		f.deadline = now + leastPatience + patience*r.finder.search.took
	}
	if r.awaitsPeers(now) || r.Raft.AnyUnapplied(changesDefinitions) {
		return logged
	}
	return ofMap.First(f.next)
}

func (r *Eraser) awaitsPeers(now time.Duration) bool {
	f, serving, ready := &r.foresight, 1, 1
	for peer := range r.member.ServingPeers() {
		lacks := f.next - r.searchedBy(peer)
		if lacks > 0 && now < f.deadline {
			return true
		}
		if serving++; lacks < longList {
			ready++
		}
	}
	return ready < min(r.Majority(), serving) && now < f.deadline+longestPatience
}

// changesDefinitions reports an entry that ends every replica's search.
func changesDefinitions(data []byte) bool {
	return len(data) > 0 && (data[0] == entry.Document || data[0] == entry.Renewal)
}
