package control

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
)

const (
	// ReportEvery is how often a node reports while none of its shards is moving.
	ReportEvery = time.Second
	// DefaultReplaceAfter outlasts a reboot.
	DefaultReplaceAfter = 10 * time.Minute
	// LeastReplaceAfter leaves time to tell an outage from one death.
	LeastReplaceAfter = awayAfter + ReportEvery

	awayAfter = 4 * ReportEvery
	goneAfter = 15 * time.Second
	// GrowAfter is how long the members must stay the same before shards are added, unless dead nodes are replaced sooner.
	GrowAfter = 30 * time.Second
)

// A Controller turns reports into maps for as long as its node leads the control shard. A new leader starts with a new one,
// so every node's silence is timed afresh. It isn't safe for concurrent use.
type Controller struct {
	replaceAfter      time.Duration
	now               time.Duration
	layout            *cluster.Map
	outageAt          time.Duration // the latest time at which there was one
	nodes             map[cluster.NodeID]*witnessed
	members, founding steady
}

// A steady times how long some numbers have stayed the same.
type steady struct {
	numbers [2]int
	since   time.Duration
}

func (s *steady) age(now time.Duration, numbers [2]int) time.Duration {
	if numbers != s.numbers {
		s.numbers, s.since = numbers, now
	}
	return now - s.since
}

type witnessed struct {
	Report
	heard      bool
	reportedAt time.Duration
	// silentSince leaves out reports of a nearly full disk, so that such a node gets no seats and in time loses its own.
	silentSince time.Duration
}

// reports says that the Report is recent.
func (w *witnessed) reports(now time.Duration) bool { return w.heard && now-w.reportedAt < awayAfter }

// NewController returns a controller that gives away the seats of a node that has been silent for replaceAfter.
func NewController(replaceAfter time.Duration) *Controller {
	return &Controller{replaceAfter: replaceAfter, nodes: map[cluster.NodeID]*witnessed{}}
}

// Observe takes a node's report.
// One under an older map than the node has just reported comes from a process that was given up, and hears nothing.
func (c *Controller) Observe(now time.Duration, r Report) {
	last := cmp.Or(c.nodes[r.Node], &witnessed{silentSince: now})
	if r.MapVersion < last.MapVersion && last.reports(now) {
		return
	}
	if c.nodes[r.Node] = (&witnessed{r, true, now, now}); r.NearlyFull {
		c.nodes[r.Node].silentSince = last.silentSince
	}
}

// Next returns the map that should follow m, or nil.
func (c *Controller) Next(now time.Duration, m *cluster.Map) *cluster.Map {
	c.now, c.layout = now, m
	for _, n := range m.Nodes {
		if c.nodes[n.ID] == nil {
			c.nodes[n.ID] = &witnessed{silentSince: now}
		}
	}
	if Outage(m, c) {
		c.outageAt = now
	}
	waited := Waits{
		Members:  c.members.age(now, [2]int{int(m.LastNode), staying(m)}) >= min(GrowAfter, c.replaceAfter),
		Founding: c.founding.age(now, [2]int{int(m.LastShard), len(m.Founding)}) >= goneAfter,
	}
	return cmp.Or(c.readdress(m), advanceFence(m), Plan(m, c, c.reliedOn), Reshard(m, c, waited))
}

// reliedOn also waits a while for the nodes that this controller has yet to hear from.
func (c *Controller) reliedOn(id cluster.NodeID) bool {
	return slices.ContainsFunc(c.layout.Nodes, func(n cluster.Node) bool {
		r := c.nodes[n.ID]
		return n.ID != id && (r.reports(c.now) && slices.Contains(r.ReliesOn, id) || c.Presence(n.ID) == Away && !r.heard)
	})
}

// readdress returns the map in which nodes have the addresses that they report under m, or nil if it has them.
func (c *Controller) readdress(m *cluster.Map) (next *cluster.Map) {
	for i, n := range m.Nodes {
		for _, moved := range c.nodes[n.ID].Moved {
			if moved.Node != n.ID || c.nodes[n.ID].MapVersion != m.Version || !c.seconded(m, moved) {
				continue
			}
			if next == nil {
				next = m.Next()
			}
			next.Nodes[i].Addr = moved.Addr
		}
	}
	return next
}

// seconded reports that another node's settings agree with a node's word about itself, or that none is left to ask.
// That word alone may come from a machine that was given up.
func (c *Controller) seconded(m *cluster.Map, moved Address) bool {
	alone := true
	for _, other := range m.Nodes {
		if r, presence := c.nodes[other.ID], c.Presence(other.ID); other.ID != moved.Node {
			if r.reports(c.now) && slices.Contains(r.Moved, moved) {
				return true
			}
			alone = alone && presence != Away && (!r.reports(c.now) || !r.HasAddrs)
		}
	}
	return alone
}

// Presence implements Health. The time to a node's death runs only outside outages.
func (c *Controller) Presence(id cluster.NodeID) Presence {
	n := c.nodes[id]
	switch silence := c.now - n.silentSince; {
	case n.reports(c.now) && !n.NearlyFull:
		return Up
	case min(silence, c.now-c.outageAt) > c.replaceAfter:
		return Dead
	case silence > goneAfter:
		return Gone
	}
	return Away
}

// Condition implements Health. A move's target must have reported under the present map, since it may have served an earlier seat.
func (c *Controller) Condition(id cluster.NodeID, shard cluster.ShardID) Condition {
	move := c.layout.Shard(shard).Move
	if !c.nodes[id].reports(c.now) || move != nil && move.To == id && c.nodes[id].MapVersion < c.layout.Version {
		return Absent
	}
	if c.nodes[id].NearlyFull { // so that no seat of its shards moves for balance
		return min(c.nodes[id].holding(shard).Condition, Serving)
	}
	return c.nodes[id].holding(shard).Condition
}

// FreeBytes implements Health.
func (c *Controller) FreeBytes(id cluster.NodeID) (free int64, known bool) {
	return c.nodes[id].FreeBytes, c.nodes[id].FreeBytes != 0
}

// ShardBytes implements Health.
func (c *Controller) ShardBytes(shard cluster.ShardID) (least int64) {
	for _, id := range c.layout.Shard(shard).Seats {
		if size := c.nodes[id].holding(shard).Bytes; c.nodes[id].reports(c.now) && size != 0 {
			least = min(cmp.Or(least, size), size)
		}
	}
	return least
}
