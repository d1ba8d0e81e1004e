package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

// upgradeIfOutdated starts a refused call again under later definitions, if there are any. Its id, time and deadline stay.
// Any refusal will do, since a part remembers only the last, which may come from a replica that knows nothing of them.
// A call under abandoned definitions stays refused if its fields would change their meaning.
func (c *Coordinator) upgradeIfOutdated(call *Call, now time.Duration) {
	current, used := c.layout.Features, call.Map.Features
	outdated := call.Upgrade != nil && c.layout.Version > call.Map.Version && current.Version != used.Version
	if !outdated || !slices.ContainsFunc(call.parts, func(p part) bool { return p.refusal != wire.NotRefused }) || !current.Extends(&used.Schema) {
		return
	}
	for _, p := range call.parts {
		if p.refusal == wire.OutdatedDefinitions {
			c.shards[p.Shard].troubleSince = 0 // the trouble was the call's
		}
	}
	call.Map = c.layout
	call.Upgrade()
	c.divideAgain(call, now)
}

// divideAgain forgets all that a call has asked and heard.
func (c *Coordinator) divideAgain(call *Call, now time.Duration) {
	c.leaveFrames(call, false, now)
	c.endWaits(call)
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
	all, last := c.layout.Nodes, c.nodes.informant
	switch i := slices.IndexFunc(all, func(n cluster.Node) bool { return last != nil && n.ID == last.id }); {
	case i < 0:
		c.nodes.informant = c.nodes.get(all[c.config.Host.Rand()%uint64(len(all))].ID)
	case !c.layout.Large() || !last.reachable(c.config.Host.Now()):
		c.nodes.informant = c.nodes.get(all[(i+1)%len(all)].ID)
	}
	c.send(c.nodes.informant)
}
