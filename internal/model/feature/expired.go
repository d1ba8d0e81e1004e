package feature

import (
	"cmp"
	"slices"
)

// ExpiredBefore returns a time before which copies that a feature reads may have expired, in a retired shard or before they reached
// this cluster.
func (s *Set) ExpiredBefore(f *Feature) int64 {
	if f.IsLifetime { // every release that has these records an expiry as such
		return s.RecordedExpiryFor(f.reader())
	}
	return s.ExpiryFor(s.names(), f.reader(), s.IDMemory, s.LongestIDMemory())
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
	d.Missing = d.Outlived(d.names(), d.IDMemory, formerStart, logFrom)
	d.waiveExpiryForClosed(now)
}

// waiveExpiryForClosed spares the features whose gaps were closed an expiry that a later backfill has found again.
func (d draft) waiveExpiryForClosed(now int64) {
	closed := slices.DeleteFunc(slices.Clone(d.Features), func(f *Feature) bool {
		return f.ClosedTo == 0 || !f.covers(now) || d.EndFor(d.names(), f.reader()) <= f.needsFrom(now)
	})
	if len(closed) > 0 {
		d.Missing = d.ExpiryWaived(d.names(), readersOf(closed), windowsOf(closed, now))
	}
}

// AsInFirstVersion returns the definitions without the members that release 0.5 added. Peers compare a digest of that, so it must
// stay as the last release computes it.
func (s *Set) AsInFirstVersion() *Set {
	if s == nil {
		return nil
	}
	known := *s
	known.Expired, known.FormerIDMemory, known.LogFrom, known.Completed, known.Waived = nil, 0, 0, false, nil
	known.RevisionsFirstSince, known.GapsFlagLifetimes = 0, false // nodes that await their founding have these whatever the cluster version
	return &known
}
