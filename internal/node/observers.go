package node

import (
	"encoding/json"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/trust"
)

// observerCount is so many that two are outside any of a node's shards, if the cluster is large enough.
func observerCount(m *cluster.Map) int { return len(m.Shard(cluster.Control).Seats) + 1 }

func (n *Node) possibleObservers() []cluster.NodeID {
	m := n.Map()
	if !m.Founded || n.Removed() {
		return nil
	}
	return following(m, n.config.ID, observerCount(m))
}

func (n *Node) isOutside(id cluster.ShardID, other cluster.NodeID) bool {
	shard := n.Map().Shard(id)
	return shard != nil && !slices.Contains(shard.Seats, other)
}

func (n *Node) observers() []cluster.NodeID {
	return slices.DeleteFunc(n.possibleObservers(), func(other cluster.NodeID) bool {
		return !n.folder.HasDeparted() && !slices.ContainsFunc(n.replicas(), func(r *replica.Replica) bool { return n.isOutside(r.Shard(), other) })
	})
}

func (n shardHost) AwaitsObservers(id cluster.ShardID) bool {
	if n.Map().Founded && n.calls.justStarted() { // an older copy's map may be from before they joined
		return true
	}
	return n.teller.ExpectsAnswers() && len(n.silentObservers(id)) > 0
}

// MissingObservers leaves out the drained ones, which an operator may have switched off.
func (n shardHost) MissingObservers(id cluster.ShardID) []cluster.NodeID {
	m := n.Map()
	return slices.DeleteFunc(n.silentObservers(id), func(other cluster.NodeID) bool {
		return m.Node(other).Leaving != cluster.Staying
	})
}

// silentObservers returns the observers outside a shard, unless one of them has answered since the node started.
func (n *Node) silentObservers(id cluster.ShardID) []cluster.NodeID {
	outside := slices.DeleteFunc(n.possibleObservers(), func(other cluster.NodeID) bool { return !n.isOutside(id, other) })
	if slices.ContainsFunc(outside, n.teller.Answered) {
		return nil
	}
	return outside
}

func (n *Node) sendWords(kind byte, to cluster.NodeID, words []trust.Word) {
	n.outbox.send(to, func(dst []byte) []byte {
		if dst = append(dst, kind); len(words) == 0 {
			return dst
		}
		text, _ := json.Marshal(words) // numbers always encode
		return append(dst, text...)
	})
}

func (n *Node) tellObserver(to cluster.NodeID, progress []trust.Word) {
	n.sendWords(progressItem, to, progress)
}

// askToBeTold is for the nodes that this one observes, and that have told it nothing since it started.
// An idle shard has nothing new to tell, so it wouldn't learn that its observer now knows more, or less.
func (n *Node) askToBeTold() {
	m, self := n.Map(), n.config.ID
	if !m.Founded || n.Removed() || m.Active < version.Third {
		return
	}
	for _, other := range preceding(m, self, observerCount(m)) {
		if !n.observer.HasHeard(other) && hasShardWithout(m, other, self) {
			n.sendWords(tellAgainItem, other, nil)
		}
	}
}

func hasShardWithout(m *cluster.Map, holder, outsider cluster.NodeID) bool {
	for _, shard := range m.AllShards() {
		if slices.Contains(shard.Seats, holder) && !slices.Contains(shard.Seats, outsider) {
			return true
		}
	}
	return false
}

// preceding returns the nodes that have one among the count that follow them.
func preceding(m *cluster.Map, self cluster.NodeID, count int) []cluster.NodeID {
	others := following(m, self, len(m.Nodes))
	return others[max(len(others)-count, 0):]
}

func (n *Node) decodeWords(kind byte, from cluster.NodeID, text []byte) (take func(), err error) {
	var words []trust.Word
	if len(text) > 0 {
		err = json.Unmarshal(text, &words)
	}
	return func() {
		switch kind {
		case progressItem:
			n.sendWords(observedItem, from, n.observer.Take(n.Map(), from, words))
		case observedItem:
			n.teller.TakeAnswer(from, words)
		case passedOnItem:
			n.judgePassedOn(from, words)
		case judgedItem:
			n.observer.NoteJudged(words)
		}
	}, err
}

func (n *Node) passWordsOn() {
	m := n.Map()
	if !m.Founded || n.Removed() {
		return
	}
	for _, w := range n.observer.ToPassOn(m) {
		for _, seat := range m.Shard(w.Shard).Seats {
			n.sendWords(passedOnItem, seat, []trust.Word{w})
		}
	}
}

func (n *Node) judgePassedOn(observer cluster.NodeID, words []trust.Word) {
	for _, w := range words {
		if here := n.Replica(w.Shard); here == nil || !here.ServesInMajority() {
			continue
		}
		r, short := n.folder.ShownShortBy(w)
		if request := cluster.RequestID(w.Shard, 0, r.ID); short && !n.Map().Losses.Answer(request, uint32(r.Document)) {
			n.requestLossOfAll(request) // as the former node would, so that both make one record
		} else {
			n.sendWords(judgedItem, observer, []trust.Word{w})
		}
	}
}

// reportShortResume has the shard's log record the loss. If that has left the node, the map does.
func (n *Node) reportShortResume(id cluster.ShardID, r trust.Resume) (recorded bool) {
	m, here, request := n.Map(), n.Replica(id), cluster.RequestID(id, 0, r.ID)
	switch {
	case id != cluster.Control && m.Losses.Answer(request, uint32(r.Document)):
		return true
	case here != nil && !slices.Contains(m.Shard(id).Nodes(), n.config.ID): // the shard's own nodes may have all the entries
	case here != nil:
		here.LogShortfall(r)
	case id == cluster.Control:
		return true
	default:
		n.requestLossOfAll(request)
	}
	return false
}
