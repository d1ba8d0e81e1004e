package coldstore

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

// maxStripeSets keeps the growth of a stripe, which happens under its lock, to some tens of microseconds.
// So many sets fill 256 KiB.
const maxStripeSets = 124

// A Cache holds values for all of a node's stores. It takes memory only as values arrive.
//
// Writers keep it up to date, so commits and compactions cost it nothing. While it has room it also keeps new keys
// as they are written. Once full it takes only keys that are read, and those read again stay longest.
// Readers never wait for it: a busy stripe counts as a miss.
type Cache struct {
	stripes    []stripe
	tables     []atomic.Uint64 // each stripe's address<<8 | number of sets, so that prefetching takes no lock
	stripeSets int             // the most that a stripe may have
	owners     atomic.Uint32
	bytes      atomic.Int64
	crowded    atomic.Bool // a set that can't grow has been full
}

// A stripe is a lock and a table that grows up to its share of the budget. It fills one CPU cache line.
type stripe struct {
	mu           sync.Mutex
	sets         []set
	hits, misses int64
	_            [16]byte
}

// CacheStats describes a Cache. Only reads of stored keys through Get and GetCached count.
type CacheStats struct {
	Bytes        int64 // allocated so far
	Hits, Misses int64
}

// NewCache returns a cache whose tables never take more than limit bytes. A few KiB are the least that holds anything.
func NewCache(limit int64) *Cache {
	sets := int(limit / setSize)
	if sets <= 0 {
		return &Cache{}
	}
	stripes := (sets + maxStripeSets - 1) / maxStripeSets
	return &Cache{stripes: make([]stripe, stripes), tables: make([]atomic.Uint64, stripes), stripeSets: sets / stripes}
}

// Stats returns the cache's figures.
func (c *Cache) Stats() CacheStats {
	stats := CacheStats{Bytes: c.bytes.Load()}
	for i := range c.stripes {
		s := &c.stripes[i]
		s.mu.Lock()
		stats.Hits, stats.Misses = stats.Hits+s.hits, stats.Misses+s.misses
		s.mu.Unlock()
	}
	return stats
}

func (c *Cache) stripeIndex(d digest) int { return scale(uint32(d>>32), len(c.stripes)) }

func (c *Cache) stripe(d digest) *stripe { return &c.stripes[c.stripeIndex(d)] }

func (s *stripe) set(d digest) *set { return &s.sets[scale(uint32(d), len(s.sets))] }

// prefetchSet lists a key's lock and its set's header.
func (c *Cache) prefetchSet(lines *prefetch.List, d digest) {
	i := c.stripeIndex(d)
	table := c.tables[i].Load()
	set := uintptr(table>>8) + uintptr(scale(uint32(d), int(uint8(table)))*setSize)
	lines.Write(prefetch.Address(&c.stripes[i]))
	lines.Write(set)
	lines.Read(set + lineSize)
}

// prefetchRecord lists the record that is probably a key's, and the room for a new one of so many bytes.
func (c *Cache) prefetchRecord(lines *prefetch.List, d digest, room int) {
	s := c.stripe(d)
	if !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	if len(s.sets) == 0 {
		return
	}
	set := s.set(d)
	if slot := bytes.IndexByte(set.tags[:set.count], uint8(d)); slot >= 0 {
		r := set.record(slot)
		lines.ReadAll(prefetch.Address(&r[0]), uintptr(len(r)))
	}
	if room > 0 && set.fits(room) {
		lines.ReadAll(prefetch.Address(&set.data[set.starts[set.count]]), uintptr(room))
	}
}

// takesRare reports whether it is worth keeping values that will probably never be read.
func (c *Cache) takesRare() bool { return !c.crowded.Load() && offheap.Cheap() }

// putLocked replaces a key's record. It evicts others for a key that it didn't have only if mayEvict.
func (c *Cache) putLocked(s *stripe, e *entry, d digest, owner, commit uint32, mayEvict bool) {
	if len(s.sets) == 0 {
		c.growLocked(s, &c.tables[c.stripeIndex(d)])
	}
	set, size, uses := s.set(d), recordHeaderSize+len(e.value), uint8(0)
	if slot, found := set.find(cacheKey{e.key, owner}, d); found {
		if r := set.record(slot); len(r) == size {
			r.fill(e, owner, commit)
			return
		}
		uses, mayEvict = set.uses[slot], true
		set.remove(slot)
	}
	if len(e.value) > maxCachedValue {
		return
	}
	for !set.fits(size) {
		if len(s.sets) == c.stripeSets && !c.crowded.Load() {
			c.crowded.Store(true)
		}
		switch {
		case len(s.sets) < c.stripeSets && offheap.Ample():
			c.growLocked(s, &c.tables[c.stripeIndex(d)])
			set = s.set(d)
		case mayEvict:
			set.evict()
		default:
			return
		}
	}
	set.add(d, size, uses).fill(e, owner, commit)
}

// growLocked about doubles a table, to the most sets that a power of two of bytes holds.
func (c *Cache) growLocked(s *stripe, table *atomic.Uint64) {
	old := s.sets
	defer offheap.Free(old)
	s.sets = offheap.Make[set](min(2<<bits.Len(uint(max(len(old)*setSize, setSize/2)))/setSize, c.stripeSets))
	for i := range s.sets {
		s.sets[i].empty()
	}
	table.Store(uint64(prefetch.Address(&s.sets[0]))<<8 | uint64(len(s.sets)))
	c.bytes.Add(int64(len(s.sets)-len(old)) * setSize)
	for i := range old {
		for slot := range int(old[i].count) {
			r := old[i].record(slot)
			d := digestOf(r.key().hash)
			if set := s.set(d); set.fits(len(r)) {
				copy(set.add(d, len(r), old[i].uses[slot]), r)
			}
		}
	}
}
