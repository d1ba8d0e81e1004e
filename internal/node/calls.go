package node

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
)

// A node that lost its folder, or was down while the seats moved, may know nobody who is still there. So somebody must call it.
// Once a second each member calls the next nodes in the map's order, until two answer, and sends its map to those that don't.
// So no one failure leaves a node uncalled. That costs two links however large the cluster, and needs no control shard.

const (
	answersWanted = 2
	// calledWithin is how soon after its start a node has the map of a member that is running.
	calledWithin = 2 * control.ReportEvery
)

type calls struct {
	node      *Node
	startedAt time.Duration
	calledAt  time.Duration
	called    []cluster.NodeID // last time, in order
	answered  []cluster.NodeID // since then
	// reached says that a member has answered since the node started.
	reached bool
	// removedFrom is the version of this node's map when it was told that a later one lacks it.
	removedFrom atomic.Uint64
}

func (c *calls) tick() {
	n := c.node
	now, m := n.config.Host.Now(), n.Map()
	if m.Provisional() || n.Removed() || c.called != nil && now-c.calledAt < control.ReportEvery {
		return
	}
	next := following(m, n.config.ID, c.reach())
	for _, id := range next {
		c.call(id)
		if slices.Contains(c.called, id) && !slices.Contains(c.answered, id) {
			n.shareMap(id)
		}
	}
	c.calledAt, c.called, c.answered = now, next, nil
}

// justStarted reports that members which this node's map lacks may be running, and have yet to call.
func (c *calls) justStarted() bool { return c.node.config.Host.Now()-c.startedAt < calledWithin }

func (c *calls) call(id cluster.NodeID) {
	c.node.tellUptime(id)
	c.node.forks.tell(id)
	c.node.outbox.send(id, func(dst []byte) []byte { return append(dst, callItem) })
}

// reach returns how many nodes to call: as many as it took last time, or twice as many if too few answered.
func (c *calls) reach() int {
	answers := 0
	for i, id := range c.called {
		if slices.Contains(c.answered, id) {
			if answers++; answers == answersWanted {
				return i + 1
			}
		}
	}
	return max(2*len(c.called), answersWanted)
}

// following returns up to count of the nodes after one, going round the map's list.
func following(m *cluster.Map, self cluster.NodeID, count int) []cluster.NodeID {
	ids := make([]cluster.NodeID, 0, count)
	at := slices.IndexFunc(m.Nodes, func(n cluster.Node) bool { return n.ID == self })
	for _, n := range slices.Concat(m.Nodes[at+1:], m.Nodes[:max(at, 0)]) {
		if len(ids) < count {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// receiveCall answers only a caller whose map this node has, so that any other sends it.
func (c *calls) receiveCall(from cluster.NodeID, mapVersion uint64) {
	if n := c.node; mapVersion <= n.Map().Version {
		n.tellUptime(from)
		n.outbox.send(from, func(dst []byte) []byte { return append(dst, answerItem) })
	}
}

func (c *calls) receiveAnswer(from cluster.NodeID) {
	if c.reached = true; !slices.Contains(c.answered, from) {
		c.answered = append(c.answered, from)
	}
}

// NoteRemoved says that a member with a later map doesn't have this node in it.
func (n *Node) NoteRemoved() { n.calls.removedFrom.Store(n.Map().Version) }

// Removed reports that the node is no longer a member. Its map is then out of date for good.
func (n *Node) Removed() bool {
	m := n.Map()
	return n.calls.removedFrom.Load() == m.Version || m.Node(n.config.ID) == nil
}

// problem says what keeps the node from being a working member of its cluster, or returns "".
func (n *Node) problem() string {
	switch m := n.Map(); {
	case m.Provisional():
		return "it has yet to find its cluster, and waits for a member's call or for `velocity init`"
	case !m.Founded:
		return "its cluster is being founded"
	case n.Removed():
		return "it was removed from the cluster, and can join again with an empty folder"
	case n.forks.silences():
		return ErrForkUnrecorded.Error()
	case n.hasRival(n.config.Host.Now()):
		return "it answers nothing while a node of another cluster with this name and secret calls it a member; its log says which"
	case !n.calls.reached && len(n.replicas()) == 0:
		return "it has yet to reach another member"
	}
	return ""
}
