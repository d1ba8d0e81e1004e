package gossip

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/peer"
)

// A node that lost its folder, or was down while the seats moved, may know nobody who is still there. So somebody must call it.
// Once a second each member calls the next nodes in the map's order, until two answer, and sends its map to those that don't.
// So no one failure leaves a node uncalled. That costs two links however large the cluster, and needs no control shard.

const (
	answersWanted = 2
	// calledWithin is how soon after its start a node has the map of a member that is running.
	calledWithin = 2 * control.ReportEvery
)

// Maps is what Calls needs of the keeper of the node's map.
type Maps interface {
	// Share sends the map to a peer.
	Share(to cluster.NodeID)
	// TellOfFork passes on word of a fork that the map has yet to flag, if there is one.
	TellOfFork(to cluster.NodeID)
}

// Calls makes and answers those calls, and so knows whether the node is still among members.
type Calls struct {
	config Config
	maps   Maps
	uptime *Uptime

	startedAt time.Duration
	calledAt  time.Duration
	called    []cluster.NodeID // last time, in order
	answered  []cluster.NodeID // since then
	reached   bool
	// removedFrom is the version of this node's map when it was told that a later one lacks it.
	removedFrom atomic.Uint64
}

// NewCalls is for a node that begins to hear its peers now.
func NewCalls(config Config, maps Maps, uptime *Uptime) *Calls {
	c := &Calls{config: config, maps: maps, uptime: uptime, startedAt: config.Host.Now()}
	config.Mail.HandleBare(peer.CallItem, c.receiveCall)
	config.Mail.HandleBare(peer.AnswerItem, c.receiveAnswer)
	return c
}

// Tick makes the calls that are due.
func (c *Calls) Tick() {
	now, m := c.config.Host.Now(), c.config.Map()
	if m.Provisional() || c.Removed() || c.called != nil && now-c.calledAt < control.ReportEvery {
		return
	}
	next := following(m, c.config.Self, c.reach())
	for _, id := range next {
		c.call(id)
		if slices.Contains(c.called, id) && !slices.Contains(c.answered, id) {
			c.maps.Share(id)
		}
	}
	c.calledAt, c.called, c.answered = now, next, nil
}

// JustStarted reports that members which this node's map lacks may be running, and have yet to call. Any thread may call it.
func (c *Calls) JustStarted() bool { return c.config.Host.Now()-c.startedAt < calledWithin }

func (c *Calls) call(id cluster.NodeID) {
	c.uptime.Tell(id)
	c.maps.TellOfFork(id)
	c.config.Mail.Send(id, peer.Bare(peer.CallItem))
}

// reach returns how many nodes to call: as many as it took last time, or twice as many if too few answered.
func (c *Calls) reach() int {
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
func (c *Calls) receiveCall(from peer.Sender) {
	if from.MapVersion <= c.config.Map().Version {
		c.uptime.Tell(from.ID)
		c.config.Mail.Send(from.ID, peer.Bare(peer.AnswerItem))
	}
}

func (c *Calls) receiveAnswer(from peer.Sender) {
	if c.reached = true; !slices.Contains(c.answered, from.ID) {
		c.answered = append(c.answered, from.ID)
	}
}

// Reached reports whether a member has answered since the node started.
func (c *Calls) Reached() bool { return c.reached }

// NoteRemoved says that a member with a later map doesn't have this node in it. Any thread may call it.
func (c *Calls) NoteRemoved() { c.removedFrom.Store(c.config.Map().Version) }

// Removed reports that the node is no longer a member. Its map is then out of date for good. Any thread may call it.
func (c *Calls) Removed() bool {
	m := c.config.Map()
	return c.removedFrom.Load() == m.Version || m.Node(c.config.Self) == nil
}
