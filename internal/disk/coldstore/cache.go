package coldstore

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// A cache has a few thousand chunks, so that the tables of their addresses stay in the CPU's cache.
const (
	chunksPerCache = 2048
	leastChunkSize = 4 << 10
	mostChunkSize  = 256 << 10
)

// A Cache is the memory in which a node's stores keep values, in equal shares. It is taken only as values arrive.
//
// Writers keep it up to date, so commits and compactions cost it nothing. While it has room it also keeps keys
// as they are written, unless they are rare. Once full it takes only keys that are read, and those read again stay longest.
type Cache struct {
	chunkShift int
	share      atomic.Int64 // each store's, in bytes

	mu      sync.Mutex
	limit   int64
	members []*storeCache
	former  CacheStats // the reads of stores that have closed
}

// CacheStats describes a Cache. Only reads of stored keys through Get and GetCached count.
type CacheStats struct {
	Bytes        int64
	Hits, Misses int64
}

// NewCache returns a cache of about limit bytes. A store needs a few KiB to hold anything.
func NewCache(limit int64) *Cache {
	chunkSize := min(max(limit/chunksPerCache, leastChunkSize), mostChunkSize)
	return &Cache{limit: limit, chunkShift: bits.Len64(uint64(chunkSize)) - 1}
}

// SetLimit changes the cache's size. A store gives memory back as it takes in values, and at its next commit.
func (c *Cache) SetLimit(limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = limit
	c.divideLocked()
}

func (c *Cache) divideLocked() {
	c.share.Store(min(c.limit/int64(max(len(c.members), 1)), mostStoreBytes))
}

// Stats returns the cache's figures.
func (c *Cache) Stats() CacheStats {
	c.mu.Lock()
	defer c.mu.Unlock()
	total := c.former
	for _, member := range c.members {
		total.add(member.stats())
	}
	return total
}

func (s *CacheStats) add(more CacheStats) {
	s.Bytes, s.Hits, s.Misses = s.Bytes+more.Bytes, s.Hits+more.Hits, s.Misses+more.Misses
}

func (c *Cache) join() *storeCache {
	c.mu.Lock()
	defer c.mu.Unlock()
	member := &storeCache{shared: c, records: recordLog{chunkShift: c.chunkShift}}
	member.clear()
	c.members = append(c.members, member)
	c.divideLocked()
	return member
}

func (c *Cache) leave(member *storeCache) {
	member.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.former.add(member.stats())
	c.members = slices.DeleteFunc(c.members, func(m *storeCache) bool { return m == member })
	c.divideLocked()
}
