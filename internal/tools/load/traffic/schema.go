package traffic

import (
	"fmt"
	"slices"

	"example.com/velocity/internal/model/feature"
)

// A Schema is how the generator's events fit a cluster's definitions.
type Schema struct {
	Definitions *feature.Set
	Fields      FieldSet // those that the cluster declares; no other is sent
	extras      [firstTypes][]extra
}

// FieldNamed finds one of the generator's fields.
func FieldNamed(name string) (Field, bool) {
	i := slices.Index(fieldNames[:], name)
	return Field(max(i, 0)), i >= 0
}

// NewSchema fits the generator to a cluster's definitions, or says why they can't take its events.
func NewSchema(definitions *feature.Set) (*Schema, error) {
	const advice = "the generator sends auth and login events with the fields card, account, device, ip, email, " +
		"merchant, amount, country and outcome, and leaves out those that the cluster doesn't declare"
	for t := range firstTypes {
		if !slices.Contains(definitions.Types, t.String()) {
			return nil, fmt.Errorf("no feature of the cluster counts %s events: %s", t, advice)
		}
	}
	schema := &Schema{Definitions: definitions}
	for t := range firstTypes {
		schema.extras[t] = extrasOf(definitions, t)
	}
	for _, declared := range definitions.Fields {
		f, sent := FieldNamed(declared.Name)
		if !sent || declared.IsDerived() {
			continue
		}
		if declared.Type == feature.IP && f != IP || (declared.Type == feature.Integer) != (f == Amount) {
			return nil, fmt.Errorf("the cluster declares the field %s with the type %s, which the generator's values don't have",
				f, declared.Type)
		}
		schema.Fields |= 1 << f
	}
	if schema.Fields&^(1<<Amount|1<<Country|1<<Outcome) == 0 {
		return nil, fmt.Errorf("the cluster declares none of the generator's keys: %s", advice)
	}
	return schema, nil
}

// oldest returns the greatest age at which an event is sent, which leaves time for it to arrive within the id memory.
func (s *Schema) oldest() int64 {
	memory := s.Definitions.IDMemory
	return max(memory-2*feature.Minute, memory/2)
}

// MayRetry reports whether a copy sent now is sure to be recognised as the event first sent with that time.
func (s *Schema) MayRetry(first, now int64) bool { return now-first < s.oldest() }
