package event

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
)

// A Builder collects an event's fields in any order, and encodes them. The zero value is empty.
type Builder struct {
	identifiers, integers, labels FieldMask

	hashes  [MaxFields]Hash
	numbers [MaxFields]int64
	texts   [MaxFields]string
}

// Reset forgets all fields.
func (b *Builder) Reset() { b.identifiers, b.integers, b.labels = 0, 0, 0 }

// Present returns the fields set so far.
func (b *Builder) Present() FieldMask { return b.identifiers | b.integers | b.labels }

// SetIdentifier sets a hashed field.
func (b *Builder) SetIdentifier(field uint8, h Hash) {
	b.identifiers |= 1 << field
	b.hashes[field] = h
}

// SetInteger sets an integer field.
func (b *Builder) SetInteger(field uint8, v int64) {
	b.integers |= 1 << field
	b.numbers[field] = v
}

// SetLabel sets a label field.
func (b *Builder) SetLabel(field uint8, v string) {
	b.labels |= 1 << field
	b.texts[field] = v
}

// Label returns a label field that has been set.
func (b *Builder) Label(field uint8) (_ string, isSet bool) {
	return b.texts[field], b.labels.Has(field)
}

// A Head is everything about an event but its fields. A read needs only Version.
type Head struct {
	ID      string
	Type    uint8
	Time    int64
	Version uint32
}

// Append appends the encoded event.
func (b *Builder) Append(dst []byte, hasher *Hasher, head Head) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, prefixSize)...)
	dst = binary.AppendUvarint(dst, uint64(head.Version))
	dst = codec.AppendBytes(b.appendContent(dst, head.Time, head.Type), head.ID)
	hasher.ID(dst[len(dst)-len(head.ID):]).Append(dst[:start])
	return dst
}

func (b *Builder) appendContent(dst []byte, time int64, eventType uint8) []byte {
	dst = appendHead(dst, time, eventType, b.identifiers, b.integers, b.labels)
	for m := b.identifiers; m != 0; m &= m - 1 {
		dst = b.hashes[m.first()].Append(dst)
	}
	for m := b.integers; m != 0; m &= m - 1 {
		dst = binary.AppendVarint(dst, b.numbers[m.first()])
	}
	for m := b.labels; m != 0; m &= m - 1 {
		dst = codec.AppendBytes(dst, b.texts[m.first()])
	}
	return dst
}
