package feature

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// A History is a Set as a record of what its cluster's log lacks. It reports gaps, and returns Sets with more or fewer.
type History struct{ *Set }

// History returns that side of the definitions.
func (s *Set) History() History { return History{s} }

// Gaps returns what a log under these definitions lacks now. expired says that it has let some events go.
func (h History) Gaps(now int64, expired bool) (gaps Gaps) {
	gaps.Add(Gaps{FieldsByType: h.FieldsByType, Expired: h.Expired, Respelled: h.EndRespelling(now).Respelled, Waived: h.Waived})
	for i, a := range h.additionsByName() {
		at := min(a.At, now+derivedSlack)
		if i < len(h.Fields) {
			gaps.Fields.Raise(h.Fields[i].Name, at)
			continue
		}
		if len(h.Restoring) > 0 {
			at = now + derivedSlack
		} else if expired {
			at = max(at, h.loggedFrom(uint8(a.FirstType), 0, now))
			for number, field := range h.Fields {
				if from := h.loggedFrom(uint8(a.FirstType), 1<<number, now); from > at {
					gaps.FieldsByType.Raise(h.Types[a.FirstType], field.Name, from)
				}
			}
			gaps.Expired.Raise(h.Types[a.FirstType], now-h.Retention())
		}
		gaps.Types.Raise(h.Types[a.FirstType], at)
	}
	return gaps
}

// SettledGaps is Gaps for a log that has let nothing go, without those of the names that a backfill is still declaring.
func (h History) SettledGaps(now int64) Gaps {
	settled := *h.Set
	settled.Additions = slices.Clone(h.Additions)
	for i := range settled.Additions {
		if a := &settled.Additions[i]; a.At == notYet {
			a.At = 0
		}
	}
	settled.Expired = nil
	gaps := settled.History().Gaps(now, false)
	gaps.Add(h.recordedPruning())       // which can't be told from that of imported events
	for name, end := range gaps.Types { // only what never reached the log
		gaps.Expired.Raise(name, min(h.Expired[name], end))
	}
	return gaps
}

