package event

import "encoding/binary"

// A Renumbering has the numbers that other definitions give an event's type and fields, or -1 for those that they lack.
type Renumbering struct{ Types, Fields []int }

// Type returns that of an event.
func (r *Renumbering) Type(e *Event) (_ uint8, found bool) {
	if int(e.Type) >= len(r.Types) || r.Types[e.Type] < 0 {
		return 0, false
	}
	return uint8(r.Types[e.Type]), true
}

// Sources returns the fields that get some numbers.
func (r *Renumbering) Sources(numbers FieldMask) (fields FieldMask) {
	for from, to := range r.Fields {
		if to >= 0 && numbers.Has(uint8(to)) {
			fields |= 1 << from
		}
	}
	return fields
}

// Fill replaces a builder's fields by those of an event.
func (r *Renumbering) Fill(b *Builder, e *Event) {
	b.Reset()
	for i, to := range r.Fields {
		switch from := uint8(i); {
		case to < 0:
		case e.Identifiers.Has(from):
			b.SetIdentifier(uint8(to), e.Identifier(from))
		case e.Integers.Has(from):
			b.SetInteger(uint8(to), e.Integer(from))
		case e.Labels.Has(from):
			b.SetLabel(uint8(to), string(e.Label(from)))
		}
	}
}

// Apply points e at a copy that has the other numbers, and is otherwise the same. It reports false if its type has none.
func (r *Renumbering) Apply(e *Event) bool {
	eventType, found := r.Type(e)
	if !found {
		return false
	}
	var b Builder
	r.Fill(&b, e)
	raw := binary.AppendUvarint(append(make([]byte, 0, len(e.raw)), e.raw[:prefixSize]...), uint64(e.Version))
	return e.Decode(append(b.appendContent(raw, e.Time, eventType), e.raw[e.idAt:]...)) == nil
}
