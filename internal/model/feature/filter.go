package feature

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"example.com/velocity/internal/model/event"
)

// A Filter passes events by one field. An event without that field passes none.
type Filter struct {
	Field  string   `json:"field"`
	Values []string `json:"values"`           // of a label, which pass
	Not    bool     `json:"not,omitempty"`    // all but those pass
	Within *Range   `json:"within,omitempty"` // of an integer

	number uint8
}

// A Range is the integers from Least to Most, with both.
type Range struct {
	Least int64 `json:"least,string"`
	Most  int64 `json:"most,string"`
}

func (f *Filter) passes(e *event.Event) bool {
	if f.Within != nil {
		return e.Integers.Has(f.number) && f.Within.has(e.Integer(f.number))
	}
	return e.Labels.Has(f.number) && slices.Contains(f.Values, string(e.Label(f.number))) != f.Not
}

// rejects reports that an event has the field, with a value that doesn't pass.
func (f *Filter) rejects(e *event.Event) bool { return e.Present().Has(f.number) && !f.passes(e) }

func (r *Range) has(n int64) bool { return r.Least <= n && n <= r.Most }

// String spells the filter as a feature file does, and in one way however it was written.
func (f *Filter) String() string {
	if f.Within != nil {
		return f.Field + ": " + f.Within.String()
	}
	var quoted []string
	for _, value := range f.Values {
		quoted = append(quoted, strconv.Quote(value))
	}
	if f.Not {
		return f.Field + ": {not: " + sortedList(quoted) + "}"
	}
	return f.Field + ": " + sortedList(quoted)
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
