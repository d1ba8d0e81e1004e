package feature

import "slices"

// Gaps say what a history is known to lack: before the time of a field, events may lack that field,
// and before the time of an event type, such events may be missing. Times are Unix milliseconds.
type Gaps struct {
	Fields Times `json:"fields,omitempty"`
	Types  Times `json:"types,omitempty"`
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

// Empty reports whether nothing is lacking.
func (g *Gaps) Empty() bool { return len(g.Fields)+len(g.Types) == 0 }

// Add widens the gaps by some more.
func (g *Gaps) Add(more Gaps) {
	for name, at := range more.Fields {
		g.Fields.Raise(name, at)
	}
	for name, at := range more.Types {
		g.Types.Raise(name, at)
	}
}

// GapsOfAll gives every field and event type the same time.
func (s *Set) GapsOfAll(at int64) Gaps {
	gaps := Gaps{Times{}, Times{}}
	for _, field := range s.Fields {
		gaps.Fields[field.Name] = at
	}
	for _, name := range s.Types {
		gaps.Types[name] = at
	}
	return gaps
}

// Gaps returns what a log under these definitions lacks now. expired says that it has let some events go.
func (s *Set) Gaps(now int64, expired bool) (gaps Gaps) {
	var logFrom int64
	if expired {
		logFrom = now
		for _, f := range s.Features { // the log has at least what any feature has
			logFrom = min(logFrom, max(f.WholeFrom, now-f.Window-f.Bucket))
		}
	}
	for i, a := range s.additionsByName() {
		at := min(a.At, now+derivedSlack)
		if i < len(s.Fields) {
			gaps.Fields.Raise(s.Fields[i].Name, at)
		} else {
			gaps.Types.Raise(s.Types[a.FirstType], max(at, logFrom))
		}
	}
	return gaps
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
	next.Additions = slices.CompactFunc(additions, func(a, b Addition) bool { return a.Version == b.Version && a.At == b.At })
	for _, f := range next.Features {
		if from := next.declaredAt(f); from > f.WindowStart(now) {
			f.WholeFrom = max(f.WholeFrom, from)
		}
	}
	return next
}

// WithoutGaps returns the same version of definitions that aren't Backfilling, in which every feature is Whole.
// A gap remains before the events that the log takes now, for a longer window that is added later.
func (s *Set) WithoutGaps(now int64) *Set {
	next := s.clone()
	for i := range next.Additions {
		next.Additions[i].At = min(next.Additions[i].At, now-s.Reach()-s.IDMemory)
	}
	for _, f := range next.Features {
		f.WholeFrom = 0
	}
	return next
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
