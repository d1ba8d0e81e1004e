package coldstore

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// A Version is the store as of one commit. It never changes, and is safe for concurrent use.
type Version struct {
	presence presence
	cache    *storeCache
	commit   uint32 // counted from Open
	horizon  expiry // compaction may have dropped the values that expire before this
	loaded   bool   // every section's index is in RAM
	manifest
	router  router
	census  census // only if loaded
	keys    int64  // an estimate of the distinct ones
	holders atomic.Int32
}

// Release ends one use of the version. It never waits.
func (v *Version) Release() {
	if v.holders.Add(-1) == 0 {
		for _, seg := range v.segments {
			seg.versions.Add(-1)
		}
	}
}

// Meta returns what the last commit was given, or nil if there was none. The caller must not change it.
func (v *Version) Meta() []byte { return v.meta }

func (v *Version) mayHold(d digest) bool { return len(v.segments) > 0 && v.presence.mayHold(d) }

// Prefetch lists a key's word of the presence filter and its line of the cache's index, which is all that an absent
// key costs. Like the steps that follow it, it never waits, and may be called on a released version.
func (v *Version) Prefetch(lines *prefetch.List, key event.Hash) {
	if len(v.segments) == 0 {
		return
	}
	d := digestOf(key)
	if v.presence.words != nil {
		lines.Read(prefetch.Address(v.presence.word(d.mark())))
	}
	lines.Read(prefetch.Address(v.cache.line(d)))
}

// PrefetchSlot follows Prefetch, and reports whether key is probably stored.
// If so it lists the value in the cache, or else the segments' filters.
func (v *Version) PrefetchSlot(lines *prefetch.List, key event.Hash) (stored bool) {
	d := digestOf(key)
	if !v.mayHold(d) {
		return false
	}
	if s, cached := v.cache.peek(d); cached {
		v.cache.records.prefetch(lines, s)
		return true
	}
	for _, f := range v.router.filtersFor(key) {
		lines.Read(prefetch.Address(f.line(d)))
	}
	return true
}

// PrefetchValue follows PrefetchSlot. For a key that isn't cached, it lists the fences that lead to its block.
func (v *Version) PrefetchValue(lines *prefetch.List, key event.Hash) {
	if _, sec := v.onDisk(key); sec != nil {
		sec.prefetchFences(lines, key.Hi)
	}
}

// ReadSoon starts the disk read that a Get of key will need, so that those of many keys overlap.
func (v *Version) ReadSoon(key event.Hash) {
	if i, sec := v.onDisk(key); sec != nil {
		at := sec.blockFor(key.Hi)
		v.segments[i].file.ReadSoon(at.offset, int64(at.size))
	}
}

// onDisk returns the segment and section in which a key probably is. It returns nil for a key that is cached.
func (v *Version) onDisk(key event.Hash) (int, *section) {
	d := digestOf(key)
	if _, cached := v.cache.peek(d); cached || !v.loaded {
		return 0, nil
	}
	return v.router.next(key, d, 0)
}

// Get returns key's value, copied to the start of buf or to a larger slice. It may wait for the disk.
func (v *Version) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	return v.get(key, buf, true)
}

// GetCached is Get, but returns vfs.ErrWouldBlock instead of waiting for the disk.
func (v *Version) GetCached(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	return v.get(key, buf, false)
}

func (v *Version) get(key event.Hash, buf []byte, wait bool) ([]byte, bool, error) {
	d := digestOf(key)
	if !v.mayHold(d) {
		return buf[:0], false, nil
	}
	if value, found := v.cache.get(v, key, d, buf, true); found {
		return value, true, nil
	}
	if err := v.loadIndexesFor(key, wait); err != nil {
		return buf[:0], false, err
	}
	for i, sec := v.router.next(key, d, 0); sec != nil; i, sec = v.router.next(key, d, i+1) {
		e, found, err := v.segments[i].fetch(key, sec.blockFor(key.Hi), buf, wait)
		if found {
			v.cache.offer(v, &e, d)
		}
		if found || err != nil {
			return e.value, found, err
		}
	}
	return buf[:0], false, nil
}

// loadIndexesFor reads the filters and fences that a search for key needs, if Compact hasn't yet since Open.
func (v *Version) loadIndexesFor(key event.Hash, wait bool) error {
	if v.loaded {
		return nil
	}
	for i, sec := range v.router.sectionsFor(key) {
		if sec.loaded.Load() {
			continue
		}
		if !wait {
			return vfs.ErrWouldBlock
		}
		if err := v.segments[i].loadIndex(sec); err != nil {
			return err
		}
	}
	return nil
}

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

// fetch looks for key in one block, and copies its value to buf.
func (s *segment) fetch(key event.Hash, at extent, buf []byte, wait bool) (entry, bool, error) {
	scratch := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(scratch)
	*scratch = resize(*scratch, at.size)
	none := entry{value: buf[:0]}
	if err := s.readBlock(*scratch, at.offset, wait); err != nil {
		return none, false, err
	}
	block, err := s.verify(*scratch, at.offset)
	if err != nil {
		return none, false, err
	}
	var e entry
	block, ok := e.seek(block, key)
	if !ok {
		return none, false, s.damaged(at.offset)
	}
	if len(block) == 0 || e.key != key {
		return none, false, nil
	}
	return entry{key, e.expires, append(buf[:0], e.value...)}, true, nil
}

func (s *segment) readBlock(p []byte, offset int64, wait bool) error {
	if wait {
		return s.readAt(p, offset)
	}
	return s.file.ReadCachedAt(p, offset)
}

func resize(buf []byte, size int) []byte { return slices.Grow(buf[:0], size)[:size] }
