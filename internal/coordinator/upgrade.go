package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

// IsOutdatedBy reports that a map has later definitions, which the call can take. One under abandoned definitions can't
// if its fields would change their meaning.
func (c *Call) IsOutdatedBy(m *cluster.Map) bool {
	upgradable := c.Upgrade != nil || c.Relayed != event.Call{}
	return upgradable && m.Version > c.Map.Version && m.Features.Version != c.Map.Features.Version && m.Features.Extends(&c.Map.Features.Schema)
}

// UpgradeTo starts a call that is in no frame again, under a map that outdates it. Its id, time, marks and deadline stay.
func (c *Call) UpgradeTo(m *cluster.Map) {
	c.Map = m
	c.Upgrade()
	c.divide()
}

// divideAgain forgets all that a call has asked and heard.
func (c *Coordinator) divideAgain(call *Call, now time.Duration) {
	c.leaveFrames(call, now)
	call.leaveFlows()
	call.divide()
}

// AskForMapEvery is how often AskForMap should be called, so that a caller who has sent nothing lately still knows new names.
const AskForMapEvery = 250 * time.Millisecond

// AskForMap sends one node a frame, which it answers with its map if that is newer. Any one node's may be old,
// so it asks a different one each time. In a large cluster, where that would open a link to each, it keeps to one that it can reach.
func (c *Coordinator) AskForMap() {
	c.mu.Lock()
	defer c.unlock()
	if c.closed {
		return
	}
	all, last := c.view.layout.Nodes, c.view.nodes.informant
	switch i := slices.IndexFunc(all, func(n cluster.Node) bool { return last != nil && n.ID == last.id }); {
	case i < 0:
		c.view.nodes.informant = c.view.nodes.get(all[c.config.Host.Rand()%uint64(len(all))].ID)
	case !c.view.layout.Large() || !last.reachable(c.config.Host.Now()):
		c.view.nodes.informant = c.view.nodes.get(all[(i+1)%len(all)].ID)
	}
	c.outbox.send(c.view.nodes.informant)
}
