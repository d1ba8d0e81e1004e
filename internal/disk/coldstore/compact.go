package coldstore

import "slices"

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
	s.mu.Lock()
	s.closeUnusedLocked()
	s.mu.Unlock()

	// Only compaction retires segments, so these stay open without holding the version.
	v, horizon := s.current.Load(), horizonAt(now)
	from, to := v.plan(horizon)
	if from == to {
		return nil
	}
	inputs, older := v.segments[from:to], v.segments[to:]
	merged, err := s.rewrite(inputs, older, horizon, pace)
	if err != nil {
		return err
	}
	s.compactionBytes.Add(totalSize(merged))
	return s.install(merged, func(next *Version) {
		at := slices.Index(next.segments, inputs[0]) // commits may have added segments in front
		next.segments = slices.Concat(next.segments[:at], merged, older)
		next.horizon = max(next.horizon, horizon)
	})
}

func (s *Store) rewrite(inputs, older []*segment, horizon expiry, pace func()) ([]*segment, error) {
	b := newBuilder(s, pace)
	defer b.discard()
	drops := 0
	err := merge(inputs, func(e *entry) error {
		// An expired value stays while dropping it could uncover an older one.
		if e.expires >= horizon || mayHold(older, e.key) {
			return b.add(e)
		}
		if drops++; drops%dropsPerPace == 0 {
			b.pace()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return b.finish()
}
