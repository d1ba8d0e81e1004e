package node

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

// A cluster that has a standby may have been replaced while all its nodes were down. So a node that starts answers no caller until
// a backup has looked for a promotion since, or until it meets a node that knows the cluster's role. One that has kept running does.

const awaitsLookProblem = "it answers no caller until `velocity backup` has found that the standby wasn't promoted while every node was down; " +
	"if you know that, run `velocity promote --yes`"

type returning struct {
	startedAt time.Duration
	knowsRole bool
}

// AwaitsLook reports that the node must answer no caller for that reason.
func (n *Node) AwaitsLook() bool {
	if n.returning.knowsRole {
		return false
	}
	t := &n.Map().Coverage
	if !t.MayBeReplaced() {
		return false
	}
	agreed, uptime := n.agreedTime(), n.config.Host.Now()-n.returning.startedAt
	n.returning.knowsRole = agreed != 0 && t.WasActiveAt() >= agreed-uptime.Milliseconds()
	return !n.returning.knowsRole
}

// tellRole lets a peer know that the cluster wasn't replaced, if this node does.
func (n *Node) tellRole(to cluster.NodeID) {
	if n.Map().Coverage.MayBeReplaced() && !n.AwaitsLook() {
		n.outbox.send(to, func(dst []byte) []byte { return append(dst, roleItem) })
	}
}

func (r *returning) learnRole() { r.knowsRole = true }

// AwaitsLook is the node's.
func (o Operator) AwaitsLook() bool { return host.Await(o.loop(), o.node.AwaitsLook) }
