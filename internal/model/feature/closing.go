package feature

import (
	"slices"

	"example.com/velocity/internal/model/missing"
)

// WithLossAccepted is WithoutGaps for events that are gone. A feature that is added later waits as if no gap had been closed.
func (s *Set) WithLossAccepted(now int64) *Set {
	lost := s.WithRestores(missing.Restores{}).WithLogFrom(s.knownLogFrom(), now).Gaps(now, false)
	lost.Respelled, lost.Waived = 0, nil
	if s.Waived != nil {
		lost.Add(s.Waived.Gaps)
	}
	next := s.WithoutGaps(now)
	next.Waived = missing.Waive(s.names(), lost, readersOf(s.Features))
	return next
}

// knownLogFrom is LogFrom, also if release 0.4 ran the backfill. That noted it only in the features that had to wait.
func (s *Set) knownLogFrom() (logFrom int64) {
	if s.LogFrom != 0 {
		return s.LogFrom
	}
	for _, f := range s.Features {
		if !f.AwaitsBackfill() && f.WholeFrom > s.EndFor(s.names(), f.reader()) {
			logFrom = max(logFrom, f.WholeFrom)
		}
	}
	return logFrom
}

// WithUnknownClosingsAsLosses returns the same version of the definitions, in which later features wait for each closed gap that
// neither an import nor a waiver accounts for. Release 0.4 didn't note whether a gap's events had been loaded, or given up.
// It returns the Set itself if there is no such gap.
func (s *Set) WithUnknownClosingsAsLosses() *Set {
	var lost missing.Gaps
	for _, f := range s.Features {
		if s.Completed || s.Waived != nil && s.Waived.For[f.RuleName()] != 0 {
			continue
		}
		for number, name := range s.Types {
			if f.Takes(uint8(number)) || f.IsResetBy(uint8(number)) {
				lost.Types.Raise(name, f.ClosedTo)
			}
		}
	}
	if lost.Empty() {
		return s
	}
	next := s.clone()
	present := slices.DeleteFunc(slices.Clone(s.Features), (*Feature).AwaitsBackfill)
	next.Waived = s.Waived.With(missing.Waive(s.names(), lost, readersOf(present)))
	return next
}

// WithHistoryImported is WithoutGaps for events that have been loaded. Those include the ones whose loss was accepted.
func (s *Set) WithHistoryImported(now int64) *Set {
	if s.Waived != nil {
		s = s.WithGaps(s.Waived.Gaps, now)
	}
	next := s.WithoutGaps(now)
	next.Waived, next.Completed = nil, true
	return next
}

// WithoutGaps returns the same version of definitions that aren't Backfilling, in which every feature is Whole.
// A gap moves back only as far as some feature now reads its event type, or its field on an event type.
// The rest remains, for features that are added later.
func (s *Set) WithoutGaps(now int64) *Set {
	return s.WithRestores(missing.Restores{}).WithoutGapsOf(func(*Feature) bool { return true }, now)
}

// WithoutGapsOf is WithoutGaps for only some features. It ends no restore.
func (s *Set) WithoutGapsOf(closes func(*Feature) bool, now int64) *Set {
	next := s.clone()
	closed := slices.DeleteFunc(slices.Clone(next.Features), func(f *Feature) bool { return !closes(f) })
	next.Missing = next.Closed(s.names(), windowsOf(closed, now))
	for _, f := range closed {
		f.ClosedTo, f.WholeFrom = max(f.ClosedTo, f.WholeFrom), 0
	}
	return next
}
