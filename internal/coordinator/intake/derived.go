package intake

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"unicode/utf8"

	"example.com/velocity/internal/model/feature"
)

// A request keeps its addresses, keys and emails until it ends, in case later definitions derive a field from them.

// An address is an ip field's value. A bad one is the zero Addr.
type address struct {
	field uint8
	addr  netip.Addr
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

// setSpelled is setIdentifier for a key or an email, whose spelling is kept: field (1) | length (2) | bytes.
func (r *Request) setSpelled(number uint8, canonical []byte) {
	r.spellings = append(binary.LittleEndian.AppendUint16(append(r.spellings, number), uint16(len(canonical))), canonical...)
	r.setIdentifier(number, canonical)
}

// spellingOf returns what setSpelled has kept. A field that is absent or came hashed has nothing.
func (r *Request) spellingOf(number uint8) (_ []byte, found bool) {
	for rest := r.spellings; len(rest) > 0; {
		end := 3 + int(binary.LittleEndian.Uint16(rest[1:]))
		if rest[0] == number {
			return rest[3:end], true
		}
		rest = rest[end:]
	}
	return nil, false
}

// deriveTexts sets, or marks as invalid, each prefix and domain. It follows the setting of all the fields that were sent.
func (r *Request) deriveTexts() {
	for i := range r.defs.Fields {
		if derived := &r.defs.Fields[i]; derived.Prefix != 0 || derived.Domain {
			r.deriveText(uint8(i), derived)
		}
	}
}

func (r *Request) deriveText(number uint8, derived *feature.Field) {
	source, _ := r.defs.FieldNumber(derived.From)
	label, isLabel := r.builder.Label(source)
	switch spelling, isSpelled := r.spellingOf(source); {
	case r.invalid.Has(source):
		r.invalid |= 1 << number
	case isLabel:
		r.builder.SetLabel(number, firstCharacters(label, derived.Prefix))
	case isSpelled && derived.Domain:
		r.builder.SetIdentifier(number, r.hasher.Identifier(domainOf(spelling)))
	case isSpelled:
		r.builder.SetIdentifier(number, r.hasher.Identifier(firstCharacters(spelling, derived.Prefix)))
	}
}

// firstCharacters returns all of a text that is too short. A byte that isn't UTF-8 is a character of its own.
func firstCharacters[T string | []byte](text T, count int) T {
	end := 0
	for ; count > 0 && end < len(text); count-- {
		_, size := utf8.DecodeRuneInString(string(text[end:min(end+utf8.UTFMax, len(text))]))
		end += size
	}
	return text[:end]
}

// domainOf gives all the addresses without an @ the empty domain, so that none escapes counting.
func domainOf(email []byte) []byte {
	if at := bytes.LastIndexByte(email, '@'); at >= 0 {
		return email[at+1:]
	}
	return nil
}
