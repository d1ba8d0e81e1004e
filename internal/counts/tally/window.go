package tally

import (
	"math"
	"math/bits"

	"example.com/velocity/internal/feature"
)

// A Window is a family's windows at one moment.
type Window struct {
	Family   *feature.Family
	Starts   [feature.FamilySize]int64 // the earliest event time that each feature counts
	Distinct uint8                     // a mask

	from, until int64 // the moments that have these Starts
}

// NewWindow returns a family's windows as of a moment.
func NewWindow(family *feature.Family, asOf int64) Window {
	w := Window{Family: family, from: math.MinInt64, until: math.MaxInt64}
	for i, f := range family.Features {
		w.Starts[i] = f.WindowStart(asOf)
		w.from = max(w.from, w.Starts[i]+f.Window)
		w.until = min(w.until, w.Starts[i]+f.Window+f.Bucket)
		if f.Kind == feature.Distinct {
			w.Distinct |= 1 << i
		}
	}
	return w
}

// Holds returns the features whose window holds an event time.
func (w *Window) Holds(time int64) (mask uint8) {
	for i, start := range w.Starts[:len(w.Family.Features)] {
		if time >= start {
			mask |= 1 << i
		}
	}
	return mask
}

// Earliest returns the start of the longest window among the features in mask.
func (w *Window) Earliest(mask uint8) int64 {
	earliest := int64(math.MaxInt64)
	for ; mask != 0; mask &= mask - 1 {
		earliest = min(earliest, w.Starts[bits.TrailingZeros8(mask)])
	}
	return earliest
}

// Windows remembers each family's latest Window, which saves two divisions a feature. The zero value is empty.
type Windows struct{ bySlot [feature.MaxFamilies]*Window }

// At returns a Window that is valid until the next call for the same slot.
func (ws *Windows) At(family *feature.Family, asOf int64) *Window {
	w := ws.bySlot[family.Slot%feature.MaxFamilies]
	if w == nil {
		w = new(Window)
		ws.bySlot[family.Slot%feature.MaxFamilies] = w
	}
	if w.Family != family || asOf < w.from || asOf >= w.until {
		*w = NewWindow(family, asOf)
	}
	return w
}
