// Package event defines the encoded event that travels from coordinators to logs, and the rows of a shard log.
//
// An event is laid out as:
//
//	id hash (12) | variant (4) | sender (4) | definitions version (uvarint) | time (8) | type (1)
//	three uvarint field masks: identifiers, integers, labels
//	identifiers (12 each) | integers (varint each) | labels (length and bytes each) | id (length and bytes)
//
// Values are in field order. A slim event keeps only some fields, and has no id text. A whole one may end in a Stamp.
package event

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/model/codec"
)

// MaxFields is the number of field numbers.
const MaxFields = 64

const (
	variantAt  = HashSize
	senderAt   = variantAt + 4
	prefixSize = senderAt + 4

	timeAndTypeSize = 9
)

// A FieldMask has one bit for each field number.
type FieldMask uint64

// Has reports whether the field's bit is set.
func (m FieldMask) Has(field uint8) bool { return m>>field&1 != 0 }

// rank counts the fields before this one.
func (m FieldMask) rank(field uint8) int {
	return bits.OnesCount64(uint64(m) & (1<<(field%MaxFields) - 1))
}

func (m FieldMask) count() int { return bits.OnesCount64(uint64(m)) }

func (m FieldMask) first() uint8 { return uint8(bits.TrailingZeros64(uint64(m))) }

// A CopyID is the hash of an event's id, and its Call's variant. That is zero in an import.
type CopyID struct {
	Hi          uint64
	Lo, Variant uint32
}

// ID returns the hash of the event id.
func (c CopyID) ID() Hash { return Hash{c.Hi, c.Lo} }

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
	version, at := uvarintAt(raw, prefixSize)
	if len(raw) < prefixSize || at+timeAndTypeSize > len(raw) {
		return codec.ErrMalformed
	}
	e.raw, e.Copy, e.Sender = raw, ReadCopyID(raw), Sender(binary.LittleEndian.Uint32(raw[senderAt:])&^randomVariant)
	timeAndType := (*[timeAndTypeSize]byte)(raw[at:])
	e.Version, e.Time, e.Type = uint32(version), int64(binary.LittleEndian.Uint64(timeAndType[:])), timeAndType[timeAndTypeSize-1]
	identifiers, at := uvarintAt(raw, at+timeAndTypeSize)
	integers, at := uvarintAt(raw, at)
	labels, at := uvarintAt(raw, at)
	e.Identifiers, e.Integers, e.Labels = FieldMask(identifiers), FieldMask(integers), FieldMask(labels)
	e.identifiersAt = at
	at += HashSize * e.Identifiers.count()
	e.integersAt = at
	for ; integers != 0; integers &= integers - 1 {
		_, at = uvarintAt(raw, at)
	}
	e.labelsAt = at
	for ; labels != 0; labels &= labels - 1 {
		at = skipBytes(raw, at)
	}
	e.idAt = at
	if at = skipBytes(raw, at); at != len(raw) && !endsInShortLiveStamp(raw, at) && !endsInStamp(raw, at) {
		return codec.ErrMalformed
	}
	return nil
}

// uvarintAt returns a varint and where it ends, which is past the end of data if it is malformed.
// Every event is decoded a dozen times, and unlike a codec.Reader this keeps the position in a register.
func uvarintAt(data []byte, at int) (v uint64, end int) {
	if uint(at) < uint(len(data)) && data[at] < 0x80 {
		return uint64(data[at]), at + 1
	}
	for shift := uint(0); uint(at) < uint(len(data)) && shift < 64; shift += 7 {
		v |= uint64(data[at]&0x7f) << (shift % 64)
		if at++; data[at-1] < 0x80 {
			return v, at
		}
	}
	return 0, len(data) + 1
}

// skipBytes returns where a length and that many bytes end, likewise.
func skipBytes(data []byte, at int) (end int) {
	size, at := uvarintAt(data, at)
	return at + int(min(size, uint64(len(data))))
}

// ReadCopyID returns the CopyID of an encoded event that is known to be well formed.
func ReadCopyID(raw []byte) CopyID {
	id := ReadHash(raw)
	return CopyID{id.Hi, id.Lo, binary.LittleEndian.Uint32(raw[variantAt:])}
}

// Bytes returns the encoding.
func (e *Event) Bytes() []byte { return e.raw }

// Content returns the encoded time, type and fields.
func (e *Event) Content() []byte {
	_, at := uvarintAt(e.raw, prefixSize)
	return e.raw[at:e.idAt]
}

// Present returns the fields that the event has.
func (e *Event) Present() FieldMask { return e.Identifiers | e.Integers | e.Labels }

// ID returns the id as it was sent. It is empty in a read, and as a rule in a slim event.
func (e *Event) ID() []byte {
	r := codec.NewReader(e.raw[e.idAt:])
	return r.Bytes()
}

// Identifier returns a field that is in e.Identifiers.
func (e *Event) Identifier(field uint8) Hash {
	at := e.identifiersAt + HashSize*e.Identifiers.rank(field)
	return ReadHash(e.raw[at : at+HashSize : at+HashSize])
}

// Integer returns a field that is in e.Integers.
func (e *Event) Integer(field uint8) int64 {
	value, at := uvarintAt(e.raw, e.integersAt)
	for range e.Integers.rank(field) {
		value, at = uvarintAt(e.raw, at)
	}
	return int64(value>>1) ^ -int64(value&1)
}

// Label returns a field that is in e.Labels.
func (e *Event) Label(field uint8) []byte {
	at := e.labelsAt
	for range e.Labels.rank(field) {
		at = skipBytes(e.raw, at)
	}
	size, at := uvarintAt(e.raw, at)
	return e.raw[at:][:size:size]
}

// Digest stands for a present field of any type, as a key or as a distinct member.
func (e *Event) Digest(field uint8) Hash {
	if e.Identifiers.Has(field % MaxFields) {
		return e.Identifier(field)
	}
	return e.digestValue(field)
}

func (e *Event) digestValue(field uint8) Hash {
	if e.Labels.Has(field) {
		return sipKey{}.hash(e.Label(field))
	}
	return sipKey{}.hash(binary.LittleEndian.AppendUint64(nil, uint64(e.Integer(field))))
}

// AppendSlim appends the event with only the fields in keep, and without a checksum of the others.
// It has no id, unless it is a carried copy with tags.
func (e *Event) AppendSlim(dst []byte, keep FieldMask) []byte {
	dst = e.appendUpToID(dst, keep)
	if len(e.Tags()) > 0 {
		return codec.AppendBytes(dst, e.ID())
	}
	return append(dst, 0)
}

func (e *Event) appendUpToID(dst []byte, keep FieldMask) []byte {
	dst = binary.AppendUvarint(e.appendPrefix(dst), uint64(e.Version))
	dst = appendHead(dst, e.Time, e.Type, e.Identifiers&keep, e.Integers&keep, e.Labels&keep)
	for m := e.Identifiers & keep; m != 0; m &= m - 1 {
		dst = append(dst, e.raw[e.identifiersAt+HashSize*e.Identifiers.rank(m.first()):][:HashSize]...)
	}
	for m := e.Integers & keep; m != 0; m &= m - 1 {
		dst = binary.AppendVarint(dst, e.Integer(m.first()))
	}
	for m := e.Labels & keep; m != 0; m &= m - 1 {
		dst = codec.AppendBytes(dst, e.Label(m.first()))
	}
	return dst
}

func appendHead(dst []byte, time int64, eventType uint8, identifiers, integers, labels FieldMask) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(time)), eventType)
	return codec.AppendUvarints(dst, uint64(identifiers), uint64(integers), uint64(labels))
}
