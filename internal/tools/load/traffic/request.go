// Package traffic makes up a payment company's auths and logins, and attacks on it, from a seed.
//
// Keys are numbers until a driver spells them. A tracked key is spelled with the run's own namespace, so it has no
// history and the checker knows every event on it. The others are spelled alike in all runs, and in a preload.
package traffic

import (
	"errors"
	"iter"
	"strconv"

	"example.com/velocity/internal/model/answer"
)

// A Field is one of the fields that the generator sends.
type Field uint8

// The fields.
const (
	Card Field = iota
	Account
	Device
	IP
	Email
	Merchant
	Amount
	Country
	Outcome
	FieldCount
)

var fieldNames = [FieldCount]string{"card", "account", "device", "ip", "email", "merchant", "amount", "country", "outcome"}

func (f Field) String() string { return fieldNames[f] }

// A FieldSet has one bit for each Field.
type FieldSet uint16

// Has reports whether the set holds f.
func (s FieldSet) Has(f Field) bool { return s>>f&1 != 0 }

// A Type is an event type.
type Type uint8

// The event types.
const (
	Auth Type = iota
	Login
	AuthOutcome
	LoginOutcome
	TypeCount

	// firstTypes are those that aren't the outcome of another.
	firstTypes = AuthOutcome
)

var typeNames = [TypeCount]string{"auth", "login", "auth_outcome", "login_outcome"}

func (t Type) String() string { return typeNames[t] }

// A Class groups requests whose latency is reported together.
type Class uint8

// The classes.
const (
	Write    Class = iota // an event that isn't on the hot key
	HotWrite              // an event of the hot-key scenario
	Read                  // a read without a write
	ClassCount
)

func (c Class) String() string { return [ClassCount]string{"writes", "hot_key", "reads"}[c] }

// Countries are the values of the Country label, by number.
var Countries = []string{"GB", "FR", "DE", "US", "BR", "IN", "NG", "JP"}

// A Request is one copy of an event, or a read of an event's keys.
type Request struct {
	Namespace uint64 // the run's; zero in a preload
	ID        uint64
	Time      int64 // Unix milliseconds
	Values    [FieldCount]uint64
	Type      Type
	Class     Class
	Revised   bool // it is its event's revision

	Present FieldSet
	Tracked FieldSet // keys on which the checker records every event
	Unique  FieldSet // values that no other event has

	extras *[]extra // the fields from FieldCount on; may be nil
}

// A Reply is what came back, in the same form for every way in.
type Reply struct {
	Err       error // no answer came; the other fields mean nothing
	Outcome   answer.Outcome
	Duplicate bool
	AsOf      int64          // Unix milliseconds
	Values    []answer.Value // in the order of the cluster's features; an absent one has no Status
}

// ErrNotSent is the Reply's Err for a request that the generator had no time to send. It says nothing of the cluster.
var ErrNotSent = errors.New("not sent: the generator fell a whole timeout behind its schedule")

// AppendID appends the event id.
func (r *Request) AppendID(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, "load-"...), r.Namespace, 16)
	dst = strconv.AppendUint(append(dst, '-'), r.ID, 16)
	if r.Type >= firstTypes {
		dst = append(dst, ":outcome"...)
	}
	return dst
}

// Fields yields the fields to send, with their names.
func (r *Request) Fields() iter.Seq2[Field, string] {
	return func(yield func(Field, string) bool) {
		for f := range FieldCount {
			if r.Present.Has(f) && !yield(f, f.String()) {
				return
			}
		}
		for i := 0; r.extras != nil && i < len(*r.extras); i++ {
			if !yield(FieldCount+Field(i), (*r.extras)[i].Name) {
				return
			}
		}
		if r.Revised {
			yield(revisionField, RevisionName)
		}
	}
}

const emailDomain = "@example.com"

// AppendValue appends the text of one of the Fields. It needs no escaping in JSON.
func (r *Request) AppendValue(dst []byte, f Field) []byte {
	if f == revisionField {
		return append(dst, '1')
	} else if f >= FieldCount {
		return (*r.extras)[f-FieldCount].appendValue(dst, r)
	}
	number, own := r.Values[f], (r.Tracked | r.Unique).Has(f)
	switch {
	case f == Amount:
		return strconv.AppendUint(dst, number, 10)
	case f == Country:
		return append(dst, Countries[number]...)
	case f == Outcome:
		return append(dst, Outcomes[number]...)
	case f == IP && own:
		return appendIPv6(dst, r.Namespace, number)
	case f == IP:
		return appendIPv4(dst, number)
	}
	dst = strconv.AppendUint(append(append(dst, fieldNames[f]...), '-'), number, 10)
	if own {
		dst = strconv.AppendUint(append(dst, '-'), r.Namespace, 16)
	}
	if f == Email {
		dst = append(dst, emailDomain...)
	}
	return dst
}

// appendIPv4 spells an address in the reserved block 240.0.0.0/4.
func appendIPv4(dst []byte, number uint64) []byte {
	dst = strconv.AppendUint(dst, 240|number>>24, 10)
	for shift := 16; shift >= 0; shift -= 8 {
		dst = strconv.AppendUint(append(dst, '.'), number>>shift&0xff, 10)
	}
	return dst
}

// appendIPv6 spells an address in the private block fd00::/16.
func appendIPv6(dst []byte, namespace, number uint64) []byte {
	dst = append(dst, "fd00"...)
	for shift := NamespaceBits - 16; shift >= 0; shift -= 16 {
		dst = strconv.AppendUint(append(dst, ':'), namespace>>shift&0xffff, 16)
	}
	for shift := 48; shift >= 0; shift -= 16 {
		dst = strconv.AppendUint(append(dst, ':'), number>>shift&0xffff, 16)
	}
	return dst
}
