package coldstore

import (
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// lockTries is a few microseconds of polling, after which a reader does better to go to the file.
const lockTries = 4000

// A storeCache is one store's part of a Cache: a log of records, and an index of the newest record of each key.
//
// That record always holds the newest value that the store has been given, whatever compaction does. Two rules keep
// that true: a writer replaces or drops the record of each key that it puts, and a reader adds none for a key that a
// writer has passed. Readers of an earlier commit follow a record to the one that it replaced.
type storeCache struct {
	shared *Cache
	index  atomic.Pointer[cacheIndex]
	_      [lineSize]byte // keeps the lock off the lines that prefetching reads

	mu           sync.Mutex
	hits, misses int64
	commit       uint32 // the store's latest
	passed       uint64 // keys with their top 64 bits up to this may have values newer than that
	closed       bool
	indexed      int      // records
	live         [2]int64 // their spans, by tier
	logged       int64    // the spans of all in the log
	evicted      bool     // the store's share has been full
	hand, aging  int      // the line that aged last, and the progress towards the next
	owed         int      // bytes to sweep
	_            [lineSize]byte

	records recordLog
}

func (c *storeCache) tryLock() bool {
	for range lockTries {
		if c.mu.TryLock() {
			return true
		}
	}
	return false
}

func (c *storeCache) line(d digest) *indexLine { return c.index.Load().line(d) }

// peek returns the slot of what is probably a key's record. It needs no lock.
func (c *storeCache) peek(d digest) (s slot, cached bool) {
	_, s = c.line(d).find(d)
	return s, s.place() != nowhere
}

// get copies to buf the value that a version has for key.
func (c *storeCache) get(v *Version, key event.Hash, d digest, buf []byte, isUse bool) (value []byte, found bool) {
	if _, cached := c.peek(d); !cached || !c.tryLock() {
		return nil, false
	}
	defer c.mu.Unlock()
	line := c.line(d)
	at, s := line.find(d)
	if s.place() == nowhere {
		return nil, false
	}
	r := c.records.record(s.place())
	for r != nil && r.key() == key && r.commit() > v.commit {
		r = c.records.before(r)
	}
	if r == nil || r.key() != key || r.expires() < v.horizon { // an expired value may be gone from the disk
		return nil, false
	}
	if isUse {
		c.hits++
		if s.uses() < maxUses {
			line.store(at, s+oneUse)
		}
	}
	return append(buf[:0], r.value()...), true
}

// offer adds an entry that a version read from the disk.
func (c *storeCache) offer(v *Version, e *entry, d digest) {
	if !c.tryLock() {
		return
	}
	defer c.mu.Unlock()
	c.misses++
	c.ageLocked()
	if v.commit == c.commit && e.key.Hi > c.passed {
		c.putLocked(e, d, c.commit, true, 1)
		c.sweepOwedLocked()
	}
}

// putLocked replaces a key's record. It gives the key one that it didn't have only if admit is set.
func (c *storeCache) putLocked(e *entry, d digest, commit uint32, admit bool, moreUses int) {
	line := c.line(d)
	at, old := line.find(d)
	cached := old.place() != nowhere
	if !cached && !admit || c.closed {
		return
	}
	t, size := probation, recordSize(len(e.value))
	if cached {
		t = c.records.chunkOf(old.place()).tier
	}
	if !c.records.holds(e.value) || !c.makeRoomLocked(t, size) {
		if cached {
			c.setLocked(line, at, old.ghost())
		}
		return
	}
	if old == 0 {
		at = line.vacancy(d)
	}
	r, where := c.records.add(t, size)
	r.fill(e, commit, old.place())
	c.setLocked(line, at, newSlot(d, min(old.uses()+moreUses, maxUses), size, where))
	c.growIndexLocked()
}

// setLocked empties a slot, or changes it to a ghost or to a record that was just added.
func (c *storeCache) setLocked(line *indexLine, at int, s slot) {
	if old := line.load(at); old.place() != nowhere {
		c.indexed--
		c.live[c.records.chunkOf(old.place()).tier] -= int64(old.span())
	}
	if s.place() != nowhere {
		c.indexed, c.logged = c.indexed+1, c.logged+int64(s.span())
		c.live[c.records.chunkOf(s.place()).tier] += int64(s.span())
	}
	line.store(at, s)
}

// beginCommit returns the number of the commit that a writer starts.
func (c *storeCache) beginCommit() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.records.newest = c.commit + 1
	return c.records.newest
}

// endCommit follows beginCommit. If the commit failed, all records go, since some hold values that never came to be.
func (c *storeCache) endCommit(committed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if committed {
		c.commit++
	} else {
		c.clear()
	}
	c.passed = 0
}

func (c *storeCache) clear() {
	c.index.Store(newCacheIndex())
	c.records.clear()
	c.indexed, c.live, c.logged, c.owed, c.evicted = 0, [2]int64{}, 0, 0, false
}

func (c *storeCache) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.clear()
}

func (c *storeCache) stats() CacheStats {
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := CacheStats{Hits: c.hits, Misses: c.misses}
	if c.records.bytes() > 0 {
		stats.Bytes = c.bytesLocked()
	}
	return stats
}

func (c *storeCache) bytesLocked() int64 { return c.records.bytes() + c.index.Load().bytes() }

// A cacheWrite is an entry that a writer has put, and has yet to write through.
type cacheWrite struct {
	entry
	digest digest
}

// writeThrough takes in a few entries of a commit, after which it has passed the keys up to last.
func (c *storeCache) writeThrough(writes []cacheWrite, commit uint32, last event.Hash) {
	var lines prefetch.List
	for i := range writes {
		lines.Write(prefetch.Address(c.line(writes[i].digest)))
	}
	lines.Issue()
	for i := range writes { // waits for the lines before readers have to wait for the lock
		c.peek(writes[i].digest)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.passed = last.Hi
	roomy := c.roomyLocked()
	for i := range writes {
		w := &writes[i]
		c.putLocked(&w.entry, w.digest, commit, roomy, 0)
	}
	c.sweepOwedLocked()
}
