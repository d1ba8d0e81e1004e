package coldstore

import (
	"slices"

	"example.com/velocity/internal/disk/vfs"
)

// dropsPerPace keeps a compaction paced while it drops entries and so writes nothing.
const dropsPerPace = 4096

// NeedsCompaction reports whether Compact has work to do at a time in Unix milliseconds.
func (s *Store) NeedsCompaction(now int64) bool {
	if s.compacting.Load() || s.closed.Load() {
		return false
	}
	v := s.current.Load()
	return !v.loaded || v.needsMerge(horizonAt(now)) || !v.presence.suits(v.keys) ||
		slices.ContainsFunc(*s.retired.Load(), unused)
}

// Compact takes one step of upkeep, if one is due: it loads the filters that Open left on disk, merges some segments without their
// shadowed values and those that have expired by now, or fits the presence filter to the keys. It also frees the
// space of earlier compactions' inputs, once the versions that read them are released.
// It may run beside a Writer, returns at once if it is running already, and calls pace as a Writer does.
func (s *Store) Compact(now int64, pace func()) error {
	if !s.compacting.CompareAndSwap(false, true) {
		return nil
	}
	defer s.compacting.Store(false)
	pace = orNothing(pace)
	s.freeUnused(pace)
	defer s.freeUnused(pace)

	// Only compaction retires segments, so the steps needn't hold the versions that they read.
	switch v, horizon := s.current.Load(), horizonAt(now); {
	case !v.loaded:
		return s.loadIndexes(v, pace)
	case !v.presence.suits(v.keys):
		return s.rebuildPresence(v, pace)
	case v.needsMerge(horizon):
		return s.mergeSome(v, horizon, pace)
	}
	return nil
}

func (s *Store) loadIndexes(v *Version, pace func()) error {
	for _, seg := range v.segments {
		for _, sec := range seg.sections {
			if err := seg.loadIndex(sec); err != nil {
				return err
			}
			pace()
		}
	}
	s.revise(func(next *Version) { next.loaded = true }) // later commits' segments were never unloaded
	return nil
}

func (s *Store) rebuildPresence(v *Version, pace func()) error {
	p, err := buildPresence(v.segments, v.keys, pace)
	for done := false; err == nil && !done; {
		var committed []*segment // meanwhile
		s.revise(func(next *Version) {
			committed = next.segments[:len(next.segments)-len(v.segments)]
			if done, v = len(committed) == 0, next; done {
				next.presence = p
			}
		})
		err = p.add(committed, pace)
	}
	return err
}

func (s *Store) mergeSome(v *Version, horizon expiry, pace func()) error {
	from, to := v.plan(horizon)
	merged, err := s.rewrite(v, from, to, horizon, pace)
	if err != nil {
		return err
	}
	s.compactionBytes.Add(totalSize(merged))
	return s.install(merged, func(next *Version) {
		at := slices.Index(next.segments, v.segments[from]) // commits may have added segments in front
		next.segments = slices.Concat(next.segments[:at], merged, v.segments[to:])
		next.horizon = max(next.horizon, horizon)
	})
}

func unused(seg *segment) bool { return seg.versions.Load() == 0 }

// freeUnused frees the space of removed files that nobody reads. That takes time, so Version.Release leaves it to this.
func (s *Store) freeUnused(pace func()) {
	var kept, freed []*segment
	s.mu.Lock()
	for _, seg := range *s.retired.Load() {
		if unused(seg) {
			freed = append(freed, seg)
		} else {
			kept = append(kept, seg)
		}
	}
	s.retired.Store(&kept)
	s.mu.Unlock()
	for _, seg := range freed { // nothing can be lost with a removed file, so errors don't matter
		_ = vfs.Shrink(seg.file, pace)
		_ = seg.file.Close()
	}
}

func (s *Store) rewrite(v *Version, from, to int, horizon expiry, pace func()) ([]*segment, error) {
	b := newBuilder(s, pace)
	defer b.discard()
	drops := 0
	err := merge(v.segments[from:to], func(e *entry) error {
		if e.expires >= horizon || v.heldFrom(to, e.key) {
			return b.add(e)
		}
		drops++
		if drops%dropsPerPace == 0 {
			b.pace()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return b.finish()
}
