// Package event defines the encoded event that travels from coordinators to logs, and the rows of a shard log.
//
// An event is laid out as:
//
//	id hash (12) | variant (4) | sender (4) | definitions version (uvarint) | time (8) | type (1)
//	three uvarint field masks: identifiers, integers, labels
//	identifiers (12 each) | integers (varint each) | labels (length and bytes each) | id (length and bytes)
//
// Values are in field order. A slim event keeps only some fields, and has no id text.
package event

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/codec"
)

// MaxFields is the number of field numbers.
const MaxFields = 64

const (
	senderAt   = HashSize + 4
	prefixSize = senderAt + 4
)

// A FieldMask has one bit for each field number.
type FieldMask uint64

// Has reports whether the field's bit is set.
func (m FieldMask) Has(field uint8) bool { return m>>field&1 != 0 }

// rank counts the fields before this one.
func (m FieldMask) rank(field uint8) int { return bits.OnesCount64(uint64(m) & (1<<field - 1)) }

func (m FieldMask) count() int { return bits.OnesCount64(uint64(m)) }

func (m FieldMask) first() uint8 { return uint8(bits.TrailingZeros64(uint64(m))) }

// A CopyID tells copies apart: it is equal only for the same id, type, time and fields.
type CopyID struct {
	Hi          uint64
	Lo, Variant uint32
}

// ID returns the hash of the event id.
func (c CopyID) ID() Hash { return Hash{c.Hi, c.Lo} }

// A Sender is a random number below 1<<31 that marks one call's copy, so that a call which is sent again can tell that
// copy from an equal one of an earlier call. It is zero in an import.
type Sender uint32

// Mark writes the sender into an encoded event, if that is long enough to be one.
func (s Sender) Mark(raw []byte) {
	if len(raw) >= prefixSize {
		binary.LittleEndian.PutUint32(raw[senderAt:], uint32(s))
	}
}

// An Event is a decoded view of encoded bytes, which it doesn't copy.
type Event struct {
	Copy    CopyID
	Sender  Sender
	Time    int64  // Unix milliseconds
	Version uint32 // of the definitions that the coordinator used
	Type    uint8  // index into the definitions' event types

	Identifiers, Integers, Labels FieldMask

	// Erasures, which a replica sets and Decode leaves alone, are those that the event's keys follow.
	Erasures *Erasures

	raw                                       []byte
	identifiersAt, integersAt, labelsAt, idAt int
}

// Decode points e at raw, which must be exactly one event.
func (e *Event) Decode(raw []byte) error {
	if len(raw) < prefixSize {
		return codec.ErrMalformed
	}
	e.raw, e.Copy, e.Sender = raw, ReadCopyID(raw), Sender(binary.LittleEndian.Uint32(raw[senderAt:]))
	r := codec.NewReader(raw[prefixSize:])
	e.Version, e.Time, e.Type = uint32(r.Uvarint()), int64(r.Uint64()), r.Byte()
	e.Identifiers, e.Integers, e.Labels = FieldMask(r.Uvarint()), FieldMask(r.Uvarint()), FieldMask(r.Uvarint())
	e.identifiersAt = len(raw) - r.Len()
	r.Take(HashSize * e.Identifiers.count())
	e.integersAt = len(raw) - r.Len()
	for range e.Integers.count() {
		r.Uvarint()
	}
	e.labelsAt = len(raw) - r.Len()
	for range e.Labels.count() {
		r.Bytes()
	}
	e.idAt = len(raw) - r.Len()
	r.Bytes()
	if r.Len() != 0 {
		r.Fail()
	}
	return r.Err()
}

// ReadCopyID returns the CopyID of an encoded event that is known to be well formed.
func ReadCopyID(raw []byte) CopyID {
	id := ReadHash(raw)
	return CopyID{id.Hi, id.Lo, binary.LittleEndian.Uint32(raw[HashSize:])}
}

// Bytes returns the encoding.
func (e *Event) Bytes() []byte { return e.raw }

// Present returns the fields that the event has.
func (e *Event) Present() FieldMask { return e.Identifiers | e.Integers | e.Labels }

// ID returns the id as it was sent. It is empty in a slim event and in a read.
func (e *Event) ID() []byte {
	r := codec.NewReader(e.raw[e.idAt:])
	return r.Bytes()
}

// Identifier returns a field that is in e.Identifiers.
func (e *Event) Identifier(field uint8) Hash {
	return ReadHash(e.raw[e.identifiersAt+HashSize*e.Identifiers.rank(field):])
}

// Integer returns a field that is in e.Integers.
func (e *Event) Integer(field uint8) int64 {
	r := codec.NewReader(e.raw[e.integersAt:])
	for range e.Integers.rank(field) {
		r.Uvarint()
	}
	return r.Varint()
}

// Label returns a field that is in e.Labels.
func (e *Event) Label(field uint8) []byte {
	r := codec.NewReader(e.raw[e.labelsAt:])
	for range e.Labels.rank(field) {
		r.Bytes()
	}
	return r.Bytes()
}

// Digest stands for a present field of any type, as a key or as a distinct member.
func (e *Event) Digest(field uint8) Hash {
	switch {
	case e.Identifiers.Has(field):
		return e.Identifier(field)
	case e.Labels.Has(field):
		return sipKey{}.hash(e.Label(field))
	default:
		return sipKey{}.hash(binary.LittleEndian.AppendUint64(nil, uint64(e.Integer(field))))
	}
}

// AppendSlim appends the event with only the fields in keep. Its CopyID stays the same.
func (e *Event) AppendSlim(dst []byte, keep FieldMask) []byte {
	dst = append(dst, e.raw[:prefixSize]...)
	dst = binary.AppendUvarint(dst, uint64(e.Version))
	dst = appendHead(dst, e.Time, e.Type, e.Identifiers&keep, e.Integers&keep, e.Labels&keep)
	for m := e.Identifiers & keep; m != 0; m &= m - 1 {
		dst = e.Identifier(m.first()).Append(dst)
	}
	for m := e.Integers & keep; m != 0; m &= m - 1 {
		dst = binary.AppendVarint(dst, e.Integer(m.first()))
	}
	for m := e.Labels & keep; m != 0; m &= m - 1 {
		dst = codec.AppendBytes(dst, e.Label(m.first()))
	}
	return append(dst, 0)
}

func appendHead(dst []byte, time int64, eventType uint8, identifiers, integers, labels FieldMask) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(time)), eventType)
	return codec.AppendUvarints(dst, uint64(identifiers), uint64(integers), uint64(labels))
}
