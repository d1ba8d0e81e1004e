package coldstore

import (
	"math"
	"sync/atomic"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// A cacheView is the Cache as one commit of one store sees it. The zero value caches nothing.
//
// A record always holds the newest value that its owner has written, and a commit from which on that holds.
// So it is right for every view of that commit or a later one, whatever compaction does. Two rules keep that true:
// a writer replaces any record of a key that it puts, and a reader adds no record for a key that a writer has passed.
type cacheView struct {
	cache         *Cache
	owner, commit uint32
	next          *successor
}

// A successor is the progress of the commit that follows a view.
type successor struct {
	started atomic.Bool
	passed  atomic.Uint64 // keys with their top 64 bits up to this may have newer values
}

func (c *Cache) newView() cacheView {
	if c == nil || len(c.stripes) == 0 {
		return cacheView{}
	}
	return cacheView{cache: c, owner: c.owners.Add(1), next: new(successor)}
}

// get copies key's value to buf. A value that expires before horizon may be gone from the disk, so it isn't served.
func (v *cacheView) get(key event.Hash, d digest, horizon expiry, buf []byte, isUse bool) (value []byte, found bool) {
	if v.cache == nil {
		return nil, false
	}
	s := v.cache.stripe(d)
	if !s.mu.TryLock() {
		return nil, false
	}
	defer s.mu.Unlock()
	if len(s.sets) == 0 {
		return nil, false
	}
	set := s.set(d)
	slot, found := set.find(cacheKey{key, v.owner}, d)
	if !found {
		return nil, false
	}
	r := set.record(slot)
	if r.commit() > v.commit || r.expires() < horizon {
		return nil, false
	}
	if isUse {
		set.uses[slot] = min(set.uses[slot]+1, maxUses)
		s.hits++
	}
	return append(buf[:0], r.value()...), true
}

// offer adds an entry that was read from the disk.
func (v *cacheView) offer(e *entry, d digest) {
	if v.cache == nil {
		return
	}
	s := v.cache.stripe(d)
	if !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	s.misses++
	// Under the lock, either this sees the writer's progress, or the writer will see this record.
	if e.key.Hi > v.next.passed.Load() {
		v.cache.putLocked(s, e, d, v.owner, v.commit, true)
	}
}

// A cacheUpdate writes one commit through to the cache.
type cacheUpdate struct {
	progress *successor
	next     cacheView
	rare     []bool       // of each entry in the open block; see Writer.PutRare
	entries  []cacheWrite // scratch
}

type cacheWrite struct {
	entry
	digest digest
}

func (v cacheView) startUpdate() cacheUpdate {
	if v.cache == nil {
		return cacheUpdate{}
	}
	if v.next.started.Swap(true) {
		// An aborted writer left values that were never committed. A new owner can't see them.
		return cacheUpdate{progress: new(successor), next: v.cache.newView()}
	}
	return cacheUpdate{progress: v.next, next: cacheView{v.cache, v.owner, v.commit + 1, new(successor)}}
}

// apply writes through a block's entries, which end with the key last.
func (u *cacheUpdate) apply(block []byte, last event.Hash) {
	c, rare := u.next.cache, u.rare
	u.rare = u.rare[:0]
	if c == nil {
		return
	}
	u.progress.passed.Store(last.Hi)
	var lines prefetch.List
	var e entry
	u.entries = u.entries[:0]
	for i, takesRare := 0, c.takesRare(); i < len(rare); i++ {
		block, _ = e.decode(block)
		if takesRare || !rare[i] {
			d := digestOf(e.key)
			u.entries = append(u.entries, cacheWrite{e, d})
			c.prefetchSet(&lines, d)
		}
	}
	lines.Issue()
	for i := range u.entries {
		c.prefetchRecord(&lines, u.entries[i].digest, recordHeaderSize+len(u.entries[i].value))
	}
	lines.Issue()
	for i := range u.entries {
		w := &u.entries[i]
		s := c.stripe(w.digest)
		s.mu.Lock()
		c.putLocked(s, &w.entry, w.digest, u.next.owner, u.next.commit, false)
		s.mu.Unlock()
	}
}

// finish returns the commit's view, and stops earlier views from adding records that later commits make stale.
func (u *cacheUpdate) finish() cacheView {
	if u.progress != nil {
		u.progress.passed.Store(math.MaxUint64)
	}
	return u.next
}
