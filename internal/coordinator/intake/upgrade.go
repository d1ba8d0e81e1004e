package intake

import (
	"net/netip"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// An address is kept until its request ends, in case later definitions derive a network from it. A bad one is the zero Addr.
type address struct {
	field uint8
	addr  netip.Addr
}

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

// deriveNetworks sets, or marks as invalid, each network that is derived from an address.
func (r *Request) deriveNetworks(a address) {
	for i := range r.defs.Fields {
		switch network := &r.defs.Fields[i]; {
		case network.From != r.defs.Fields[a.field].Name:
		case a.addr.IsValid():
			r.noteRespelledNetwork(uint8(i), a.addr)
			r.setIdentifier(uint8(i), networkOf(a.addr, network).AppendTo(r.canonical[:0]))
		default:
			r.invalid |= 1 << i
		}
	}
}
