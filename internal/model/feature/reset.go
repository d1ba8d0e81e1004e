package feature

import (
	"iter"
	"slices"
)

// A Reset names the events that clear a count or a sum: it then has only the events that are dated later.
type Reset struct {
	Events []string `json:"events"`
	Where  []Filter `json:"where,omitempty"`
}

func (r *Reset) String() string {
	return "{events: " + sortedList(r.Events) + spellFilters(r.Where) + "}"
}

// Parts yields what is counted for the features that are shown: each, and then its Resets if it has those.
func (r *Rules) Parts() iter.Seq[*Feature] {
	return func(yield func(*Feature) bool) {
		for _, f := range r.Features {
			if !yield(f) || f.Resets != nil && !yield(f.Resets) {
				return
			}
		}
	}
}

// IsResetBy reports whether ResetOn lists the event type.
func (f *Feature) IsResetBy(eventType uint8) bool {
	return f.Resets != nil && f.Resets.Takes(eventType)
}

// Bits has those of the feature and of its Resets or its Carried.
func (f *Feature) Bits() uint8 { return (1<<f.places() - 1) << f.Bit }

// places is how many of its group's the feature takes.
func (f *Feature) places() int {
	if f.ResetOn == nil && !f.needsCarried() {
		return 1
	}
	return 2
}

func placesOf(features []*Feature) (places int) {
	for _, f := range features {
		places += f.places()
	}
	return places
}

// newResets returns the feature's Resets, yet to be linked.
func (f *Feature) newResets() *Feature {
	return &Feature{
		Name: f.Name + " (resets)", Kind: LastSeen, Events: f.ResetOn.Events, Where: slices.Clone(f.ResetOn.Where), Hidden: true, Clears: f,
		By: f.By, Window: f.Window, Bucket: f.Bucket, Calendar: f.Calendar, ExcludeCurrent: f.ExcludeCurrent, Slot: f.Slot,
	}
}

// A reset can fall on any millisecond, however late it comes. So a key keeps such a feature's totals in steps that divide
// its buckets, and each step has a record of its own with the totals of its milliseconds.

// step returns the one with which a window has about as many steps as a step has milliseconds. That bounds both records.
func (f *Feature) step() int64 {
	if f.IsLifetime {
		return lifetimeStep
	} else if f.ResetOn == nil {
		return f.Bucket
	}
	mostTotals := func(step int64) int64 { return max(step, f.Window/step) }
	best, seconds := Second, f.Bucket/Second
	for divisor := int64(1); divisor*divisor <= seconds; divisor++ {
		for _, step := range [...]int64{divisor * Second, seconds / divisor * Second} {
			if seconds%divisor == 0 && mostTotals(step) < mostTotals(best) {
				best = step
			}
		}
	}
	return best
}
