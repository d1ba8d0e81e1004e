package missing

import "reflect"

// A Waiver has gaps that the log still has, but that some features don't wait for, as after an accepted loss.
// They are kept apart from the other gaps, and hold back every other feature. It is read-only once built, and nil has no gaps.
type Waiver struct {
	Gaps Gaps `json:"gaps"`
	// For has the end of the gap that each of those features may lack, by its Reader's Rule.
	For Times `json:"for,omitempty"`
}

// With returns a waiver that has all of both.
func (w *Waiver) With(other *Waiver) *Waiver {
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

// Includes reports that another waiver would add nothing.
func (w *Waiver) Includes(other *Waiver) bool { return reflect.DeepEqual(w.With(other), w.With(nil)) }

// Waive returns a waiver of some gaps for some features.
func Waive(n Names, gaps Gaps, readers []*Reader) *Waiver {
	if gaps.Empty() {
		return nil
	}
	w, lacking := &Waiver{Gaps: gaps}, Table{}.Widened(n, gaps)
	for _, r := range readers {
		w.For.Raise(r.Rule, lacking.EndFor(n, r))
	}
	return w
}

// Ends returns a function that gives the end of the waiver's gaps for a feature, or zero if it may lack them.
func (w *Waiver) Ends(n Names) func(*Reader) int64 {
	if w == nil {
		return func(*Reader) int64 { return 0 }
	}
	lacking := Table{}.Widened(n, w.Gaps)
	return func(r *Reader) int64 {
		if end := lacking.EndFor(n, r); end > w.For[r.Rule] {
			return end
		}
		return 0
	}
}

// expiredFor returns the gaps' Expired for a type, or zero if a feature may lack those copies.
func (w *Waiver) expiredFor(r *Reader, eventType string) int64 {
	if w == nil || w.Gaps.Expired[eventType]+r.IDMemory <= w.For[r.Rule] {
		return 0
	}
	return w.Gaps.Expired[eventType]
}
