// Package core is what the parts of a replica have in common: where it runs, and how far it has come in its log.
// It belongs to the loop. The parts read it, and the replica that wires them together changes it.
package core

import (
	"log/slog"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/replica/waiters"
)

const (
	// TickEvery is how often a replica that isn't resting does whatever is due.
	TickEvery = 50 * time.Millisecond
	// ProposeAgainAfter is when an entry that may have been lost is proposed again.
	ProposeAgainAfter = 300 * time.Millisecond
	// DrainTimeout is how long a marker waits for the unlogged writes before it.
	DrainTimeout = 30 * time.Second
)

// NodeShift is where a Raft id has its node, which is how messages find their way.
const NodeShift = 48

// NodeOf returns the node of a Raft id.
func NodeOf(raftID uint64) cluster.NodeID { return cluster.NodeID(raftID >> NodeShift) }

// A Node is what every part needs of the node that hosts the replica.
type Node interface {
	Map() *cluster.Map
	// Send sends a message to a node's replica of a shard. It may be lost.
	Send(to cluster.NodeID, shard cluster.ShardID, m message.Message)
	// RequestChange sends a request to the control shard. It may be lost.
	RequestChange(cluster.ChangeRequest)
	// UndoneDefinitions returns the last that an accepted risk has taken from the node's map, or nil.
	UndoneDefinitions() *feature.Set
}

// Unlogged are the writes that a replica has accepted, and has yet to apply from its log. They outlast its files.
type Unlogged interface {
	// Oldest returns when the oldest of them arrived.
	Oldest() (arrived time.Duration, exists bool)
	// WhenApplied calls then once all that there are now have been applied, which may be at once. With urgent, they are
	// logged without delay. It gives up silently when it expires, unless that is zero.
	WhenApplied(urgent bool, expires time.Duration, then func())
	// LastApplied returns the latest entry on which an acknowledgement may rest. A replica that reopens must get that far again.
	LastApplied() uint64
}

// A Core is the shared part of one replica.
type Core struct {
	Shard    cluster.ShardID
	Self     cluster.NodeID
	Host     host.Loop
	Node     Node
	Log      *slog.Logger
	Unlogged Unlogged
	Waiters  waiters.List

	stage    Stage // says which of the next three exist
	Files    *files.Set
	Counters *counters.Store
	Raft     *raft.Group

	Applied uint64
	Saved   uint64 // the applied index that a restart would return to
	SavedID uint64 // the Raft id that it would find
	SavedAt time.Duration
	// Vouched is the last entry whose effect on the counts is sure to be in any values that this replica helps to cover.
	// It is the greatest number while that holds for all that are applied.
	Vouched uint64
	// StateIndex is the last entry that changed the logged state. It is ahead of Applied only during a replay, or after a rebase.
	StateIndex uint64
	// Time is the latest wall clock that a majority confirmed. Expiry follows it.
	Time int64

	Defs     *feature.Set      // nil until the log has named them
	Heritage *feature.Heritage // reads the stored rows by those; nil likewise
	Erasures *event.Erasures   // nil while it has no tombstones
	// Amended is how many of those the counters have been corrected for. The others flag some values.
	Amended int

	placement *cluster.Shard
}

// Placement returns where the newest map puts the shard, or where a retired one last was.
func (c *Core) Placement() *cluster.Shard {
	if placed := c.Node.Map().Shard(c.Shard); placed != nil && placed != c.placement {
		c.placement = placed
	}
	return c.placement
}

// Seats returns how many the shard has.
func (c *Core) Seats() int { return len(c.Placement().Seats) }

// Majority returns how many seats make one.
func (c *Core) Majority() int { return cluster.Majority(c.Seats()) }

// Layout returns a map that splits events as this replica's log has them defined.
func (c *Core) Layout() cluster.Map {
	layout := *c.Node.Map()
	layout.Features = c.Defs
	return layout
}

// Jitter returns a random duration below limit.
func (c *Core) Jitter(limit time.Duration) time.Duration {
	return time.Duration(c.Host.Rand() % uint64(limit))
}

// Send sends a message to another replica of the shard.
func (c *Core) Send(to cluster.NodeID, m message.Message) { c.Node.Send(to, c.Shard, m) }

// Propose tries once to get an entry into the log, through whoever leads.
func (c *Core) Propose(data []byte) {
	if c.Raft.Leading() {
		c.Raft.Propose(data)
	} else if leader := c.Raft.Leader(); leader != 0 {
		c.Send(NodeOf(leader), message.Proposal(data))
	}
}

// WhileRunning wraps f so that it does nothing unless the replica takes part in its group.
func (c *Core) WhileRunning(f func()) func() {
	return func() {
		if c.IsRunning() {
			f()
		}
	}
}

// InEffect returns the last entry that this replica has applied for good, and has its peers' values count.
func (c *Core) InEffect() uint64 { return min(c.Saved, c.Vouched) }

// AllLogged reports that the replica has no unlogged writes.
func (c *Core) AllLogged() bool {
	_, exists := c.Unlogged.Oldest()
	return !exists
}

// WhenDrained calls then once all the writes that are unlogged now are applied, and would still be after a restart.
func (c *Core) WhenDrained(urgent bool, expires time.Duration, then func()) {
	c.Unlogged.WhenApplied(urgent, expires, func() {
		index := max(c.Applied, c.Unlogged.LastApplied())
		if urgent && c.Saved < index {
			c.Raft.Save()
		}
		c.Waiters.Add(func() bool { return c.Saved >= index }, expires, then)
	})
}
