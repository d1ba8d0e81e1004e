package event

import "slices"

// Abandoned describes the fields of stored events whose versions an accepted risk has undone. Their numbers may mean other fields by now.
type Abandoned struct {
	From, Through uint32
	// Names and Derived are as in Declared. Without names, the fields that aren't Shared are unknown, and no reader ever sees them.
	Names   []string
	Derived FieldMask
	Shared  FieldMask
}

// An abandonedRun is an Abandoned, with the offsets of its names.
type abandonedRun struct {
	Abandoned
	offsets []Hash
}

func (x *Erasures) addAbandoned(a Abandoned) {
	run := abandonedRun{Abandoned: a}
	for _, name := range a.Names {
		offset := fieldOffset(name)
		run.offsets = append(run.offsets, offset)
		if !slices.Contains(x.offsets[:], offset) && !slices.Contains(x.undeclared, offset) {
			x.undeclared = append(x.undeclared, offset)
		}
	}
	x.abandoned = append(x.abandoned, run)
}

// storedFields is Fields for an event as it was stored, which may be under abandoned definitions.
func (x *Erasures) storedFields(e *Event) FieldMask {
	if x == nil || e.Time > x.newest {
		return 0
	}
	for i := range x.abandoned {
		if run := &x.abandoned[i]; run.From <= e.Version && e.Version <= run.Through {
			return x.fieldsUnder(run, e)
		}
	}
	return x.fields(e)
}

// fieldsUnder takes an identifier out of an unknown field if it was erased from any.
func (x *Erasures) fieldsUnder(run *abandonedRun, e *Event) (erased FieldMask) {
	for m := e.Identifiers; m != 0; m &= m - 1 {
		field := m.first()
		mark := x.marker.Mark(e.Identifier(field))
		var times []int64
		switch {
		case int(field) < len(run.offsets):
			times = x.timesBy(mark, run.offsets[field], run.Derived.Has(field))
		case run.Shared.Has(field):
			times = x.TimesOfMark(field, mark)
		default:
			for other := range uint8(MaxFields) {
				times = append(times, x.TimesOfMark(other, mark)...)
			}
		}
		if times != nil && slices.Max(times) >= e.Time {
			erased |= 1 << field
		}
	}
	return erased
}