// loggedFrom returns a time from which the log has every event of a type with some fields: at least what the type's features have.
func (h History) loggedFrom(eventType uint8, fields event.FieldMask, now int64) int64 {
	earliest := now
	for _, f := range h.Features {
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
func (h History) WithLogFrom(start, now int64) *Set {
	lacking := h.Gaps(now, true)
	lacking = lacking.CutAt(start)
	lacking.Expired = nil
	for name, from := range lacking.Types {
		lacking.Expired.Raise(name, from-h.LongestIDMemory())
	}
	next := h.WithGaps(lacking, now)
	for i, f := range next.Features {
		f.WholeFrom = h.Features[i].WholeFrom
	}
	return next
}

// WithGaps returns the same version of the definitions, in which no feature is Whole while its window reaches into a gap.
// That includes the features that are added later.
func (h History) WithGaps(gaps Gaps, now int64) *Set {
	next, additions := h.clone(), h.additionsByName()
	pruned := h.recordedPruning()
	pruned.Add(gaps.PrunedAfter(0))
	next.Expired = pruned.Expired
	for i := range additions {
		if a := &additions[i]; i < len(h.Fields) {
			a.At = max(a.At, gaps.Fields[h.Fields[i].Name])
		} else {
			name := h.Types[a.FirstType]
			next.Expired.Raise(name, h.expiredWith(gaps, name, a.At))
			a.At = max(a.At, gaps.Types[name])
		}
	}
	next.Additions, next.Respelled = compact(additions), max(h.Respelled, gaps.Respelled)
	for _, name := range h.Types {
		for _, field := range h.Fields {
			next.FieldsByType.Raise(name, field.Name, gaps.FieldsByType[name][field.Name])
		}
	}
	next.Waived = h.Waived.with(gaps.Waived)
	if !h.Waived.includes(gaps.Waived) {
		before, after := h.unwaived(h.Waived, now), h.unwaived(next.Waived, now)
		for _, f := range next.Features {
			if from := after(f); from > max(before(f), f.needsFrom(now)) {
				f.WholeFrom = max(f.WholeFrom, from)
			}
		}
	}
	sinceClosed := *next
	sinceClosed.Expired = h.otherExpiries(gaps)
	for _, f := range next.Features {
		lacks := next
		if f.ClosedTo != 0 { // a longer feature's backfill may have noted again the expiry that was closed for this one
			lacks = &sinceClosed
		}
		if from := lacks.History().declaredAt(f); from > f.needsFrom(now) {
			f.WholeFrom = max(f.WholeFrom, from)
		}
	}
	return next
}

// ReachesInto reports whether the window of some feature that has been backfilled reaches into one of the gaps.
func (h History) ReachesInto(gaps Gaps, now int64) bool {
	gapsEnd := h.withOnly(gaps, now).gapsEnd(now)
	return slices.ContainsFunc(h.Features, func(f *Feature) bool { return !f.AwaitsBackfill() && gapsEnd(f) > f.needsFrom(now) })
}

// withOnly returns the history as it would be with no other gaps.
func (h History) withOnly(gaps Gaps, now int64) History {
	bare := *h.Set
	bare.Additions, bare.FieldsByType, bare.Expired, bare.Waived = nil, nil, nil, nil
	return bare.History().WithGaps(gaps, now).History()
}

// gapsEnd returns a function that gives the end of the gaps that hold back a feature, waived ones included.
func (h History) gapsEnd(now int64) func(*Feature) int64 {
	unwaived := h.unwaived(h.Waived, now)
	return func(f *Feature) int64 { return max(h.declaredAt(f), unwaived(f)) }
}

// WaitsLongerThan reports whether some feature becomes Whole later than in other definitions of the same version.
func (h History) WaitsLongerThan(other *Set) bool {
	return slices.ContainsFunc(h.Features, func(f *Feature) bool { return f.WholeFrom > other.Features[f.Index].WholeFrom })
}

// compact undoes additionsByName, as far as the times allow.
func compact(additions []Addition) []Addition {
	return slices.CompactFunc(additions, func(a, b Addition) bool { return a.Version == b.Version && a.At == b.At })
}

// additionsByName returns Additions that mean the same as the Set's, with one for each field, and then one for each event type.
func (h History) additionsByName() []Addition {
	each := make([]Addition, len(h.Fields)+len(h.Types))
	fields, types := each[:len(h.Fields)], each[len(h.Fields):]
	for _, a := range append([]Addition{{}}, h.Additions...) {
		for i := a.FirstField; i < len(fields); i++ {
			fields[i] = Addition{a.Version, i, 0, a.Derives, a.At}
		}
		for i := a.FirstType; i < len(types); i++ {
			types[i] = Addition{a.Version, len(fields), i, a.Derives, a.At}
		}
	}
	return each
}

// WithoutEventsBefore returns the same version of the definitions, with a gap in every type of event up to a time.
func (h History) WithoutEventsBefore(end, now int64) *Set {
	var gaps Gaps
	for _, name := range h.Types {
		gaps.Types.Raise(name, end)
	}
	return h.WithGaps(gaps, now)
}

// declaredAt returns the time from which events have all the fields and types that a feature reads, and their earliest copies.
func (h History) declaredAt(f *Feature) (at int64) {
	at = h.hidesUntil(f)
	if f.Resets != nil {
		at = max(at, h.declaredAt(f.Resets))
	}
	fields, types := uint64(f.Needs), f.types
	for _, a := range slices.Backward(h.Additions) {
		if fields>>a.FirstField != 0 || types>>a.FirstType != 0 {
			at = max(at, a.At)
		}
		fields, types = fields&(1<<a.FirstField-1), types&(1<<a.FirstType-1)
	}
	for _, name := range f.Events {
		for field, from := range h.FieldsByType[name] {
			if number, _ := h.FieldNumber(field); f.Needs.Has(number) {
				at = max(at, from)
			}
		}
	}
	return at
}
