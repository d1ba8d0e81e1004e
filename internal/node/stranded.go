package node

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
)

// Stranded reports that the node is a member whose loop runs, and that it sees no serving majority of one of its shards.
func (o Operator) Stranded() bool {
	n := o.node
	return o.holds(readyPatience, func() bool {
		return slices.ContainsFunc(n.replicas(), func(r *replica.Replica) bool { return n.lacksMajority(r.Status()) }) && n.problem() == ""
	})
}

// CutOff reports that the node has replicas, and sees no serving majority of any of their shards.
func (o Operator) CutOff() bool {
	n := o.node
	return o.holds(readyPatience, func() bool {
		return len(n.replicas()) > 0 && !slices.ContainsFunc(n.replicas(), func(r *replica.Replica) bool { return r.Ready() || !n.lacksMajority(r.Status()) })
	})
}

func (n *Node) lacksMajority(s replica.Status) bool {
	placed := n.Map().Shard(s.Shard)
	return placed != nil && s.LiveSeats < cluster.Majority(len(placed.Seats))
}
