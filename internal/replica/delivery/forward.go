package delivery

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
)

// An event that reached one shard's log must reach all its shards. Rows marked Forward may not have, so the leader reads
// them back from the log and offers each other shard its share, keeping a cursor for each so that a dead one stalls nobody.
// A shard gets no other round until it has taken the last, and it takes one only while it has room. That sets the pace.

// recordEvery is how often the cursors are logged while they move.
const recordEvery = time.Second

// A Node is what delivery needs of the node that hosts the replica.
type Node interface {
	// Offer hands rows to another shard's log, for as long as that is wanted. It calls done later, on the loop.
	Offer(to cluster.ShardID, offer Offer, wanted func() bool, done func(taken bool))
	// Taken tells the node that made an offer that the log has it.
	Taken(origin cluster.NodeID, token uint64)
}

// progress is a leader's, in one term.
type progress struct {
	term       uint64
	cursors    []uint64 // by shard
	busy       []bool
	rounds     []*round          // that have been offered
	direct     []*directDelivery // in log order
	recordedAt time.Duration

	// Rounds go as far as ripe, which in a large cluster trails the log.
	ripe, ripening uint64
	ripeningSince  time.Duration
}

// A Forwarder delivers the log's Forward rows while its replica leads.
type Forwarder struct {
	*core.Core
	node     Node
	state    *State
	progress progress
}

// NewForwarder returns one that reads the logged state, which its owner keeps current.
func NewForwarder(c *core.Core, state *State, node Node) *Forwarder {
	return &Forwarder{Core: c, node: node, state: state}
}

// Reset follows the closing of the replica's files.
func (f *Forwarder) Reset() { f.progress = progress{} }

// deliveredThrough reports whether every other shard has the rows up to an entry.
func (f *Forwarder) deliveredThrough(index uint64) bool {
	if f.Applied < index { // a replica that has lost its log owes nothing, but knows nothing either
		return false
	}
	return f.state.Done() || f.progress.term == f.Group.Term() && slices.Min(f.progress.cursors) >= index
}

// Tick starts a round for each set of idle shards that share a cursor.
func (f *Forwarder) Tick() {
	c, logged := &f.progress, f.state
	if !f.Group.Leading() || f.Defs == nil {
		*c = progress{}
		return
	}
	c.release(f.Host.Now())
	if logged.Done() {
		return
	}
	if shards := len(f.Node.Map().Shards); c.term != f.Group.Term() {
		c.term, c.cursors, c.busy, c.rounds = f.Group.Term(), make([]uint64, shards), make([]bool, shards), nil
	}
	for shard := range c.cursors {
		c.cursors[shard] = max(c.cursors[shard], logged.cursor(cluster.ShardID(shard)))
	}
	c.ripen(logged.Owed, f.Node.Map(), f.Host.Now())
	through := min(c.ripe, c.beforeDirect(f.Host.Now()))
	for shard, cursor := range c.cursors {
		if !c.busy[shard] && cursor < through {
			f.startRound(cursor, through)
		}
	}
	f.recordDelivery()
}

func (c *progress) ripen(owed uint64, m *cluster.Map, now time.Duration) {
	if !m.Large() {
		c.ripe = owed
	} else if now-c.ripeningSince >= betweenRounds(m) {
		c.ripe, c.ripening, c.ripeningSince = max(c.ripe, c.ripening), owed, now
	}
}

func (f *Forwarder) recordDelivery() {
	c, now := &f.progress, f.Host.Now()
	if now-c.recordedAt < recordEvery {
		return
	}
	fields := []uint64{slices.Max(c.cursors)}
	changed := fields[0] > f.state.Through
	for shard, cursor := range c.cursors {
		changed = changed || cursor > f.state.cursor(cluster.ShardID(shard))
		if cursor < fields[0] && cursor < f.state.Owed {
			fields = append(fields, uint64(shard), cursor)
		}
	}
	if changed || len(f.state.Lagging) > len(fields)/2 {
		c.recordedAt = now
		f.Group.Propose(entry.Encode(entry.Delivered, fields...))
	}
}
