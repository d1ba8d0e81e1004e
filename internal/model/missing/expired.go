package missing

import (
	"cmp"
	"maps"
	"slices"
)

// A copy that has expired may have been the first of an event whose later copies remain, and those would pass for a new event.
// So a feature is whole only once its window starts its own id memory after the last such copy. The features that let a copy
// expire always are, but one with a longer id memory has to wait.

// noneExpired in Expired says that a type's gap is only the time before it was declared.
const noneExpired = 1

// AddExpired widens the gaps by an event that is left out, because it is too old for some definitions. No feature of those has
// a shorter id memory than the one given.
func (g *Gaps) AddExpired(leastIDMemory int64, eventType string, time int64) {
	g.Expired.Raise(eventType, time+1)
	g.Types.Raise(eventType, time+1+leastIDMemory)
}

// expiryNames returns the names in Expired that concern a feature.
func (n Names) expiryNames(r *Reader) []string { return slices.Concat(r.Events, n.prunedNames(r)) }

// hidesUntil returns the time before which a copy that a feature counts may belong to an event that has expired.
func (t Table) hidesUntil(n Names, r *Reader) (until int64) {
	for _, name := range n.expiryNames(r) {
		if before := t.Expired[name]; before != 0 {
			until = max(until, before+r.IDMemory)
		}
	}
	return until
}

// ExpiryFor returns a time before which copies that a feature reads may have expired, in a retired shard or before they reached
// this cluster. Earlier releases noted only the gap that this leaves, so it takes the range of the definitions' id memories.
func (t Table) ExpiryFor(n Names, r *Reader, leastIDMemory, longestIDMemory int64) (before int64) {
	start := int64(NotYet) // of the history, which may have been kept for shorter windows than these
	for number, a := range t.byName(n)[len(n.Fields):] {
		start = min(start, a.At)
		if name := n.Types[number]; r.takes(number) || r.Resets != nil && r.Resets.takes(number) {
			before = max(before, cmp.Or(t.Expired[name], a.At-leastIDMemory), t.Waived.expiredFor(r, name))
		}
	}
	return max(before, start-longestIDMemory)
}

// RecordedExpiryFor is ExpiryFor without the gaps that only may be of an expiry, and with the waived ones.
func (t Table) RecordedExpiryFor(r *Reader) int64 {
	before := t.LogFrom
	for _, name := range r.Events {
		if t.Expired[name] != noneExpired {
			before = max(before, t.Expired[name])
		}
		if t.Waived != nil && t.Waived.Gaps.Expired[name] != noneExpired {
			before = max(before, t.Waived.Gaps.Expired[name])
		}
	}
	return before
}

// expiredWith returns Expired for a type whose gap ends at some time, once it has more gaps. Only the later can say that none has.
func (t Table) expiredWith(more Gaps, eventType string, end int64) int64 {
	switch own, other := t.Expired[eventType], more.Expired[eventType]; {
	case max(own, other) != noneExpired || more.Types[eventType] == end:
		return max(own, other)
	case more.Types[eventType] > end:
		return other
	default:
		return own
	}
}

// OtherExpiries returns the Expired of some gaps, without the times that only repeat the table's own.
func (t Table) OtherExpiries(gaps Gaps) (others Times) {
	for name, before := range gaps.Expired {
		if before != t.Expired[name] {
			others.Raise(name, before)
		}
	}
	return others
}

// Outlived returns the table once an id memory that is longer than FormerIDMemory has been backfilled. The logs were whole for
// the former features from logFrom on, or with zero for all of history. The earliest window of those began at formerStart.
func (t Table) Outlived(n Names, leastIDMemory, formerStart, logFrom int64) Table {
	t.Expired = maps.Clone(t.Expired)
	for number, a := range t.byName(n)[len(n.Fields):] {
		name := n.Types[number]
		if t.Expired[name] == 0 && a.At <= formerStart { // release 0.4 keeps only the gap of an expiry
			t.Expired.Raise(name, min(a.At-leastIDMemory, formerStart-t.FormerIDMemory))
		}
		if a.At != NotYet { // or the type is new, and none of its events was ever logged
			t.Expired.Raise(name, logFrom-t.FormerIDMemory)
		}
	}
	t.FormerIDMemory = 0
	return t
}

// ExpiryWaived returns the table in which some features, which have those windows, don't wait for the Expired gaps.
func (t Table) ExpiryWaived(n Names, readers []*Reader, windows []Window) Table {
	t.Waived = t.Waived.With(Waive(n, Gaps{Expired: t.Expired}, readers))
	t.Expired = t.expiredOutside(n, windows)
	return t
}

// expiredOutside returns what remains of Expired once some windows are taken for whole.
func (t Table) expiredOutside(n Names, windows []Window) (left Times) {
	lowered := maps.Clone(t.Expired)
	for _, w := range windows {
		for _, name := range n.expiryNames(w.Reader) {
			if before, known := lowered[name]; known {
				lowered[name] = min(before, w.From-w.IDMemory)
			}
		}
	}
	for name, before := range lowered {
		left.Raise(name, before)
	}
	return left
}
