package feature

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

// AddExpired widens the gaps by an event that is left out, because it is too old for some definitions.
func (g *Gaps) AddExpired(defs *Set, eventType string, time int64) {
	g.Expired.Raise(eventType, time+1)
	g.Types.Raise(eventType, time+1+defs.IDMemory) // no feature's is shorter
}

// expiryNames returns the names in Expired that concern a feature.
func (h History) expiryNames(f *Feature) []string { return slices.Concat(f.Events, h.prunedNames(f)) }

// hidesUntil returns the time before which a copy that a feature counts may belong to an event that has expired.
func (h History) hidesUntil(f *Feature) (until int64) {
	for _, name := range h.expiryNames(f) {
		if before := h.Expired[name]; before != 0 {
			until = max(until, before+f.IDMemory)
		}
	}
	return until
}

// ExpiredBefore returns a time before which copies that a feature reads may have expired, in a retired shard or before they reached
// this cluster. Earlier releases noted only the gap that this leaves.
func (h History) ExpiredBefore(f *Feature) (before int64) {
	start := int64(notYet) // of the history, which may have been kept for shorter windows than these
	for number, a := range h.additionsByName()[len(h.Fields):] {
		start = min(start, a.At)
		if f.Takes(uint8(number)) || f.IsResetBy(uint8(number)) {
			before = max(before, cmp.Or(h.Expired[h.Types[number]], a.At-h.IDMemory), h.Waived.expiredFor(f, h.Types[number]))
		}
	}
	return max(before, start-h.LongestIDMemory())
}

// expiredWith returns Expired for a type whose gap ends at some time, once it has more gaps. Only the later can say that none has.
func (h History) expiredWith(more Gaps, eventType string, end int64) int64 {
	switch own, other := h.Expired[eventType], more.Expired[eventType]; {
	case max(own, other) != noneExpired || more.Types[eventType] == end:
		return max(own, other)
	case more.Types[eventType] > end:
		return other
	default:
		return own
	}
}

// otherExpiries returns the Expired of some gaps, without the times that only repeat this history's own.
func (h History) otherExpiries(gaps Gaps) (others Times) {
	for name, before := range gaps.Expired {
		if before != h.Expired[name] {
			others.Raise(name, before)
		}
	}
	return others
}

// noteLongerIDMemory follows a change of the features.
func (d draft) noteLongerIDMemory(former *Set) {
	if memory := former.LongestIDMemory(); d.LongestIDMemory() > memory {
		d.FormerIDMemory = min(cmp.Or(d.FormerIDMemory, memory), memory)
	}
}

// noteExpiry follows a backfill from logs that were whole for the former features from logFrom on. Zero is for all of history.
func (d draft) noteExpiry(logFrom, now int64) {
	if d.FormerIDMemory == 0 {
		return
	}
	formerStart := now
	for _, f := range d.everyFeature() {
		if !f.AwaitsBackfill() {
			formerStart = min(formerStart, now-f.Window-f.Bucket)
		}
	}
	for number, a := range d.History().additionsByName()[len(d.Fields):] {
		if name := d.Types[number]; d.Expired[name] == 0 && a.At <= formerStart { // release 0.4 keeps only the gap of an expiry
			d.Expired.Raise(name, min(a.At-d.IDMemory, formerStart-d.FormerIDMemory))
		}
		if a.At != notYet { // or the type is new, and none of its events was ever logged
			d.Expired.Raise(d.Types[number], logFrom-d.FormerIDMemory)
		}
	}
	d.FormerIDMemory = 0
	d.waiveExpiryForClosed(now)
}

// waiveExpiryForClosed spares the features whose gaps were closed an expiry that a later backfill has found again.
func (d draft) waiveExpiryForClosed(now int64) {
	closed := slices.DeleteFunc(slices.Clone(d.Features), func(f *Feature) bool {
		return f.ClosedTo == 0 || !f.covers(now) || d.History().declaredAt(f) <= f.needsFrom(now)
	})
	if len(closed) > 0 {
		d.Waived = d.Waived.with(d.History().waive(Gaps{Expired: d.Expired}, closed, now))
		d.Expired = d.History().expiredOutside(&Set{Features: closed}, now)
	}
}

// expiredOutside returns what remains of Expired once some features are taken for whole.
func (h History) expiredOutside(closed *Set, now int64) (left Times) {
	lowered := maps.Clone(h.Expired)
	for f := range closed.Parts() {
		for _, name := range h.expiryNames(f) {
			if before, known := lowered[name]; known {
				lowered[name] = min(before, f.needsFrom(now)-f.IDMemory)
			}
		}
	}
	for name, before := range lowered {
		left.Raise(name, before)
	}
	return left
}

// AsInFirstVersion returns the definitions without the members that release 0.5 added. Peers compare a digest of that, so it must
// stay as release 0.5 computes it.
func (s *Set) AsInFirstVersion() *Set {
	if s == nil {
		return nil
	}
	known := *s
	known.Expired, known.FormerIDMemory, known.LogFrom, known.Completed, known.Waived = nil, 0, 0, false, nil
	return &known
}
