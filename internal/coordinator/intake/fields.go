package intake

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A flaw says what is wrong with a value, without repeating it. It follows the field's name in a Warning.
type flaw string

const (
	sound      flaw = ""
	tooLong    flaw = "is over 1,024 bytes"
	notKey     flaw = "must be a string or an integer"
	notLabel   flaw = "must be a string, an integer, true or false"
	notString  flaw = "must be a string"
	notUTF8    flaw = "is not valid UTF-8"
	notInteger flaw = "must be a whole number that fits in 64 bits"
	notIP      flaw = "is not an IPv4 or IPv6 address"
	rounded    flaw = "is a floating-point number that may have been rounded (send all its digits, as a string)"
)

// From exactFloats on, a sender that held a key as a floating-point number may have rounded it to another.
const exactFloats = 1 << 53

// setFields gives the builder every sound value, and notes the others.
func (r *Request) setFields(fields []Field, hashed bool) error {
	var seen event.FieldMask
	for i := range fields {
		f := &fields[i]
		number, ok := r.defs.FieldNumber(f.name)
		if !ok {
			return Errorf(UnknownField, f.name, "field %q is not declared in the feature file", Clip(f.name))
		}
		if seen.Has(number) {
			return fieldErrorf(f.name, "is given twice")
		}
		seen |= 1 << number
		if err := r.setField(number, f, hashed); err != nil {
			return err
		}
	}
	r.deriveTexts()
	return nil
}

func (r *Request) setField(number uint8, f *Field, hashed bool) error {
	var problem flaw
	switch declared := &r.defs.Fields[number]; {
	case f.form == textForm && f.text == "":
	case declared.IsDerived() && !hashed:
		return fieldErrorf(f.name, "is derived from %q, and can't be sent", declared.From)
	case declared.Revision:
		return r.setRevision(number, f)
	case declared.Type == feature.Integer:
		problem = r.setInteger(number, f)
	case declared.Type == feature.Label:
		problem = r.setLabel(number, f)
	case hashed:
		return r.setHashed(number, f)
	case declared.Type == feature.Key:
		problem = r.setKey(number, f)
		r.noteRespelledKey(number, f)
	case declared.Type == feature.Email:
		problem = r.setEmail(number, f)
	default:
		problem = r.setIP(number, f)
	}
	if problem != sound {
		if f.garbled {
			problem = notUTF8
		}
		name := r.defs.Fields[number].Name // not f.name, which may be part of a buffer
		r.invalid |= 1 << number
		r.Warnings = append(r.Warnings, Warning{Field: name, Message: name + " " + string(problem) + ", so it was left out"})
	}
	return nil
}

func (r *Request) setInteger(number uint8, f *Field) flaw {
	value, ok := f.whole()
	if !ok {
		return notInteger
	} else if _, rest := cutDigits(f.text); rest != "" && r.identifies(number) {
		if _, problem := digitsOf(strings.TrimSpace(f.text), notInteger); problem != sound {
			return problem
		}
	}
	r.builder.SetInteger(number, value)
	return sound
}

// identifies reports whether some feature tells keys or members apart by a field.
func (r *Request) identifies(field uint8) bool {
	return slices.ContainsFunc(r.defs.Groups, func(g *feature.Group) bool {
		return g.ByMask.Has(field) || slices.Contains(g.Operands, feature.Operand{Field: field, Member: true})
	})
}

// setRevision refuses a bad value. Stored without it, the event would compete with its own first copy.
func (r *Request) setRevision(number uint8, f *Field) error {
	value, ok := f.whole()
	if !ok || value < 0 {
		return fieldErrorf(f.name, "numbers revisions, so it must be a whole number from 0 up that fits in 64 bits")
	}
	r.builder.SetInteger(number, value)
	r.Revision = value
	return nil
}

func (f *Field) whole() (_ int64, ok bool) {
	if f.form == integerForm {
		return f.integer, true
	}
	return ParseWhole(strings.TrimSpace(f.text))
}

