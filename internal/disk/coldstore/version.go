package coldstore

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
)

// A Version is the store as of one commit. It never changes, and is safe for concurrent use.
type Version struct {
	manifest
	router  router
	cache   cacheView
	horizon expiry // compaction may have dropped the values that expire before this
	census  census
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

// Prefetch lists the filter lines that a Get of key will touch, which is all that an absent key costs.
// It may be called on a released version.
func (v *Version) Prefetch(lines *prefetch.List, key event.Hash) {
	d := digestOf(key)
	for _, f := range v.router.filtersFor(key) {
		lines.Read(prefetch.Address(f.line(d)))
	}
}

// PrefetchSlot follows Prefetch. It reports whether key is probably stored, and if so lists its place in the cache.
func (v *Version) PrefetchSlot(lines *prefetch.List, key event.Hash) (stored bool) {
	d := digestOf(key)
	_, sec := v.router.next(key, d, 0)
	if sec != nil && v.cache.cache != nil {
		v.cache.cache.prefetchSet(lines, d)
	}
	return sec != nil
}

// PrefetchValue follows PrefetchSlot, and lists the lines of key's value in the cache.
func (v *Version) PrefetchValue(lines *prefetch.List, key event.Hash) {
	if v.cache.cache != nil {
		v.cache.cache.prefetchRecord(lines, digestOf(key), 0)
	}
}

// Get returns key's value, copied to the start of buf or to a larger slice. It may wait for the disk.
func (v *Version) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	return v.get(key, buf, (*segment).readAt)
}

// GetCached is Get, but returns vfs.ErrWouldBlock instead of waiting for the disk.
func (v *Version) GetCached(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	return v.get(key, buf, func(s *segment, p []byte, offset int64) error { return s.file.ReadCachedAt(p, offset) })
}

type readFunc func(s *segment, p []byte, offset int64) error

var blockBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (v *Version) get(key event.Hash, buf []byte, read readFunc) ([]byte, bool, error) {
	d := digestOf(key)
	i, sec := v.router.next(key, d, 0)
	if sec == nil {
		return buf[:0], false, nil
	}
	if value, found := v.cache.get(key, d, v.horizon, buf, true); found {
		return value, true, nil
	}
	for ; sec != nil; i, sec = v.router.next(key, d, i+1) {
		e, found, err := v.segments[i].fetch(key, sec.blockFor(key.Hi), buf, read)
		if found {
			v.cache.offer(&e, d)
		}
		if found || err != nil {
			return e.value, found, err
		}
	}
	return buf[:0], false, nil
}

// fetch looks for key in one block, and copies its value to buf.
func (s *segment) fetch(key event.Hash, at extent, buf []byte, read readFunc) (entry, bool, error) {
	scratch := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(scratch)
	*scratch = resize(*scratch, at.size)
	none := entry{value: buf[:0]}
	if err := read(s, *scratch, at.offset); err != nil {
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

func resize(buf []byte, size int) []byte { return slices.Grow(buf[:0], size)[:size] }
