package missing

import (
	"maps"
	"slices"
)

// Gaps say what a log is known to lack: before the time of a field, events may lack that field,
// and before the time of an event type, such events may be missing. Times are Unix milliseconds.
type Gaps struct {
	Fields Times `json:"fields,omitempty"`
	Types  Times `json:"types,omitempty"`
	// FieldsByType are the gaps of fields that remain for some event types, after they were closed for others.
	FieldsByType TimesByType `json:"fields_by_type,omitempty"`
	// Expired has, for event types, a time before which copies may have expired. They matter for an id memory longer.
	// It also has what a lean log has been pruned of (pruned.go).
	Expired Times `json:"expired,omitempty"`
	// Respelled is the time before which events may have the first release's spellings of emails and networks. It is a gap only for such keys.
	Respelled int64 `json:"respelled,omitempty"`
	// Waived has more gaps, which were closed for only some features.
	Waived *Waiver `json:"waived,omitempty"`
	// OfLifetimes has gaps of lifetime features, by each Reader's Rule. Such a feature outlasts the log, so an old gap in a log
	// concerns it only if it is named here. A Table doesn't keep these.
	OfLifetimes Times `json:"of_lifetimes,omitempty"`
}

// Times has a time for each of some names.
type Times map[string]int64

// Raise makes a name's time no earlier than at.
func (t *Times) Raise(name string, at int64) {
	if at <= (*t)[name] {
		return
	}
	if *t == nil {
		*t = Times{}
	}
	(*t)[name] = at
}

// TimesByType has the Times of fields for each of some event types.
type TimesByType map[string]Times

// Raise makes the time of a type's field no earlier than at.
func (t *TimesByType) Raise(eventType, field string, at int64) {
	times := (*t)[eventType]
	if times.Raise(field, at); times == nil {
		return
	}
	if *t == nil {
		*t = TimesByType{}
	}
	(*t)[eventType] = times
}

func (t *TimesByType) add(more TimesByType) {
	for eventType, times := range more {
		for field, at := range times {
			t.Raise(eventType, field, at)
		}
	}
}

// Empty reports whether nothing is lacking.
func (g *Gaps) Empty() bool {
	return len(g.Fields)+len(g.Types)+len(g.FieldsByType)+len(g.Expired)+len(g.OfLifetimes) == 0 && g.Respelled == 0 && g.Waived == nil
}

// End returns the time from which nothing is lacking.
func (g *Gaps) End() (end int64) {
	for _, times := range append(slices.Collect(maps.Values(g.FieldsByType)), g.Fields, g.Types) {
		for _, at := range times {
			end = max(end, at)
		}
	}
	if g.Waived != nil {
		end = max(end, g.Waived.Gaps.End())
	}
	return max(end, g.Respelled)
}

// Add widens the gaps by some more.
func (g *Gaps) Add(more Gaps) {
	g.Respelled, g.Waived = max(g.Respelled, more.Respelled), g.Waived.With(more.Waived)
	for name, at := range more.Fields {
		g.Fields.Raise(name, at)
	}
	for name, at := range more.Types {
		g.Types.Raise(name, at)
	}
	for name, at := range more.Expired {
		g.Expired.Raise(name, at)
	}
	for rule, at := range more.OfLifetimes {
		g.OfLifetimes.Raise(rule, at)
	}
	g.FieldsByType.add(more.FieldsByType)
}

// CutAt returns the same gaps, but that all end by some time.
func (g *Gaps) CutAt(end int64) Gaps {
	cut := func(times Times) (earlier Times) {
		for name, at := range times {
			earlier.Raise(name, min(at, end))
		}
		return earlier
	}
	earlier := Gaps{Fields: cut(g.Fields), Types: cut(g.Types), Expired: cut(g.Expired), OfLifetimes: cut(g.OfLifetimes), Respelled: min(g.Respelled, end)}
	for name, fields := range g.FieldsByType {
		earlier.Add(Gaps{FieldsByType: TimesByType{name: cut(fields)}})
	}
	if g.Waived != nil && end > 0 {
		earlier.Waived = &Waiver{g.Waived.Gaps.CutAt(end), g.Waived.For}
	}
	return earlier
}
