package coordinator

import (
	"sync/atomic"

	"example.com/velocity/internal/model/cluster"
)

// waits count the calls that wait for each shard, by caller and then by shard. They change under the coordinator's lock,
// and any goroutine may read them.
type waits struct {
	byCaller atomic.Pointer[[][]atomic.Int32]
}

func (w *waits) table() [][]atomic.Int32 {
	if table := w.byCaller.Load(); table != nil {
		return *table
	}
	return nil
}

// Waiting returns how many of a caller's started calls wait for a shard's answer, or for room there.
func (c *Coordinator) Waiting(caller int, shard cluster.ShardID) int {
	if table := c.waits.table(); caller < len(table) {
		return int(table[caller][shard].Load())
	}
	return 0
}

func (c *Coordinator) beginWait(call *Call, p *part) {
	if p.waits {
		return
	}
	for call.Caller >= len(c.waits.table()) {
		longer := append(c.waits.table(), make([]atomic.Int32, len(c.shards)))
		c.waits.byCaller.Store(&longer)
	}
	p.waits = true
	c.waits.table()[call.Caller][p.Shard].Add(1)
}

func (c *Coordinator) endWait(call *Call, p *part) {
	if p.waits {
		p.waits = false
		c.waits.table()[call.Caller][p.Shard].Add(-1)
	}
}

func (c *Coordinator) endWaits(call *Call) {
	for i := range call.parts {
		c.endWait(call, &call.parts[i])
	}
}

// Shards yields the shards that a call needs, once it has begun.
func (c *Call) Shards(yield func(cluster.ShardID) bool) {
	for i := range c.parts {
		if !yield(c.parts[i].Shard) {
			return
		}
	}
}
