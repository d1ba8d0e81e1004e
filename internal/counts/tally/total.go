// Package tally is the arithmetic that every view shares: totals, windows, and what makes copies one event.
//
// A mask is a uint8 with one bit for each feature of a family.
package tally

import (
	"math/bits"

	"example.com/velocity/internal/feature"
)

// A Total is one feature's figure over some events. The zero value stands for no event.
// Counts and sums are 128-bit integers, so that the order of adding never decides an overflow.
// An extreme (max, first_seen, last_seen) has its value in Lo, and Hi is 1.
type Total struct{ Lo, Hi int64 }

// Totals has a Total for each feature of a family.
type Totals [feature.FamilySize]Total

// Number returns a count or sum of v.
func Number(v int64) Total { return Total{v, v >> 63} }

// Of returns what one event adds to a feature. For a distinct feature that is one member.
func Of(f *feature.Feature, fact *feature.Fact) Total {
	switch f.Kind {
	case feature.Sum:
		return Number(fact.Amount(f))
	case feature.Max:
		return Total{fact.Amount(f), 1}
	case feature.FirstSeen, feature.LastSeen:
		return Total{fact.Time, 1}
	default:
		return Total{1, 0}
	}
}

// Additive reports whether a kind's totals are added up, and so can be taken apart again.
func Additive(kind feature.Kind) bool { return kind <= feature.Distinct }

// Merge takes other's events into t.
func (t *Total) Merge(kind feature.Kind, other Total) {
	switch {
	case Additive(kind):
		lo, carry := bits.Add64(uint64(t.Lo), uint64(other.Lo), 0)
		*t = Total{int64(lo), t.Hi + other.Hi + int64(carry)}
	case other.Hi == 0:
	case t.Hi == 0, kind == feature.FirstSeen && other.Lo < t.Lo, kind != feature.FirstSeen && other.Lo > t.Lo:
		*t = other
	}
}

// Negated returns the additive total that cancels t.
func (t Total) Negated() Total {
	lo, borrow := bits.Sub64(0, uint64(t.Lo), 0)
	return Total{int64(lo), -t.Hi - int64(borrow)}
}

// Overflows reports whether the total of a feature of this kind needs more than 64 bits.
func (t Total) Overflows(kind feature.Kind) bool { return Additive(kind) && t != Number(t.Lo) }

// Add counts an event on the features in mask.
func (t *Totals) Add(family *feature.Family, mask uint8, fact *feature.Fact) {
	for ; mask != 0; mask &= mask - 1 {
		f := First(family, mask)
		t[f.Bit].Merge(f.Kind, Of(f, fact))
	}
}

// First returns the feature of a mask's lowest bit. Iterate with: for m := mask; m != 0; m &= m - 1.
func First(family *feature.Family, mask uint8) *feature.Feature {
	return family.Features[bits.TrailingZeros8(mask)]
}

// All returns the mask of a family's features.
func All(family *feature.Family) uint8 { return uint8(1<<len(family.Features) - 1) }
