package shardlog

import (
	"slices"
	"sync"
)

// cachedMarks take 4 MiB, and locate about 8 GiB of entries. Beyond that, a Read costs a small read more.
const cachedMarks = 1 << 17

// An indexCache holds the marks of the files that Read has lately used. The first in is the first out.
type indexCache struct {
	mu    sync.Mutex
	marks map[fileVersion][]mark
	order []fileVersion
	total int
}

// A fileVersion names contents that never change.
type fileVersion struct{ number, packings uint64 }

func (c *indexCache) get(f *file) []mark {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.marks[fileVersion{f.number, f.packings()}]
}

func (c *indexCache) put(f *file, marks []mark) {
	c.mu.Lock()
	defer c.mu.Unlock()
	version := fileVersion{f.number, f.packings()}
	if _, found := c.marks[version]; found {
		return
	}
	for c.total += len(marks); c.total > cachedMarks && len(c.order) > 0; c.order = c.order[1:] {
		c.total -= len(c.marks[c.order[0]])
		delete(c.marks, c.order[0])
	}
	if c.marks == nil {
		c.marks = map[fileVersion][]mark{}
	}
	c.marks[version], c.order = slices.Clone(marks), append(c.order, version)
}
