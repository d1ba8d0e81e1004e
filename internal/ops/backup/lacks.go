package backup

import (
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
)

// A lack is old events that a backup's source has had, and that the backup doesn't have.
type lack struct {
	// Round is the last that could have had any. A cluster that has restored it doesn't lack them.
	Round int64 `json:"round"`
	missing.Gaps
}

func (l lack) with(round int64, gaps missing.Gaps) lack {
	wider := lack{Round: max(l.Round, round)}
	wider.Add(l.Gaps)
	wider.Add(missing.Gaps{Types: gaps.Types, FieldsByType: gaps.FieldsByType, Expired: gaps.Expired})
	return wider
}

// within returns what remains of a lack once the backup has all of a log with some gaps.
func (l lack) within(log missing.Gaps) (left lack) {
	for name, end := range l.Types {
		left.Types.Raise(name, min(end, log.Types[name]))
	}
	for name, end := range l.Expired {
		left.Expired.Raise(name, min(end, log.Expired[name]))
	}
	for name, fields := range log.FieldsByType {
		for field, end := range fields {
			left.FieldsByType.Raise(name, field, min(end, max(l.FieldsByType[name][field], l.Types[name])))
		}
	}
	for name, fields := range l.FieldsByType {
		for field, end := range fields {
			left.FieldsByType.Raise(name, field, min(end, max(log.Types[name], log.Fields[field])))
		}
	}
	if !left.Empty() {
		left.Round = l.Round
	}
	return left
}

// isClosedIn reports that a lack would hold back some features, but none for longer than a gap that an operator has closed.
func (l lack) isClosedIn(defs *feature.Set, now int64) (closed bool) {
	for i, f := range defs.WithGaps(l.Gaps, now).Features {
		had := defs.Features[i]
		if f.WholeFrom > max(had.WholeFrom, had.ClosedTo) {
			return false
		}
		closed = closed || f.WholeFrom > had.WholeFrom
	}
	return closed
}

// expiredThrough returns the gaps of a history without its events up to a time.
func expiredThrough(defs *feature.Set, latest int64) (gaps missing.Gaps) {
	for _, name := range defs.Types {
		gaps.AddExpired(defs.IDMemory, name, latest)
	}
	return gaps
}

// A pruning sums up the parts that a backup has dropped.
type pruning struct {
	Round  int64 `json:"round"`     // the last that had one
	Latest int64 `json:"latest_ms"` // of their events
}

// lacksAfter returns what a cluster that has restored a round can't get from the backup any more.
func (m *manifest) lacksAfter(round int64, defs *feature.Set) (gaps missing.Gaps) {
	if round < m.Missed.Round {
		gaps.Add(m.Missed.Gaps)
	}
	if round < m.LetGo.Round {
		gaps.Add(expiredThrough(defs, m.LetGo.Latest))
	}
	return gaps
}
