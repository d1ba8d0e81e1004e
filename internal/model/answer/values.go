package answer

import (
	"math"
	"slices"
)

// Values has a Value for each feature of some definitions. Nearly all are just an OK number, which takes eight bytes.
type Values struct {
	codes   []uint64 // a number's distance from math.MinInt64, or one of the two below
	unusual []Value  // by feature too, and valid only where the code says so
}

const (
	absent = iota
	unusual
)

// Reset makes room for so many features, none of which has a Status.
func (v *Values) Reset(features int) {
	v.codes = slices.Grow(v.codes[:0], features)[:features]
	clear(v.codes)
}

// Use gives the values memory to start with.
func (v *Values) Use(room []uint64) { v.codes = room[:0] }

// Set sets the value of the feature with that index.
func (v *Values) Set(index int, value Value) {
	v.unusual = slices.Grow(v.unusual, max(len(v.codes)-len(v.unusual), 0))[:len(v.codes)]
	v.codes[index], v.unusual[index] = unusual, value
}

// SetOK is Set for an OK number.
func (v *Values) SetOK(index int, number int64) {
	v.codes[index] = uint64(number - math.MinInt64)
	if v.codes[index] <= unusual {
		v.Set(index, Value{Status: OK, Value: number})
	}
}

// At returns the value of the feature with that index.
func (v *Values) At(index int) Value {
	switch code := v.codes[index]; code {
	case absent:
		return Value{}
	case unusual:
		return v.unusual[index]
	default:
		return Value{Status: OK, Value: int64(code) + math.MinInt64}
	}
}

// All returns a copy of every value.
func (v *Values) All() []Value {
	all := make([]Value, len(v.codes))
	for i := range all {
		all[i] = v.At(i)
	}
	return all
}

// HasReason reports whether any of so many features is flagged for it.
func (v *Values) HasReason(features int, reason Reason) bool {
	for i := range features {
		if v.At(i).Reason == reason {
			return true
		}
	}
	return false
}
