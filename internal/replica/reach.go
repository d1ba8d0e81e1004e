package replica

import (
	"time"

	"example.com/velocity/internal/replica/inspect"
)

// WhenCompleteThrough calls done once the saved log holds every event acknowledged before now, and the entry at an index if the shard
// has committed one. So a log that is then shorter than a reader has seen it has really gone back. It gives up silently after patience.
func (r *Replica) WhenCompleteThrough(index uint64, patience time.Duration, done func()) error {
	c := &r.core
	expires := c.Host.Now() + patience
	// A majority has answered by then, and any majority's logs have every committed entry.
	settled := func() bool { return c.IsRunning() && (c.Applied >= index || !r.member.View().AnyLogReaches(index)) }
	if !r.member.WhenComplete(patience, func() {
		c.Waiters.Add(settled, expires, func() {
			if c.Saved >= index || c.Applied < index {
				done()
			} else {
				c.WhenDrained(true, expires, done)
			}
		})
	}) {
		return inspect.ErrNotServing
	}
	return nil
}
