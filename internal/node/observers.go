package node

import (
	"encoding/json"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/trust"
)

// possibleObservers are so many that two are outside any of the node's shards, if the cluster is large enough.
func (n *Node) possibleObservers() []cluster.NodeID {
	m := n.Map()
	if !m.Founded || n.Removed() {
		return nil
	}
	return following(m, n.config.ID, len(m.Shard(cluster.Control).Seats)+1)
}

func (n *Node) isOutside(id cluster.ShardID, other cluster.NodeID) bool {
	shard := n.Map().Shard(id)
	return shard != nil && !slices.Contains(shard.Seats, other)
}

func (n *Node) observers() []cluster.NodeID {
	return slices.DeleteFunc(n.possibleObservers(), func(other cluster.NodeID) bool {
		return !slices.ContainsFunc(n.replicas(), func(r *replica.Replica) bool { return n.isOutside(r.Shard(), other) })
	})
}

func (n shardHost) AwaitsObservers(id cluster.ShardID) bool {
	if n.Map().Founded && n.calls.justStarted() { // an older copy's map may be from before they joined
		return true
	}
	return n.teller.Awaits(slices.DeleteFunc(n.possibleObservers(), func(other cluster.NodeID) bool { return !n.isOutside(id, other) }))
}

func (n *Node) sendReminders(kind byte, to cluster.NodeID, reminders []trust.Reminder) {
	n.outbox.send(to, func(dst []byte) []byte {
		text, _ := json.Marshal(reminders) // numbers always encode
		return append(append(dst, kind), text...)
	})
}

// tellObserver only calls it while nodes may run release 0.4. If the map that says so is an older copy too, that brings the newer.
func (n *Node) tellObserver(to cluster.NodeID, progress []trust.Reminder) {
	if n.Map().Active >= version.Second {
		n.sendReminders(progressItem, to, progress)
	} else if n.teller.Awaits([]cluster.NodeID{to}) {
		n.calls.call(to)
	}
}

// noteAnsweredCall takes that for an observer's answer, as long as nothing is observed. Under a later map, something may be.
func (n *Node) noteAnsweredCall(from cluster.NodeID, mapVersion uint64) {
	if m := n.Map(); m.Active < version.Second && mapVersion <= m.Version {
		n.teller.TakeAnswer(from, nil)
	}
}

func (n *Node) decodeReminders(kind byte, from cluster.NodeID, text []byte) (take func(), _ error) {
	var reminders []trust.Reminder
	err := json.Unmarshal(text, &reminders)
	if kind == observedItem {
		return func() { n.teller.TakeAnswer(from, reminders) }, err
	}
	return func() { n.sendReminders(observedItem, from, n.observer.Take(n.Map(), from, reminders)) }, err
}

// reportShortResume has the shard's log record a loss that an observer has found out too late. If the shard has left the node, the map does.
func (n *Node) reportShortResume(r trust.Resume) (recorded bool) {
	m := n.Map()
	if here := n.Replica(r.Shard); here != nil {
		recorded = m.Active >= version.Second && here.LogShortfall(r)
	} else if recorded = r.Shard == cluster.Control || m.MayHaveLostAll(r.Shard, r.At); !recorded {
		account := &cluster.Account{Shard: cluster.AnyShard, AsOf: cluster.Unproven, Until: r.At}
		shardHost{n}.RequestChange(cluster.ChangeRequest{Version: m.LatestFeatures().Version, ID: cluster.RequestID(r.Shard, 0, r.ID), Account: account})
	}
	if recorded {
		n.config.Log.Warn("an observer has shown that the shard resumed from older copies of its disks", "shard", r.Shard)
	}
	return recorded
}
