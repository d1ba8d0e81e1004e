package importer

import (
	"maps"
	"math"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/transfer"
)

// A reach says how far back some rows go, which is as far as a complete import of them can move a lifetime feature's Since.
type reach struct {
	Earliest map[string]int64 // the time of the earliest loaded row of each event type
	Exported missing.Times    // the time from which every export has all that each feature needs, by its name
	Lacking  missing.Times    // likewise, where an export's source had been taking events before that time
}

func (r *reach) addRow(eventType string, time int64) {
	if earliest, seen := r.Earliest[eventType]; seen && earliest <= time {
		return
	} else if r.Earliest == nil {
		r.Earliest = map[string]int64{}
	}
	r.Earliest[eventType] = time
}

// addExport takes an export's last note, and what it holds of each feature.
func (r *reach) addExport(note *transfer.ExportNote, holds missing.Times) {
	for name, from := range holds {
		if r.Exported.Raise(name, from); from > note.BeganAt {
			r.Lacking.Raise(name, from)
		}
	}
}

func (r *reach) add(more reach) {
	for eventType, time := range more.Earliest {
		r.addRow(eventType, time)
	}
	for name, from := range more.Exported {
		r.Exported.Raise(name, from)
	}
	for name, from := range more.Lacking {
		r.Lacking.Raise(name, from)
	}
}

// of returns the time from which the rows are all that a feature needs. An export says that of all types. Other files show it only
// by their rows of the feature's own types, so without any of some type they vouch for nothing.
func (r *reach) of(f *feature.Feature) int64 {
	from, exported := r.Exported[f.Name]
	if exported {
		earliest := int64(math.MaxInt64)
		for time := range maps.Values(r.Earliest) {
			earliest = min(earliest, time)
		}
		return max(from, earliest)
	}
	for _, eventType := range f.Events {
		earliest, seen := r.Earliest[eventType]
		if !seen {
			return math.MaxInt64
		}
		from = max(from, earliest)
	}
	return from
}

// gapsLeft returns those of a cluster's lifetime features that another cluster's exports don't reach back far enough to close.
func (r *reach) gapsLeft(m *cluster.Map) (gaps missing.Gaps) {
	hasUntil := m.Coverage.HasUntil(0)
	for _, f := range m.LatestFeatures().LifetimeFeatures() {
		if end := r.Lacking[f.Name]; hasUntil == region.Whole || end > hasUntil {
			gaps.OfLifetimes.Raise(f.RuleName(), end)
		}
	}
	return gaps
}

// otherTables returns the gaps of the types that have no row here, and no earlier history in the cluster. Their tables may need
// other options, and so another command.
func (r *reach) otherTables(defs *feature.Set, now int64) missing.Gaps {
	gaps := defs.Gaps(now, false)
	return gaps.NeverLogged(defs.BeganAt, func(eventType string) bool {
		_, seen := r.Earliest[eventType]
		return !seen
	})
}
