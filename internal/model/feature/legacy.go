package feature

// WithGapsAsSince returns the same version of a new cluster's definitions, in which a gap moves a lifetime feature's Since and
// flags nothing, as in release 0.6.
func (s *Set) WithGapsAsSince() *Set {
	changed := *s
	changed.GapsFlagLifetimes = false
	return changed.clone()
}

// WithGapsFlagging returns the same version of the definitions, in which the next gap flags a lifetime feature.
// Each keeps its Since, since nothing tells a gap that release 0.6 left open from a later Since that a standby took.
func (s *Set) WithGapsFlagging() *Set {
	next := s.clone()
	for _, f := range next.LifetimeFeatures() {
		if f.gapIsSince && !f.AwaitsBackfill() {
			f.CoversFrom, f.WholeFrom = f.Since(), 0
		}
	}
	next.GapsFlagLifetimes = true
	return next.clone()
}

// Release 0.6 could give a lifetime feature an earlier Since than its events bear out:
//
//   - It took 1970 for the founding of a cluster from an earlier release.
//   - An import with --complete dated every feature by its earliest row, of whichever type.
//   - A standby took its source's Since from a backup that might lack the events, or that it hadn't loaded for the feature.

// WithDoubtfulLifetimesDated returns the same version of definitions from that release, in which no Since is too early.
// foundedBy is a time at which the cluster existed. followedUntil is when it last relied on a backup, or zero.
func (s *Set) WithDoubtfulLifetimesDated(foundedBy, followedUntil, now int64) *Set {
	next, gapsEnd := s.WithGapsFlagging(), s.gapsEnd()
	if next.BeganAt == 0 {
		next.BeganAt = foundedBy
	}
	for _, f := range next.LifetimeFeatures() {
		if f.AwaitsBackfill() {
			continue
		}
		doubtfulUntil := followedUntil
		if mayBeImported := s.Settled > 0 && len(s.Types) > 1; mayBeImported || f.CoversFrom == 0 {
			doubtfulUntil = max(doubtfulUntil, next.BeganAt)
			if f.Group.Since > 1 { // it was added later
				doubtfulUntil = max(doubtfulUntil, f.FilledAt)
			}
		}
		logFrom := max(now-s.Reach(), next.BeganAt, s.LogFrom, gapsEnd(f))
		f.CoversFrom = max(f.CoversFrom, min(doubtfulUntil, logFrom))
		f.FilledAt = max(f.FilledAt, followedUntil) // as a standby, it carried rows that were no homes
	}
	return next
}
