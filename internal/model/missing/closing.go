package missing

import (
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
)

// A Window is what a feature reads at some moment. One with Resets has a second Window for those.
type Window struct {
	*Reader
	From int64
}

// Closed returns the table once some windows are taken for whole. A gap moves back only as far as one of them reads its event type,
// or its field on an event type.
func (t Table) Closed(n Names, windows []Window) Table {
	next, additions := t, t.byName(n)
	next.FieldsByType, next.Expired = nil, t.expiredOutside(n, windows)
	fields, types := additions[:len(n.Fields)], additions[len(n.Fields):]
	missing := slices.Clone(types) // an event that is missing lacks every field
	for number := range types {
		types[number].At = min(types[number].At, readFrom(windows, number, 0))
	}
	for i, field := range n.Fields {
		left := make([]int64, len(n.Types))
		for number, name := range n.Types {
			left[number] = min(max(fields[i].At, missing[number].At, t.FieldsByType[name][field]), readFrom(windows, number, 1<<i))
		}
		fields[i].At = slices.Min(append(left, fields[i].At))
		for number, name := range n.Types {
			if left[number] > max(fields[i].At, types[number].At) {
				next.FieldsByType.Raise(name, field, left[number])
			}
		}
	}
	next.Additions, next.Completed = compact(additions), false
	return next
}

// NeverLogged returns the gaps of the event types whose whole earlier history is missing: the cluster was founded without it,
// at some time, or declared the type later.
func (g *Gaps) NeverLogged(foundedAt int64, among func(eventType string) bool) (never Gaps) {
	for name, end := range g.Types {
		if among(name) && (end == foundedAt || g.Expired[name] == noneExpired) {
			never.Types.Raise(name, end)
			never.Expired.Raise(name, g.Expired[name])
		}
	}
	return never
}

// readFrom returns the earliest start of a window that reads some fields of an event type, or the end of time.
func readFrom(windows []Window, eventType int, fields event.FieldMask) int64 {
	from := int64(math.MaxInt64)
	for _, w := range windows {
		if w.takes(eventType) && w.Fields&fields == fields {
			from = min(from, w.From)
		}
	}
	return from
}

// Capped returns a standby's table with no gap that ends later than in its source. The names that the source lacks keep theirs.
func (t Table) Capped(n Names, ceiling Gaps, source Names) Table {
	next, additions := t, t.byName(n)
	before := slices.Clone(additions)
	next.FieldsByType, next.Expired, next.Completed = nil, nil, false
	if len(source.Types) > 0 && t.Waived.Includes(ceiling.Waived) {
		next.Waived = ceiling.Waived
	}
	for i, field := range n.Fields {
		if slices.Contains(source.Fields, field) {
			additions[i].At = min(additions[i].At, ceiling.Fields[field])
		}
	}
	for i, name := range n.Types {
		a, former := &additions[len(n.Fields)+i], before[len(n.Fields)+i].At
		missing, expired := ceiling.Types[name], ceiling.Expired[name]
		if !slices.Contains(source.Types, name) {
			missing, expired = NotYet, NotYet
		}
		a.At = min(a.At, missing)
		next.Expired.Raise(name, min(t.Expired[name], expired))
		for number, field := range n.Fields { // what a wider gap covered may remain for some fields
			own := max(t.FieldsByType[name][field], former, before[number].At)
			left := min(own, max(ceiling.FieldsByType[name][field], missing, ceiling.Fields[field]))
			if left <= max(a.At, additions[number].At) {
				left = min(left, t.FieldsByType[name][field])
			}
			next.FieldsByType.Raise(name, field, left)
		}
	}
	for name, end := range t.recordedPruning().Expired {
		if eventType, _ := prunedType(name); slices.Contains(source.Types, eventType) {
			end = min(end, ceiling.Expired[name])
		}
		next.Expired.Raise(name, end)
	}
	next.Additions = compact(additions)
	return next
}
