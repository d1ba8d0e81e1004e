package check

import (
	"reflect"
	"slices"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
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
		if field == f.Member() || slices.Contains(f.By, field) {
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
// One from after it keeps it. Any other may do either, and is held to what the log shows in the end.
func (e *evidence) lossesOf(op *record.Op) (all losses) {
	for field, value := range op.Fields {
		erasure := e.erasures[fieldValue{field, value}]
		if erasure == nil {
			continue
		}
		l := loss{erasure.Start, erasure.End}
		switch with, without := e.loggedWith(op, field); {
		case e.isOld(op, erasure):
		case e.isNew(op, erasure), with && !without:
			continue
		case with || !without:
			l.by = record.Never
		}
		if all == nil {
			all = losses{}
		}
		all[field] = l
	}
	return all
}

func (e *evidence) isOld(op *record.Op, erasure *record.Fault) bool {
	return e.datedBefore(op, erasure) ||
		slices.ContainsFunc(e.writes[op.ID], func(other *record.Op) bool { return other.Outcome == record.Stored && other.End < erasure.Start })
}

func (e *evidence) datedBefore(op *record.Op, erasure *record.Fault) bool {
	return timeOf(op) != 0 && timeOf(op) < e.Header.Unix(erasure.Start)
}

func (e *evidence) isNew(op *record.Op, erasure *record.Fault) bool {
	return e.follows(op, erasure) && !e.mayBeKnownByID(op, erasure)
}

// follows reports whether a copy was both sent and dated after an erasure.
func (e *evidence) follows(op *record.Op, erasure *record.Fault) bool {
	return op.Start > erasure.End && (timeOf(op) == 0 || timeOf(op) > e.Header.Unix(erasure.End))
}

// mayBeKnownByID reports whether the log may have had a write's id from before an erasure. One that wasn't acknowledged may be judged at any later time.
func (e *evidence) mayBeKnownByID(op *record.Op, erasure *record.Fault) bool {
	return slices.ContainsFunc(e.writes[op.ID], func(other *record.Op) bool {
		return other != op && other.MayCount() && !e.follows(other, erasure) && (other.Start <= op.End || op.Outcome != record.Stored)
	})
}

// loggedWith reports whether the final log has an acknowledged write with a field, and whether without. Copies of one time can't be told apart.
func (e *evidence) loggedWith(op *record.Op, field string) (with, without bool) {
	for _, row := range e.logged[op.ID] {
		if op.Outcome == record.Stored && row.Time == timeOf(op) {
			with, without = with || row.Fields[field] != "", without || row.Fields[field] == ""
		}
	}
	return with, without
}

// wasDropped reports whether the cluster may have been without a feature, or without its history, when it got a request.
func (e *evidence) wasDropped(op *record.Op, feature string) bool {
	return slices.ContainsFunc(e.Faults, func(f *record.Fault) bool {
		isBack := func(added *record.Fault) bool {
			return slices.Contains(added.Added, feature) && f.Start <= added.Start && added.End < op.Start
		}
		return overlaps(f, op) && slices.Contains(f.Dropped, feature) && !slices.ContainsFunc(e.Faults, isBack)
	})
}

// spareEvents is how many of a key's events must have been taken back before a feature that picks among them can run short.
const spareEvents = 3

// displaced returns how many of the copies with a request's key may have been taken back for others, by the time of its reply.
func (e *evidence) displaced(op *record.Op, f *rules.Feature) (count int) {
	key, _ := f.Key(op.Fields)
	copies := map[string][]*record.Op{}
	for _, other := range e.Ops {
		if !other.MayCount() || other.Start > op.End {
			continue
		} else if otherKey, _ := f.Key(other.Fields); otherKey != key {
			continue
		}
		differs := !slices.ContainsFunc(copies[other.ID], func(first *record.Op) bool {
			return other.Time != 0 && reflect.DeepEqual(first.Event, other.Event)
		})
		if differs && len(copies[other.ID]) > 0 {
			count++
		}
		copies[other.ID] = append(copies[other.ID], other)
	}
	return count
}

// changeExplains reports whether an operator's change, or a caller's correction, accounts for a flag.
func (e *evidence) changeExplains(op *record.Op, feature string, v record.Value) bool {
	i := slices.IndexFunc(e.rules.Features, func(f *rules.Feature) bool { return f.Name == feature })
	switch {
	case v.Status != record.Unavailable || i < 0:
		return false
	case v.Reason == "catching_up": // the caller has yet to hear that it is gone
		return e.wasDropped(op, feature) && v.AgeMS != nil && *v.AgeMS == 0
	case v.Reason == "correcting":
		return e.rules.Features[i].Picks() && e.displaced(op, e.rules.Features[i]) >= spareEvents
	case v.Reason == "backfilling":
		return slices.ContainsFunc(e.Faults, func(f *record.Fault) bool { return overlaps(f, op) && slices.Contains(f.Added, feature) })
	}
	for erased, erasure := range e.erasures {
		if v.Reason == "erasing" && erasure.Start <= op.End && e.erasureExplains(op, e.rules.Features[i], erased) {
			return true
		}
	}
	return false
}

// erasureExplains restates when the manual lets a value be erasing.
func (e *evidence) erasureExplains(op *record.Op, f *rules.Feature, erased fieldValue) bool {
	erasure := e.erasures[erased]
	key, _ := f.Key(op.Fields)
	keyHas := func(wanted func(*record.Op) bool) bool {
		return slices.ContainsFunc(e.Ops, func(other *record.Op) bool {
			if !other.MayCount() || other.Start > op.End || other.Fields[erased.field] != erased.value {
				return false
			}
			otherKey, _ := f.Key(other.Fields)
			return otherKey == key && wanted(other)
		})
	}
	mayBeOld := func(other *record.Op) bool { return !e.isNew(other, erasure) }
	correcting := slices.ContainsFunc(e.Faults, func(c *record.Fault) bool {
		return c.Correcting && covers(c, erasure.Start, erasure.End) && overlaps(c, op)
	})
	named := op.Fields[erased.field] == erased.value
	replay := named && op.IsWrite() && mayBeOld(op)
	if !named || !slices.Contains(f.By, erased.field) {
		return f.Same == erased.field && replay || f.Member() == erased.field && correcting && keyHas(mayBeOld)
	}
	if replay && !e.datedBefore(op, erasure) && e.mayBeKnownByID(op, erasure) {
		return true
	}
	return (replay || correcting) && keyHas(func(other *record.Op) bool { return !e.datedBefore(other, erasure) })
}
