package traffic

import (
	"slices"
	"strconv"

	"example.com/velocity/internal/model/feature"
)

// labelValues is how many values an extra label has, if no filter names any.
const labelValues = 1000

// An extra is a field that the cluster's features use, and the generator doesn't know. Its values follow from the event's others.
type extra struct {
	feature.Field
	choices []string // the values that filters name
}

// extrasOf returns the extras that the features of an event type use.
func extrasOf(definitions *feature.Set, t Type) (extras []extra) {
	for _, declared := range definitions.Fields {
		x, used := extra{Field: declared}, false
		for _, f := range definitions.Features {
			if slices.Contains(f.Events, t.String()) {
				used = x.noteUse(f) || used
			}
		}
		if _, known := FieldNamed(x.Name); used && !known && !x.IsDerived() && !x.Revision {
			extras = append(extras, x)
		}
	}
	return extras
}

func (x *extra) noteUse(f *feature.Feature) (used bool) {
	for _, filter := range feature.FieldFilters(f.Where) {
		if filter.Field == x.Name {
			x.choices, used = append(x.choices, filter.Values...), true
		}
	}
	slices.Sort(x.choices)
	x.choices = slices.DeleteFunc(slices.Compact(x.choices), needsEscaping)
	return used || f.Of == x.Name || slices.Contains(f.By, x.Name)
}

func needsEscaping(text string) bool { return strconv.Quote(text) != `"`+text+`"` }

func (x *extra) appendValue(dst []byte, r *Request) []byte {
	number := r.Values[Email] // which stands for the customer
	switch {
	case x.Type == feature.Integer:
		return strconv.AppendUint(dst, r.Values[Amount], 10)
	case x.Type == feature.IP:
		return r.AppendValue(dst, IP)
	case len(x.choices) > 0:
		return append(dst, x.choices[Scramble(r.ID)%uint64(len(x.choices))]...)
	case x.Type == feature.Label:
		number = Scramble(number) % labelValues
	}
	dst = strconv.AppendUint(append(append(dst, x.Name...), '-'), number, 10)
	if x.Type == feature.Email {
		dst = append(dst, emailDomain...)
	}
	return dst
}
