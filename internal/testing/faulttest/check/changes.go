package check

import (
	"slices"
	"time"

	"example.com/velocity/internal/testing/faulttest/record"
	"example.com/velocity/internal/testing/faulttest/rules"
)

// A loss says when an erasure took an identifier from a copy of an event: not before from, and no later than by.
// That is Never if the copy may have kept it.
type loss struct{ from, by time.Duration }

// losses are those of one copy, by field.
type losses map[string]loss

// on returns when the copy stopped counting in a feature.
func (all losses) on(f *rules.Feature) (first loss, erased bool) {
	first = loss{record.Never, record.Never}
	for field, l := range all {
		if field == f.Distinct || slices.Contains(f.By, field) {
			first, erased = loss{min(first.from, l.from), min(first.by, l.by)}, true
		}
	}
	return first, erased
}

func erasuresOf(rec *record.Record) map[fieldValue]*record.Fault {
	erasures := map[fieldValue]*record.Fault{}
	for _, f := range rec.Faults {
		for field, value := range f.Erased {
			erasures[fieldValue{field, value}] = f
		}
	}
	return erasures
}

// lossesOf returns what erasures did to a write. An event from before an erasure loses the identifier, whenever it is sent.
// One from after it keeps it, and any other may do either.
func (e *evidence) lossesOf(op *record.Op) (all losses) {
	for field, value := range op.Fields {
		erasure := e.erasures[fieldValue{field, value}]
		if erasure == nil {
			continue
		}
		old, young := op.Time != 0 && op.Time < e.Header.Unix(erasure.Start), true
		for _, other := range e.writes[op.ID] {
			old = old || other.Outcome == record.Stored && other.End < erasure.Start && other.Fields[field] == value
			young = young && other.Start > erasure.End && (timeOf(other) == 0 || timeOf(other) > e.Header.Unix(erasure.End))
		}
		if young {
			continue
		}
		if all == nil {
			all = losses{}
		}
		if all[field] = (loss{erasure.Start, record.Never}); old {
			all[field] = loss{erasure.Start, erasure.End}
		}
	}
	return all
}

// wasDropped reports whether the cluster may have been without a feature, or without its history, when it got a request.
func (e *evidence) wasDropped(op *record.Op, feature string) bool {
	return slices.ContainsFunc(e.Faults, func(f *record.Fault) bool { return overlaps(f, op) && slices.Contains(f.Dropped, feature) })
}

// changeExplains reports whether an operator's change accounts for a flag.
func (e *evidence) changeExplains(op *record.Op, feature string, v record.Value) bool {
	if v.Reason != "erasing" {
		return e.wasDropped(op, feature)
	}
	erased := func(field string) bool {
		erasure := e.erasures[fieldValue{field, op.Fields[field]}]
		return erasure != nil && erasure.Start <= op.End
	}
	correcting := slices.ContainsFunc(e.Faults, func(f *record.Fault) bool { return f.Correcting && overlaps(f, op) })
	return slices.ContainsFunc(e.rules.Features, func(f *rules.Feature) bool {
		_, lost := e.lossesOf(op).on(f)
		return f.Name == feature && (op.IsWrite() && lost || correcting && (f.Distinct != "" || slices.ContainsFunc(f.By, erased)))
	})
}
