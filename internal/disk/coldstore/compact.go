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
	from, to := s.current.Load().plan(horizonAt(now))
	return from < to || slices.ContainsFunc(*s.retired.Load(), unused)
}

// Compact merges some segments, if that is due, without their shadowed values and those that have expired by now.
// It also frees the space of earlier compactions' inputs, once the versions that read them are released.
// It may run beside a Writer, returns at once if it is running already, and calls pace as a Writer does.
func (s *Store) Compact(now int64, pace func()) error {
	if !s.compacting.CompareAndSwap(false, true) {
		return nil
	}
	defer s.compacting.Store(false)
	pace = orNothing(pace)
	s.freeUnused(pace)
	defer s.freeUnused(pace)

	// Only compaction retires segments, so these stay open without holding the version.
	v, horizon := s.current.Load(), horizonAt(now)
	from, to := v.plan(horizon)
	if from == to {
		return nil
	}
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
		if e.expires >= horizon {
			return b.add(e)
		}
		if _, older := v.router.next(e.key, digestOf(e.key), to); older != nil {
			return b.add(e) // dropping it could uncover an older value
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
