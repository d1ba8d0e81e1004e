package feature

import (
	"maps"
	"slices"
)

// Gaps say what a history is known to lack: before the time of a field, events may lack that field,
// and before the time of an event type, such events may be missing. Times are Unix milliseconds.
type Gaps struct {
	Fields Times `json:"fields,omitempty"`
	Types  Times `json:"types,omitempty"`
	// FieldsByType are the gaps of fields that remain for some event types, after they were closed for others.
	FieldsByType TimesByType `json:"fields_by_type,omitempty"`
	// Respelled is as in a Set. It is a gap only for some keys.
	Respelled int64 `json:"respelled,omitempty"`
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

// Empty reports whether nothing is lacking.
func (g *Gaps) Empty() bool {
	return len(g.Fields)+len(g.Types)+len(g.FieldsByType) == 0 && g.Respelled == 0
}

// End returns the time from which nothing is lacking.
func (g *Gaps) End() (end int64) {
	for _, times := range append(slices.Collect(maps.Values(g.FieldsByType)), g.Fields, g.Types) {
		for _, at := range times {
			end = max(end, at)
		}
	}
	return max(end, g.Respelled)
}

// Add widens the gaps by some more.
func (g *Gaps) Add(more Gaps) {
	g.Respelled = max(g.Respelled, more.Respelled)
	for name, at := range more.Fields {
		g.Fields.Raise(name, at)
	}
	for name, at := range more.Types {
		g.Types.Raise(name, at)
	}
	for eventType, times := range more.FieldsByType {
		for field, at := range times {
			g.FieldsByType.Raise(eventType, field, at)
		}
	}
}

// Gaps returns what a log under these definitions lacks now. expired says that it has let some events go.
func (s *Set) Gaps(now int64, expired bool) (gaps Gaps) {
	gaps.Add(Gaps{FieldsByType: s.FieldsByType, Respelled: s.EndRespelling(now).Respelled})
	for i, a := range s.additionsByName() {
		at := min(a.At, now+derivedSlack)
		if i < len(s.Fields) {
			gaps.Fields.Raise(s.Fields[i].Name, at)
			continue
		}
		if len(s.Restoring) > 0 {
			at = now + derivedSlack
		} else if expired {
			at = max(at, s.loggedFrom(uint8(a.FirstType), now))
		}
		gaps.Types.Raise(s.Types[a.FirstType], at)
	}
	return gaps
}

// SettledGaps is Gaps for a log that has let nothing go, without those of the names that a backfill is still declaring.
func (s *Set) SettledGaps(now int64) Gaps {
	settled := *s
	settled.Additions = slices.Clone(s.Additions)
	for i := range settled.Additions {
		if a := &settled.Additions[i]; a.At == notYet {
			a.At = 0
		}
	}
	return settled.Gaps(now, false)
}

// loggedFrom returns a time from which the log has every event of a type: at least what the type's features have.
func (s *Set) loggedFrom(eventType uint8, now int64) int64 {
	from := now
	for _, f := range s.Features {
		if f.Takes(eventType) || f.IsResetBy(eventType) {
			from = min(from, max(f.WholeFrom, now-f.Window-f.Bucket))
		}
	}
	return from
}

// WithGaps returns the same version of the definitions, in which no feature is Whole while its window reaches into a gap.
// That includes the features that are added later.
func (s *Set) WithGaps(gaps Gaps, now int64) *Set {
	next, additions := s.clone(), s.additionsByName()
	for i := range additions {
		if a := &additions[i]; i < len(s.Fields) {
			a.At = max(a.At, gaps.Fields[s.Fields[i].Name])
		} else {
			a.At = max(a.At, gaps.Types[s.Types[a.FirstType]])
		}
	}
	next.Additions, next.Respelled = compact(additions), max(s.Respelled, gaps.Respelled)
	for _, name := range s.Types {
		for _, field := range s.Fields {
			next.FieldsByType.Raise(name, field.Name, gaps.FieldsByType[name][field.Name])
		}
	}
	for _, f := range next.Features {
		if from := next.declaredAt(f); from > f.WindowStart(now) {
			f.WholeFrom = max(f.WholeFrom, from)
		}
	}
	return next
}

// ReachesInto reports whether the window of some feature that has been backfilled reaches into one of the gaps.
func (s *Set) ReachesInto(gaps Gaps, now int64) bool {
	bare := *s
	bare.Additions, bare.FieldsByType = nil, nil
	only := bare.WithGaps(gaps, now)
	return slices.ContainsFunc(only.Features, func(f *Feature) bool {
		return !f.AwaitsBackfill() && only.declaredAt(f) > f.WindowStart(now)
	})
}

// WaitsLongerThan reports whether some feature becomes Whole later than in other definitions of the same version.
func (s *Set) WaitsLongerThan(other *Set) bool {
	return slices.ContainsFunc(s.Features, func(f *Feature) bool { return f.WholeFrom > other.Features[f.Index].WholeFrom })
}

// Fencing returns the definitions that follow s and count the same. They are Backfilling, so shards come to refuse calls under s.
func (s *Set) Fencing() *Set {
	next := s.successor()
	next.Backfilling, next.Progress = true, 0
	return next
}

// compact undoes additionsByName, as far as the times allow.
func compact(additions []Addition) []Addition {
	return slices.CompactFunc(additions, func(a, b Addition) bool { return a.Version == b.Version && a.At == b.At })
}

// additionsByName returns Additions that mean the same as the Set's, with one for each field, and then one for each event type.
func (s *Set) additionsByName() []Addition {
	each := make([]Addition, len(s.Fields)+len(s.Types))
	fields, types := each[:len(s.Fields)], each[len(s.Fields):]
	for _, a := range append([]Addition{{}}, s.Additions...) {
		for i := a.FirstField; i < len(fields); i++ {
			fields[i] = Addition{a.Version, i, 0, a.Derives, a.At}
		}
		for i := a.FirstType; i < len(types); i++ {
			types[i] = Addition{a.Version, len(fields), i, a.Derives, a.At}
		}
	}
	return each
}
