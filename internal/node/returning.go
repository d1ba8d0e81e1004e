package node

import (
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

// A cluster that has a standby may have been replaced while it was down. So a node that starts, or has long been in no majority,
// answers no caller until a backup has looked for a promotion since, or until it meets a node that knows the cluster's role.

const (
	// downAfter outlasts an election, and is less than an operator takes to give a region up.
	downAfter = 10 * time.Second
	// lateWordFor is how long a node that wakes may still read what its peers said before.
	lateWordFor = time.Second

	awaitsLookProblem = "it answers no caller until `velocity backup` has found that the standby wasn't promoted while the cluster was down; " +
		"if you know that, run `velocity promote --yes`"
)

type returning struct {
	node      *Node
	downUntil time.Duration // when the node started, or last found that the cluster may be down
	upAt      time.Duration // when it started, or last heard of a majority
	deafUntil time.Duration
	knowsRole bool
}

func newReturning(n *Node) returning {
	now := n.config.Host.Now()
	return returning{node: n, downUntil: now, upAt: now}
}

func (r *returning) tick() {
	if r.checkForOutage(); r.node.agreedTime() != 0 {
		r.noteUp()
	}
}

// noteUp follows any sign of a majority.
func (r *returning) noteUp() { r.upAt = r.checkForOutage() }

func (r *returning) checkForOutage() (now time.Duration) {
	if now = r.node.config.Host.Now(); now-r.upAt > downAfter {
		if r.knowsRole {
			r.node.config.Log.Warn("this node has heard of no majority for a while, so the cluster's standby may have been promoted")
		}
		r.downUntil, r.deafUntil, r.knowsRole = now, now+lateWordFor, false
	}
	return now
}

// AwaitsLook reports that the node must answer no caller for that reason.
func (n *Node) AwaitsLook() bool {
	r, t := &n.returning, &n.Map().Coverage
	if !t.MayBeReplaced() {
		return false
	}
	if now := r.checkForOutage(); !r.knowsRole {
		agreed := n.agreedTime()
		r.knowsRole = agreed != 0 && t.WasActiveAt() >= agreed-(now-r.downUntil).Milliseconds()
	}
	return !r.knowsRole
}

// tellRole lets a peer know that the cluster wasn't replaced, if this node does.
func (n *Node) tellRole(to cluster.NodeID) {
	if n.Map().Coverage.MayBeReplaced() && !n.AwaitsLook() {
		n.outbox.send(to, func(dst []byte) []byte { return append(dst, roleItem) })
	}
}

func (r *returning) learnRole() {
	if r.checkForOutage() >= r.deafUntil {
		r.knowsRole = true
	}
}

// AwaitsLook is false while the node hears of no majority, since no look would count.
func (o Operator) AwaitsLook() bool {
	r := &o.node.returning
	return host.Await(o.loop(), func() bool { return o.node.AwaitsLook() && r.upAt >= r.downUntil })
}
