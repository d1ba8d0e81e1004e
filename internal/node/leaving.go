package node

import (
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
)

const deleteAgainAfter = 2 * time.Second

// retireReplicas deletes the replicas whose seats have moved away for good.
func (n *Node) retireReplicas() {
	l := n.layout.Load()
	for _, r := range l.list {
		if slices.Contains(l.Shard(r.Shard()).Nodes(), n.config.ID) || !r.Released() {
			continue
		}
		n.layout.Store(newLayout(l.Map, without(n.replicas(), r)))
		n.retire(r)
	}
}

// retire stops and deletes a replica that the layout no longer has.
func (n *Node) retire(r *replica.Replica) {
	n.addLeaver(r)
	n.remove(r)
}

func (n *Node) addLeaver(r *replica.Replica) {
	n.leaving = append(n.leaving, r)
	r.Depart()
}

func (n *Node) leavers() []*replica.Replica { return slices.Concat(n.leaving, n.undeleted) }

// remove waits until the replica has its writes from the write-ahead log, since they go with a kept log.
func (n *Node) remove(r *replica.Replica) {
	h, restored := n.config.Host, n.wal.Restored()
	if n.closed && !restored {
		return
	}
	if !restored || !r.Stop() {
		h.After(replica.TickEvery, func() { n.remove(r) })
		return
	}
	h.Go(host.Stream, func() {
		err := r.Delete()
		h.After(0, func() {
			n.leaving = without(n.leaving, r)
			if err != nil {
				n.config.Log.Warn("can't delete a replica that has moved away, and will try again", "shard", r.Shard(), "error", err)
				n.removeLater(r)
			}
			n.arrange(n.Map())
		})
	})
}

// removeLater tries again, unless a new replica has taken the folder over by then.
func (n *Node) removeLater(r *replica.Replica) {
	n.undeleted = append(n.undeleted, r)
	n.config.Host.After(deleteAgainAfter, func() {
		if !n.closed && slices.Contains(n.undeleted, r) {
			n.undeleted, n.leaving = without(n.undeleted, r), append(n.leaving, r)
			n.remove(r)
		}
	})
}

// sweptByLeavers counts the tombstones, from the oldest, whose identifiers are in no replica that has yet to be deleted.
func (n *Node) sweptByLeavers() int {
	swept := math.MaxInt
	for _, r := range n.leavers() {
		if r.Shard() != cluster.Control {
			swept = min(swept, r.Erasures().Swept)
		}
	}
	return swept
}
