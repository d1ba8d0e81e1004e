package feature

import (
	"maps"
	"strings"
)

// What a lean log has been pruned of is a gap, like the copies that have expired, so it is recorded among those: Gaps.Expired has it
// under the names "type/" for whole events, and "type/field" for an identifier. The definitions record it as each backfill ends.

// prunedMargin is well within the slack with which logs are pruned. It keeps the gap clear of the longest feature, which the ages just fit.
const prunedMargin = 2 * Minute

func prunedName(eventType, field string) string { return eventType + "/" + field }

// prunedNames returns those of all that a feature reads.
func (h History) prunedNames(f *Feature) (names []string) {
	for _, eventType := range f.Events {
		names = append(names, prunedName(eventType, ""))
		for number, field := range h.Fields {
			if f.Needs.Has(uint8(number)) {
				names = append(names, prunedName(eventType, field.Name))
			}
		}
	}
	return names
}

// prunedType returns the event type in such a name, or false for any other name.
func prunedType(name string) (string, bool) {
	eventType, _, pruned := strings.Cut(name, "/")
	return eventType, pruned
}

// PrunedAfter returns the gaps of pruning that end after a time.
func (g *Gaps) PrunedAfter(start int64) (later Gaps) {
	for name, end := range g.Expired {
		if _, pruned := prunedType(name); pruned && end > start {
			later.Expired.Raise(name, end)
		}
	}
	return later
}

// recordedPruning returns the gaps of pruning that the definitions hold.
func (h History) recordedPruning() Gaps { return (&Gaps{Expired: h.Expired}).PrunedAfter(0) }

// Ages has an age for each of some such names.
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
func (h History) leastAges() Ages {
	ages := maps.Clone(h.FormerAges)
	for name, age := range RetentionOf(h.Set).Ages() {
		ages.lower(name, age)
	}
	return ages
}

// Pruned returns the gaps that pruning may have left in the logs by now, since the last backfill.
func (h History) Pruned(now int64) (gaps Gaps) {
	for name, age := range h.leastAges() {
		if end := now - age - prunedMargin; end > h.FoundedAt {
			gaps.Expired.Raise(name, end)
		}
	}
	return gaps
}

// noteFormerAges follows a change of the features. Until each shard has that, it goes on pruning by the former definitions.
func (d draft) noteFormerAges(former *Set) {
	d.FormerAges = former.History().leastAges()
	if RetentionOf(former).exceeds(RetentionOf(d.Set)) {
		d.LeanerAt = notYet
	}
}

// notePruning follows a backfill under some definitions, which every shard has had since before now.
func (d draft) notePruning(backfilled *Set, now int64) {
	for name, end := range backfilled.History().Pruned(now).Expired {
		d.Expired.Raise(name, end)
	}
	d.FormerAges = nil
	if d.LeanerAt == notYet || RetentionOf(backfilled).exceeds(RetentionOf(d.Set)) {
		d.LeanerAt = now
	}
}

// PrunedBefore returns a time before which copies that a feature reads may have been pruned by now, here or where they came from.
func (h History) PrunedBefore(f *Feature, now int64) (before int64) {
	lately := h.Pruned(now).Expired
	for part := range (&Set{Features: []*Feature{f}}).Parts() {
		for _, name := range h.prunedNames(part) {
			before = max(before, lately[name], h.Expired[name], h.Waived.expiredFor(part, name))
		}
	}
	return before
}

// WithFounding returns the same version of a new cluster's definitions, which know that its logs are empty.
func (h History) WithFounding(now int64) *Set {
	founded := h.WithNewLifetimes(now)
	if h.Lean {
		founded.FoundedAt = now
	}
	return founded
}
