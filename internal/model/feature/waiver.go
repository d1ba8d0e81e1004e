package feature

import (
	"fmt"
	"hash/crc32"
	"reflect"
)

// A Waiver has gaps that the history still has, but that some features don't wait for, as after an accepted loss.
// They are kept apart from the other gaps, and hold back every other feature. It is read-only once built, and nil has no gaps.
type Waiver struct {
	Gaps Gaps `json:"gaps"`
	// For has the end of the gap that each of those features may lack, by its waiverName.
	For Times `json:"for,omitempty"`
}

// waiverName changes with the feature's rule.
func (f *Feature) waiverName() string {
	return fmt.Sprintf("%s/%08x", f.Name, crc32.Checksum([]byte(f.countingRule()), crc32.MakeTable(crc32.Castagnoli)))
}

// with returns a waiver that has all of both.
func (w *Waiver) with(other *Waiver) *Waiver {
	if w == nil && other == nil {
		return nil
	}
	both := new(Waiver)
	for _, each := range []*Waiver{w, other} {
		if each == nil {
			continue
		}
		both.Gaps.Add(each.Gaps)
		for name, end := range each.For {
			both.For.Raise(name, end)
		}
	}
	both.Gaps.Waived = nil
	return both
}

// Within returns a waiver of which no gap ends later than the same one among some others.
func (w *Waiver) Within(others Gaps) *Waiver {
	if w == nil {
		return nil
	}
	within := func(own, other Times) (both Times) {
		for name, end := range own {
			both.Raise(name, min(end, other[name]))
		}
		return both
	}
	left := Gaps{Fields: within(w.Gaps.Fields, others.Fields), Types: within(w.Gaps.Types, others.Types), Expired: within(w.Gaps.Expired, others.Expired)}
	for name, fields := range w.Gaps.FieldsByType {
		left.Add(Gaps{FieldsByType: TimesByType{name: within(fields, others.FieldsByType[name])}})
	}
	if left.Empty() {
		return nil
	}
	return &Waiver{left, w.For}
}

func (w *Waiver) includes(other *Waiver) bool { return reflect.DeepEqual(w.with(other), w.with(nil)) }

// waive returns a waiver of some gaps for some features.
func (h History) waive(gaps Gaps, features []*Feature, now int64) *Waiver {
	if gaps.Empty() {
		return nil
	}
	w, lacking := &Waiver{Gaps: gaps}, h.withOnly(gaps, now)
	for _, f := range features {
		w.For.Raise(f.waiverName(), lacking.declaredAt(f))
	}
	return w
}

// unwaived returns a function that gives the end of a waiver's gaps for a feature, or zero if it may lack them.
func (h History) unwaived(w *Waiver, now int64) func(*Feature) int64 {
	if w == nil {
		return func(*Feature) int64 { return 0 }
	}
	lacking := h.withOnly(w.Gaps, now)
	return func(f *Feature) int64 {
		if end := lacking.declaredAt(f); end > w.For[f.waiverName()] {
			return end
		}
		return 0
	}
}

// expiredFor returns the gaps' Expired for a type, or zero if a feature may lack those copies.
func (w *Waiver) expiredFor(f *Feature, eventType string) int64 {
	if w == nil || w.Gaps.Expired[eventType]+f.IDMemory <= w.For[f.waiverName()] {
		return 0
	}
	return w.Gaps.Expired[eventType]
}
