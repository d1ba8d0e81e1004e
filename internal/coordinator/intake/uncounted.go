package intake

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A Cause says why no feature counts an event.
type Cause string

// The causes. The first is likely to be a caller's mistake.
const (
	LacksField   Cause = "missing_field"
	Filtered     Cause = "filtered"
	TypeUnlisted Cause = "type"
)

const uncounted = "no feature counts this event, since "

// Uncounted returns the warning for an event that no feature counts, or a revision that changes none, unless a bad value has given it one.
func (r *Request) Uncounted() (_ Warning, found bool) {
	if r.invalid != 0 {
		return Warning{}, false
	}
	var e event.Event
	_ = e.Decode(r.Encoded) // it was encoded here
	if r.Revision > 0 && slices.ContainsFunc(r.defs.Features, func(f *feature.Feature) bool { return f.Latest && f.Takes(e.Type) }) {
		return r.unheeded(&e)
	}
	var lacking, lackingKeys event.FieldMask
	var stopped *feature.Filter
	for f := range r.defs.Parts() {
		if !f.Takes(e.Type) {
			continue
		}
		switch filter, absent := f.FilterStopping(&e), f.Lacks(&e); {
		case filter == nil && absent == 0:
			return Warning{}, false
		case filter == nil:
			lacking |= absent
		case f.Group.HasKey(&e):
			stopped = filter
		default:
			lackingKeys |= absent & f.Group.ByMask
		}
	}
	if lacking == 0 && stopped == nil {
		lacking = lackingKeys
	}
	warning := Warning{Field: "type", Message: uncounted + "none lists its type in events", Uncounted: TypeUnlisted}
	if lacking != 0 {
		name := r.firstName(lacking)
		warning = Warning{Field: name, Message: uncounted + "it lacks " + name + "; an outcome needs its event's fields too", Uncounted: LacksField}
	} else if stopped != nil {
		warning = Warning{Field: stopped.Field, Message: uncounted + "it passes no feature's where", Uncounted: Filtered}
	}
	return warning, true
}

// unheeded returns the warning for a revision that no Latest feature counts or withdraws. It names a field that is lacking
// in the feature which lacks the fewest, since that is likely to be the one that was meant.
func (r *Request) unheeded(e *event.Event) (_ Warning, found bool) {
	fewest := ^event.FieldMask(0)
	for _, f := range r.defs.Features {
		if !f.Latest || !f.Takes(e.Type) {
			continue
		}
		if fact := f.Group.Fact(e); f.Group.HasKey(e) && fact.Claimed()>>f.Bit&1 != 0 {
			return Warning{}, false
		}
		if absent := f.Needs &^ e.Present(); bits.OnesCount64(uint64(absent)) < bits.OnesCount64(uint64(fewest)) {
			fewest = absent
		}
	}
	name := r.firstName(fewest)
	return Warning{Field: name, Message: "this revision changes no feature with revisions: latest, since it lacks " + name, Uncounted: LacksField}, true
}

func (r *Request) firstName(fields event.FieldMask) string {
	return r.defs.Fields[bits.TrailingZeros64(uint64(fields))].Name
}
