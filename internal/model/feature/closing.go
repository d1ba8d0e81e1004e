package feature

import (
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
)

// WithLossAccepted is WithoutGaps for events that are gone. A feature that is added later waits as if no gap had been closed.
func (h History) WithLossAccepted(now int64) *Set {
	lost := h.WithRestores(Restores{}).History().WithLogFrom(h.knownLogFrom(), now).History().Gaps(now, false)
	lost.Respelled, lost.Waived = 0, nil
	if h.Waived != nil {
		lost.Add(h.Waived.Gaps)
	}
	next := h.WithoutGaps(now)
	next.Waived = h.waive(lost, h.Features, now)
	return next
}

// knownLogFrom is LogFrom, also if release 0.4 ran the backfill. That noted it only in the features that had to wait.
func (h History) knownLogFrom() (logFrom int64) {
	if h.LogFrom != 0 {
		return h.LogFrom
	}
	for _, f := range h.Features {
		if !f.AwaitsBackfill() && f.WholeFrom > h.declaredAt(f) {
			logFrom = max(logFrom, f.WholeFrom)
		}
	}
	return logFrom
}

// WithUnknownClosingsAsLosses returns the same version of the definitions, in which later features wait for each closed gap that
// neither an import nor a waiver accounts for. Release 0.4 didn't note whether a gap's events had been loaded, or given up.
// It returns the Set itself if there is no such gap.
func (h History) WithUnknownClosingsAsLosses() *Set {
	var lost Gaps
	for _, f := range h.Features {
		if h.Completed || h.Waived != nil && h.Waived.For[f.waiverName()] != 0 {
			continue
		}
		for number, name := range h.Types {
			if f.Takes(uint8(number)) || f.IsResetBy(uint8(number)) {
				lost.Types.Raise(name, f.ClosedTo)
			}
		}
	}
	if lost.Empty() {
		return h.Set
	}
	next := h.clone()
	present := slices.DeleteFunc(slices.Clone(h.Features), (*Feature).AwaitsBackfill)
	next.Waived = h.Waived.with(h.waive(lost, present, lost.End()))
	return next
}

// WithHistoryImported is WithoutGaps for events that have been loaded. Those include the ones whose loss was accepted.
func (h History) WithHistoryImported(now int64) *Set {
	if h.Waived != nil {
		h = h.WithGaps(h.Waived.Gaps, now).History()
	}
	next := h.WithoutGaps(now)
	next.Waived, next.Completed = nil, true
	return next
}

// WithoutGaps returns the same version of definitions that aren't Backfilling, in which every feature is Whole.
// A gap moves back only as far as some feature now reads its event type, or its field on an event type.
// The rest remains, for features that are added later.
func (h History) WithoutGaps(now int64) *Set {
	return h.WithRestores(Restores{}).History().WithoutGapsOf(func(*Feature) bool { return true }, now)
}

// WithoutGapsOf is WithoutGaps for only some features. It ends no restore.
func (h History) WithoutGapsOf(closes func(*Feature) bool, now int64) *Set {
	next, additions := h.clone(), h.additionsByName()
	closed := &Set{Features: slices.DeleteFunc(slices.Clone(next.Features), func(f *Feature) bool { return !closes(f) })}
	next.FieldsByType, next.Expired = nil, h.expiredOutside(closed, now)
	fields, types := additions[:len(h.Fields)], additions[len(h.Fields):]
	missing := slices.Clone(types) // an event that is missing lacks every field
	for t := range types {
		types[t].At = min(types[t].At, closed.History().readFrom(t, 0, now))
	}
	for i, field := range h.Fields {
		left := make([]int64, len(h.Types))
		for t, name := range h.Types {
			left[t] = min(max(fields[i].At, missing[t].At, h.FieldsByType[name][field.Name]), closed.History().readFrom(t, 1<<i, now))
		}
		fields[i].At = slices.Min(append(left, fields[i].At))
		for t, name := range h.Types {
			if left[t] > max(fields[i].At, types[t].At) {
				next.FieldsByType.Raise(name, field.Name, left[t])
			}
		}
	}
	next.Additions, next.Completed = compact(additions), false
	for _, f := range closed.Features {
		f.ClosedTo, f.WholeFrom = max(f.ClosedTo, f.WholeFrom), 0
	}
	return next
}

// readFrom returns the earliest start of a window that reads some fields of an event type, or the end of time.
func (h History) readFrom(eventType int, fields event.FieldMask, now int64) int64 {
	from := int64(math.MaxInt64)
	for f := range h.Parts() {
		if f.Takes(uint8(eventType)) && f.Needs&fields == fields {
			from = min(from, f.needsFrom(now))
		}
	}
	return from
}
