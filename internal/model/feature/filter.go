package feature

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"example.com/velocity/internal/model/event"
)

// A Filter passes events by one field. An event without that field passes none.
// With Any it has no field of its own, and passes an event that passes all the filters of one of those lists.
type Filter struct {
	Field  string   `json:"field"`
	Values []string `json:"values"`           // of a label, which pass
	Not    bool     `json:"not,omitempty"`    // all but those pass
	Within *Range   `json:"within,omitempty"` // of an integer
	// Between is in place of a label's Values.
	Between *LabelRange `json:"between,omitempty"`
	Any     [][]Filter  `json:"any,omitempty"`

	number uint8
}

// A Range is the integers from Least to Most, with both.
type Range struct {
	Least int64 `json:"least,string"`
	Most  int64 `json:"most,string"`
}

// A LabelRange is the labels from From to To, with both, that have as many characters as those.
type LabelRange struct {
	From string `json:"from"`
	To   string `json:"to"`
}

func (r *LabelRange) has(label []byte) bool {
	return r.From <= string(label) && string(label) <= r.To && utf8.RuneCount(label) == utf8.RuneCountInString(r.From)
}

// FieldFilters returns those of some filters that have a field, and those within the others.
func FieldFilters(where []Filter) (found []*Filter) {
	for i := range where {
		if where[i].Any == nil {
			found = append(found, &where[i])
		}
		for _, all := range where[i].Any {
			found = append(found, FieldFilters(all)...)
		}
	}
	return found
}

// firstStopping returns the first of some filters that an event doesn't pass, or nil.
func firstStopping(filters []Filter, e *event.Event) *Filter {
	for i := range filters {
		if !filters[i].passes(e) {
			return &filters[i]
		}
	}
	return nil
}

func (f *Filter) passes(e *event.Event) bool {
	switch {
	case f.Within != nil:
		return e.Integers.Has(f.number) && f.Within.has(e.Integer(f.number))
	case f.Between != nil:
		return e.Labels.Has(f.number) && f.Between.has(e.Label(f.number))
	case f.Any != nil:
		return slices.ContainsFunc(f.Any, func(all []Filter) bool { return firstStopping(all, e) == nil })
	}
	return e.Labels.Has(f.number) && slices.Contains(f.Values, string(e.Label(f.number))) != f.Not
}

// rejects reports that an event fails by the values that it has, and so would whatever its absent fields were.
func (f *Filter) rejects(e *event.Event) bool {
	if f.Any == nil {
		return e.Present().Has(f.number) && !f.passes(e)
	}
	for _, all := range f.Any {
		if !slices.ContainsFunc(all, func(each Filter) bool { return each.rejects(e) }) {
			return false
		}
	}
	return true
}

func (r *Range) has(n int64) bool { return r.Least <= n && n <= r.Most }

// String spells the filter as a feature file does, and in one way however it was written.
func (f *Filter) String() string {
	var quoted []string
	switch {
	case f.Within != nil:
		return f.Field + ": " + f.Within.String()
	case f.Between != nil:
		return fmt.Sprintf("%s: {from: %q, to: %q}", f.Field, f.Between.From, f.Between.To)
	case f.Any != nil:
		for _, all := range f.Any {
			quoted = append(quoted, spellAll(all))
		}
		return "any: " + sortedList(quoted)
	}
	for _, value := range f.Values {
		quoted = append(quoted, strconv.Quote(value))
	}
	if f.Not {
		return f.Field + ": {not: " + sortedList(quoted) + "}"
	}
	return f.Field + ": " + sortedList(quoted)
}

// spellAll spells some filters as a mapping.
func spellAll(filters []Filter) string {
	var entries []string
	for i := range filters {
		entries = append(entries, filters[i].String())
	}
	slices.Sort(entries)
	return "{" + strings.Join(entries, ", ") + "}"
}

func (r *Range) String() string {
	switch {
	case r.Most == math.MaxInt64:
		return fmt.Sprintf("{ge: %d}", r.Least)
	case r.Least == math.MinInt64:
		return fmt.Sprintf("{lt: %d}", r.Most+1)
	}
	return fmt.Sprintf("{ge: %d, lt: %d}", r.Least, r.Most+1)
}
