package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

// askForTombstonesEvery is how long an answer is expected for.
const askForTombstonesEvery = 100 * time.Millisecond

// tombstones are the records of erasures that the coordinator has so far. It may lack some that its map names, and still
// works, since each request says which it was checked against and the nodes check the rest.
type tombstones struct {
	place  event.Place
	fields []string
	index  *event.Erasures
}

func (c *Coordinator) tombstonesOf(m *cluster.Map) *tombstones {
	fields := m.Features.FieldNames()
	if t := c.tombstones.Load(); t != nil && t.place == m.Tombstones.Place() && slices.Equal(t.fields, fields) {
		return t
	}
	return &tombstones{m.Tombstones.Place(), fields, m.Tombstones.Erasures(c.config.Marker, 0, m.Features.ForTombstones())}
}

// A gathering fetches the tombstones that the coordinator lacks from the nodes.
type gathering struct {
	cluster.Gathering
	askAgainAt time.Duration
}

// askForTombstones asks a node for the lacking tombstones at once, without waiting for a request that the question could ride
// on.
func (c *Coordinator) askForTombstones(id cluster.NodeID) {
	c.mu.Lock()
	defer c.unlock()
	if !c.closed && !c.view.layout.HasTombstones() && c.config.Host.Now() >= c.outbox.gathering.askAgainAt {
		c.outbox.send(c.view.nodes.get(id))
	}
}

// takeTombstones returns the map once it has them all, and until then nil.
func (c *Coordinator) takeTombstones(d cluster.Difference) *cluster.Map {
	c.mu.Lock()
	defer c.unlock()
	complete, goOn := c.outbox.gathering.Take(c.view.layout, d)
	if goOn {
		c.outbox.gathering.askAgainAt = 0
	}
	return complete
}
