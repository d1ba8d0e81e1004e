package feature

import (
	"fmt"
	"hash/crc32"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/missing"
)

// This file joins the features to the table of what the log lacks. Package missing says when the gaps that concern a feature end.
// If the feature's window reaches back further, that time becomes its WholeFrom.

// names returns the schema as package missing takes it.
func (s *Schema) names() missing.Names {
	n := missing.Names{Types: s.Types}
	for _, field := range s.Fields {
		n.Fields = append(n.Fields, field.Name)
	}
	return n
}

// reader returns the feature as package missing takes it.
func (f *Feature) reader() *missing.Reader {
	r := &missing.Reader{Rule: f.RuleName(), Events: f.Events, Types: f.types, Fields: f.Needs, IDMemory: f.IDMemory}
	if f.Resets != nil {
		r.Resets = f.Resets.reader()
	}
	return r
}

// RuleName is the feature's name with a checksum of its rule, by which another cluster can recognise it.
func (f *Feature) RuleName() string {
	return fmt.Sprintf("%s/%08x", f.Name, f.ruleChecksum())
}

func (f *Feature) ruleChecksum() uint32 {
	return crc32.Checksum([]byte(f.countingRule()), crc32.MakeTable(crc32.Castagnoli))
}

func readersOf(features []*Feature) (readers []*missing.Reader) {
	for _, f := range features {
		readers = append(readers, f.reader())
	}
	return readers
}

func windowsOf(features []*Feature, now int64) (windows []missing.Window) {
	for f := range (&Rules{Features: features}).Parts() {
		windows = append(windows, missing.Window{Reader: f.reader(), From: f.needsFrom(now)})
	}
	return windows
}

// Gaps returns what a log under these definitions lacks now. expired says that it has let some events go.
func (s *Set) Gaps(now int64, expired bool) missing.Gaps {
	var expiry *missing.Expiry
	if expired {
		loggedFrom := func(eventType uint8, fields event.FieldMask) int64 { return s.loggedFrom(eventType, fields, now) }
		expiry = &missing.Expiry{Before: now - s.Retention(), LoggedFrom: loggedFrom}
	}
	gaps := s.Named(s.names(), now, expiry)
	gaps.Respelled = s.respelledBy(now)
	return gaps
}

// SettledGaps is Gaps for a log that has let nothing go, without those of the names that a backfill is still declaring.
func (s *Set) SettledGaps(now int64) missing.Gaps {
	gaps := s.Lasting(s.names(), now)
	gaps.Respelled = s.respelledBy(now)
	return gaps
}

// loggedFrom returns a time from which the log has every event of a type with some fields: at least what the type's features have.
func (r *Rules) loggedFrom(eventType uint8, fields event.FieldMask, now int64) int64 {
	earliest := now
	for _, f := range r.Features {
		if !f.Takes(eventType) && !f.IsResetBy(eventType) {
			continue
		}
		from, reads := max(f.WholeFrom, f.ClosedTo, now-f.Window-f.Bucket), f.Needs
		if !f.Takes(eventType) {
			reads = f.Resets.Needs
		}
		if from = max(from, f.CoversFrom); reads&fields == fields { // whoever closed its gap vouched for no more than it reads
			from = min(from, max(f.WholeFrom, f.needsFrom(now)))
		}
		earliest = min(earliest, from)
	}
	return earliest
}

// WithLogFrom returns the same version of the definitions, which remember that the logs may lack any event before a time.
// That holds back no present feature: each has had its gap, if it reaches so far.
func (s *Set) WithLogFrom(start, now int64) *Set {
	lacking := s.Gaps(now, true)
	lacking = lacking.CutAt(start)
	lacking.Expired = nil
	for name, from := range lacking.Types {
		lacking.Expired.Raise(name, from-s.LongestIDMemory())
	}
	next := s.WithGaps(lacking, now)
	for i, f := range next.Features {
		f.WholeFrom = s.Features[i].WholeFrom
	}
	return next
}

// WithGaps returns the same version of the definitions, in which no feature is Whole while its window reaches into a gap.
// That includes the features that are added later.
func (s *Set) WithGaps(gaps missing.Gaps, now int64) *Set {
	next, names := s.clone(), s.names()
	next.Missing, next.Respelled = next.Widened(names, gaps), max(s.Respelled, gaps.Respelled)
	if !s.Waived.Includes(gaps.Waived) {
		before, after := s.Waived.Ends(names), next.Waived.Ends(names)
		for _, f := range next.Features {
			if from := after(f.reader()); from > max(before(f.reader()), f.needsFrom(now)) {
				f.WholeFrom = max(f.WholeFrom, from)
			}
		}
	}
	sinceClosed := next.Missing
	sinceClosed.Expired = s.OtherExpiries(gaps)
	for _, f := range next.Features {
		lacks := next.Missing
		if f.ClosedTo != 0 { // a longer feature's backfill may have noted again the expiry that was closed for this one
			lacks = sinceClosed
		}
		if from := lacks.EndFor(names, f.reader()); from > f.needsFrom(now) {
			f.WholeFrom = max(f.WholeFrom, from)
		}
		f.WholeFrom = max(f.WholeFrom, f.lacksIn(gaps))
	}
	return next
}

// ReachesInto reports whether the window of some feature that has been backfilled reaches into one of the gaps.
func (r *Rules) ReachesInto(gaps missing.Gaps, now int64) bool {
	end := missing.Table{}.Widened(r.names(), gaps).Ends(r.names())
	return slices.ContainsFunc(r.Features, func(f *Feature) bool {
		return !f.AwaitsBackfill() && (end(f.reader()) > f.needsFrom(now) || f.lacksIn(gaps) != 0)
	})
}

// gapsEnd returns a function that gives the end of the gaps that hold back a feature, waived ones included.
func (s *Set) gapsEnd() func(*Feature) int64 {
	end := s.Ends(s.names())
	return func(f *Feature) int64 { return end(f.reader()) }
}

// WaitsLongerThan reports whether some feature becomes Whole later than in other definitions of the same version.
func (r *Rules) WaitsLongerThan(other *Set) bool {
	return slices.ContainsFunc(r.Features, func(f *Feature) bool { return f.WholeFrom > other.Features[f.Index].WholeFrom })
}

// WithoutEventsBefore returns the same version of the definitions, with a gap in every type of event up to a time.
func (s *Set) WithoutEventsBefore(end, now int64) *Set {
	var gaps missing.Gaps
	for _, name := range s.Types {
		gaps.Types.Raise(name, end)
	}
	return s.WithGaps(gaps, now)
}

// WithRestores returns the same version of the definitions with other Restores.
func (s *Set) WithRestores(r missing.Restores) *Set {
	changed := *s
	changed.Restores = r
	return changed.clone()
}

// LacksBackupRows reports whether some window reaches into a backup that isn't known to have been restored whole.
func (s *Set) LacksBackupRows(now int64) bool {
	return len(s.Restoring) > 0 ||
		s.Unrestored != 0 && slices.ContainsFunc(s.Features, func(f *Feature) bool { return f.needsFrom(now) < s.Unrestored })
}
