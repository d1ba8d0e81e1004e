package shardlog

import (
	"slices"
	"sync"
)

// cachedMarks take 4 MiB, and locate about 8 GiB of entries. Beyond that, a Read costs a small read more.
const cachedMarks = 1 << 17

// An indexCache holds the indexes that Read has lately used. The first in is the first out.
type indexCache struct {
	mu    sync.Mutex
	marks map[indexName][]mark
	order []indexName
	total int
}

// An indexName stands for contents that never change.
type indexName struct {
	file   fileID
	offset int64
}

func (c *indexCache) get(name indexName) []mark {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.marks[name]
}

func (c *indexCache) put(name indexName, marks []mark) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, found := c.marks[name]; found {
		return
	}
	for c.total += len(marks); c.total > cachedMarks && len(c.order) > 0; c.order = c.order[1:] {
		c.total -= len(c.marks[c.order[0]])
		delete(c.marks, c.order[0])
	}
	if c.marks == nil {
		c.marks = map[indexName][]mark{}
	}
	c.marks[name], c.order = slices.Clone(marks), append(c.order, name)
}
