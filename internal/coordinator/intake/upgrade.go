package intake

import (
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// Upgrade makes an event or a read what it would have been under later definitions. One that named features keeps those that remain.
func (r *Request) Upgrade(defs *feature.Set) {
	var e event.Event
	_ = e.Decode(slices.Clone(r.Encoded)) // it was encoded here
	var asked []string
	for _, p := range r.answers {
		if r.named {
			asked = append(asked, r.defs.Features[p.index].Name)
		}
	}
	r.defs, r.answers, r.Groups = defs, r.answers[:0], 0
	r.takeDraft()
	defer r.dropDraft()
	for number := range uint8(len(defs.Fields)) {
		switch {
		case e.Identifiers.Has(number):
			r.builder.SetIdentifier(number, e.Identifier(number))
		case e.Integers.Has(number):
			r.builder.SetInteger(number, e.Integer(number))
		case e.Labels.Has(number):
			r.builder.SetLabel(number, string(e.Label(number)))
		}
	}
	for _, a := range r.addresses {
		r.deriveNetworks(a)
	}
	r.deriveTexts()
	r.Encoded = r.builder.Append(r.Encoded[:0], r.hasher, event.Head{
		ID: string(e.ID()), Type: e.Type, Time: e.Time, Version: defs.Version,
	})
	if len(e.ID()) > 0 {
		r.Warnings = slices.DeleteFunc(r.Warnings, func(w Warning) bool { return w.Uncounted != "" })
		r.planEvent(e.Type, asked)
	} else {
		r.planRead(asked)
	}
	_ = e.Decode(r.Encoded)
	r.planChosen(&e)
}