// ParseWhole reads a number that has no fraction and fits in 64 bits.
func ParseWhole(text string) (_ int64, ok bool) {
	if _, rest := cutDigits(text); rest == "" { // the usual case, and quicker
		value, err := strconv.ParseInt(text, 10, 64)
		return value, err == nil
	} else if d, ok := ParseDecimal(text); ok {
		return d.Int64()
	}
	return 0, false
}

func (r *Request) setLabel(number uint8, f *Field) flaw {
	text, problem := f.text, sound
	switch f.form {
	case unusableForm:
		problem = notLabel
	case integerForm:
		text = strconv.FormatInt(f.integer, 10)
	case numberForm:
		text, problem = digitsOf(f.text, notLabel)
	}
	switch {
	case problem != sound:
		return problem
	case len(text) > MaxValue:
		return tooLong
	case !utf8.ValidString(text):
		return notUTF8
	}
	r.builder.SetLabel(number, text)
	return sound
}

// digitsOf returns the key or label that a JSON number stands for. A number with a fraction has the flaw notWhole.
// One that may have been rounded stands for none, since different keys would share its counters.
func digitsOf(number string, notWhole flaw) (string, flaw) {
	if !strings.ContainsAny(number, ".eE") && number != "-0" {
		return number, sound
	}
	d, ok := ParseDecimal(number)
	if !ok || !d.IsWhole() {
		return "", notWhole
	}
	whole, fits := d.Int64()
	if !fits || whole <= -exactFloats || whole >= exactFloats || d.omitsDigits() {
		return "", rounded
	}
	return strconv.FormatInt(whole, 10), sound
}

func (r *Request) setHashed(number uint8, f *Field) error {
	hash, err := event.ParseHash(f.text)
	if err != nil {
		return fieldErrorf(f.name, "is marked as hashed, but %v", err)
	}
	r.builder.SetIdentifier(number, hash)
	return nil
}

func (r *Request) setKey(number uint8, f *Field) flaw {
	text, problem := f.text, sound
	if f.form == numberForm {
		text, problem = digitsOf(f.text, notKey)
	} else if f.form != textForm {
		problem = notKey
	}
	switch {
	case f.form == integerForm:
		r.setSpelled(number, strconv.AppendInt(r.canonical[:0], f.integer, 10))
	case problem != sound:
		return problem
	case len(text) > MaxValue:
		return tooLong
	default:
		r.setSpelled(number, append(r.canonical[:0], text...))
	}
	return sound
}

func (r *Request) setEmail(number uint8, f *Field) flaw {
	email := strings.TrimSpace(f.text)
	if f.form != textForm {
		return notString
	} else if len(email) > MaxValue {
		return tooLong
	}
	canonical, ok := appendEmail(r.canonical[:0], email)
	if !ok {
		return notUTF8
	} else if len(canonical) > 0 {
		r.noteRespelledEmail(number, f, canonical)
		r.setSpelled(number, canonical)
	}
	return sound
}

// setIP also sets, or marks as invalid, each network that is derived from the field.
func (r *Request) setIP(number uint8, f *Field) flaw {
	text := strings.TrimSpace(f.text)
	if f.form == textForm && text == "" {
		return sound
	}
	addr, err := netip.ParseAddr(text)
	valid := err == nil && len(text) <= MaxValue
	addr = addr.WithZone("").Unmap()
	if !valid { // a zone is free text, which would give one host endless keys
		addr = netip.Addr{}
	}
	r.addresses = append(r.addresses, address{number, addr})
	r.deriveNetworks(address{number, addr})
	if !valid {
		return notIP
	}
	r.setIdentifier(number, addr.AppendTo(r.canonical[:0]))
	return sound
}

// setIdentifier hashes a value that was built in r.canonical, and keeps that buffer for the next.
func (r *Request) setIdentifier(number uint8, canonical []byte) {
	r.builder.SetIdentifier(number, r.hasher.Identifier(canonical))
	r.canonical = canonical
}
