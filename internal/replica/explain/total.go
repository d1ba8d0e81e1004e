package explain

import (
	"math/big"
	"math/bits"

	"example.com/velocity/internal/model/feature"
)

// A total is one feature's figure over some events. The zero value stands for no event.
// Counts and sums are 128-bit integers, so that the order of adding never decides an overflow.
// An extreme (max, first_seen, last_seen) has its value in Lo, and Hi is 1.
type total struct{ Lo, Hi int64 }

// totalOf returns what one event adds to a feature. For a distinct feature that is one member.
func totalOf(f *feature.Feature, fact *feature.Fact) total {
	value := int64(1)
	switch f.Kind.Input() {
	case feature.OfAmounts:
		value = fact.Amount(f)
	case feature.OfTimes:
		value = fact.Time
	}
	if f.Kind.IsExtreme() {
		return total{value, 1}
	}
	return total{value, value >> 63}
}

// merge takes other's events into t.
func (t *total) merge(kind feature.Kind, other total) {
	switch {
	case !kind.IsExtreme():
		lo, carry := bits.Add64(uint64(t.Lo), uint64(other.Lo), 0)
		*t = total{int64(lo), t.Hi + other.Hi + int64(carry)}
	case t.Hi == 0, kind.KeepsLeast() && other.Lo < t.Lo, !kind.KeepsLeast() && other.Lo > t.Lo:
		*t = other
	}
}

func (t total) overflows(kind feature.Kind) bool { return !kind.IsExtreme() && t.Hi != t.Lo>>63 }

// statisticOf returns nil if there is no event, or the value is too large.
func statisticOf(kind feature.Kind, events []counted) *int64 {
	if len(events) == 0 {
		return nil
	}
	var sum, squares, amount big.Int
	for _, c := range events {
		sum.Add(&sum, amount.SetInt64(c.adds.Lo))
		squares.Add(&squares, amount.Mul(&amount, &amount))
	}
	if value, fits := kind.Statistic(big.NewInt(int64(len(events))), &sum, &squares); fits {
		return &value
	}
	return nil
}
