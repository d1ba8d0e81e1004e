package historytest

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// An Entry is one row of the log.
type Entry struct {
	Event  []byte
	Logged int64
	// Guest says that the row isn't its event's home, so that no backup or export reads it.
	Guest bool
	// Groups are those that the row was logged for. Only a test that plays the shards' part reads them.
	Groups event.GroupMask

	term uint64 // which a signature is of. Each return on a snapshot begins another
}

// Entries returns the log.
func (c *Cluster) Entries() []Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.log)
}

// Append logs a row now.
func (c *Cluster) Append(e Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.Logged, e.term = c.Now(), c.term
	c.log = append(c.log, e)
}

// EditEntries lets a test change each entry in its place, while no request runs.
func (c *Cluster) EditEntries(edit func(*Entry)) {
	for i := range c.log {
		edit(&c.log[i])
	}
}

// Expire lets the log's first events go, as far as no feature needs them.
func (c *Cluster) Expire() {
	before := c.Now() - c.Map.Features.Retention()
	c.expireWhile(func(first Entry) bool {
		var e event.Event
		return e.Decode(first.Event) == nil && e.Time < before
	})
}

// ExpireLoggedBefore lets entries go as a shard does, whatever the times of their events.
func (c *Cluster) ExpireLoggedBefore(end int64) {
	c.expireWhile(func(first Entry) bool { return first.Logged < end })
}

func (c *Cluster) expireWhile(isOld func(Entry) bool) {
	for len(c.log) > 0 && isOld(c.log[0]) {
		c.log, c.gone, c.KeptFrom = c.log[1:], c.gone+1, max(c.KeptFrom, c.Now()-c.Map.Features.Reach())
		c.Expired = func() bool { return true }
	}
}
