package delivery

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
)

// While a shard is down, nearly every frame has an event that it lacks. Their confirmations name it, so the leader needn't offer
// those frames to all the others. Only its memory has that: a new leader just delivers the latest entries to every shard.

// A shortfall is a stretch whose rows only some shards may lack.
type shortfall struct {
	stretch
	lacking []cluster.ShardID
}

// NoteLacking says that only some shards may lack the rows of an entry, before the state owes it.
func (f *Forwarder) NoteLacking(index uint64, lacking []cluster.ShardID) {
	if !f.IsRunning() || !f.Raft.Leading() {
		return
	}
	c := &f.progress
	slices.Sort(lacking)
	lacking = slices.Compact(lacking)
	if last := len(c.shortfalls) - 1; last >= 0 && c.shortfalls[last].to == f.state.Owed && slices.Equal(c.shortfalls[last].lacking, lacking) {
		c.shortfalls[last].to = index
	} else {
		c.shortfalls = append(c.shortfalls, shortfall{stretch{f.state.Owed + 1, index}, lacking})
	}
}

// mostShortfalls are remembered. A cursor that is further behind gets all the rows.
const mostShortfalls = 1024

func (c *progress) forgetShortfalls() {
	least, _ := c.span()
	c.shortfalls = slices.DeleteFunc(c.shortfalls[max(len(c.shortfalls)-mostShortfalls, 0):], func(s shortfall) bool { return s.to <= least })
}

// unknownTo returns the parts of some stretches that any of the shards may lack.
func (c *progress) unknownTo(shards []*cursor, stretches []stretch) []stretch {
	for _, s := range c.shortfalls {
		if !slices.ContainsFunc(shards, func(to *cursor) bool { return slices.Contains(s.lacking, to.shard) }) {
			stretches = without(stretches, s.stretch)
		}
	}
	return stretches
}

func (c *progress) isKnownToLack(to *cursor) bool {
	return slices.ContainsFunc(c.shortfalls, func(s shortfall) bool { return s.to > to.through && slices.Contains(s.lacking, to.shard) })
}
