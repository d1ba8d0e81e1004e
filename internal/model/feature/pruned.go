package feature

import (
	"maps"

	"example.com/velocity/internal/model/missing"
)

// What a lean log has been pruned of is a gap. The definitions record it as each backfill ends.

// prunedMargin is well within the slack with which logs are pruned. It keeps the gap clear of the longest feature, which the ages just fit.
const prunedMargin = 2 * Minute

// Ages has an age for each of some names from missing.PrunedName.
type Ages map[string]int64

func (a *Ages) lower(name string, age int64) {
	if *a == nil {
		*a = Ages{}
	}
	if had, known := (*a)[name]; !known || age < had {
		(*a)[name] = age
	}
}

// leastAges returns those that the logs have been pruned at since the last backfill.
func (s *Set) leastAges() Ages {
	ages := maps.Clone(s.FormerAges)
	for name, age := range RetentionOf(s).Ages() {
		ages.lower(name, age)
	}
	return ages
}

// Pruned returns the gaps that pruning may have left in the logs by now, since the last backfill.
func (s *Set) Pruned(now int64) (gaps missing.Gaps) {
	for name, age := range s.leastAges() {
		if end := now - age - prunedMargin; end > s.FoundedAt {
			gaps.Expired.Raise(name, end)
		}
	}
	return gaps
}

// noteFormerAges follows a change of the features. Until each shard has that, it goes on pruning by the former definitions.
func (d draft) noteFormerAges(former *Set) {
	d.FormerAges = former.leastAges()
	if RetentionOf(former).exceeds(RetentionOf(d.Set)) {
		d.LeanerAt = notYet
	}
}

// notePruning follows a backfill under some definitions, which every shard has had since before now.
func (d draft) notePruning(backfilled *Set, now int64) {
	for name, end := range backfilled.Pruned(now).Expired {
		d.Expired.Raise(name, end)
	}
	d.FormerAges = nil
	if d.LeanerAt == notYet || RetentionOf(backfilled).exceeds(RetentionOf(d.Set)) {
		d.LeanerAt = now
	}
}

// PrunedBefore returns a time before which copies that a feature reads may have been pruned by now, here or where they came from.
func (s *Set) PrunedBefore(f *Feature, now int64) int64 {
	return s.PruningFor(s.names(), f.reader(), s.Pruned(now))
}

// WithFounding returns the same version of a new cluster's definitions, which know that its logs are empty.
func (s *Set) WithFounding(now int64) *Set {
	founded := s.WithNewLifetimes(now)
	if s.Lean {
		founded.FoundedAt = now
	}
	return founded
}
