package event

import "encoding/binary"

// randomVariant is set beside a sender. Without it, a variant is zero or an earlier release's checksum of the event.
const randomVariant = 1 << 31

// A Sender is a random number below 1<<31 that marks one call's copy, so that a call which is sent again can tell that
// copy from an equal one of an earlier call. It is zero in an import, and in most rows of a segment.
type Sender uint32

// A Call is the random marks on one call's copy of an event. Among many calls with one id, some share a Sender.
type Call struct {
	Sender  Sender
	Variant uint32
}

// NewCall takes 64 random bits.
func NewCall(random uint64) Call { return Call{max(Sender(random>>33), 1), max(uint32(random), 1)} }

// Mark writes the call into an encoded event, if that is long enough to be one.
func (c Call) Mark(raw []byte) {
	if len(raw) >= prefixSize {
		binary.LittleEndian.PutUint32(raw[variantAt:], c.Variant)
		binary.LittleEndian.PutUint32(raw[senderAt:], uint32(c.Sender)|randomVariant)
	}
}

// Unmark takes the calls' marks off a sequence of rows, in place, and reports whether any had some.
func Unmark(rows []byte) (changed bool) {
	for at := 0; at < len(rows); {
		_, lengthAt := uvarintAt(rows, at+1)
		_, eventAt := uvarintAt(rows, lengthAt)
		at = skipBytes(rows, lengthAt)
		if at <= len(rows) && eventAt+prefixSize <= at && binary.LittleEndian.Uint64(rows[eventAt+variantAt:]) != 0 {
			binary.LittleEndian.PutUint64(rows[eventAt+variantAt:], 0)
			changed = true
		}
	}
	return changed
}

// HasChecksum reports that an earlier release made the variant from the fields. It would confirm a guess at an erased one.
func (e *Event) HasChecksum() bool { return IsChecksum(binary.LittleEndian.Uint64(e.raw[variantAt:])) }

// IsChecksum is HasChecksum for the Call of an event's Parts.
func IsChecksum(call uint64) bool { return uint32(call) != 0 && call>>32&randomVariant == 0 }

// WithoutChecksum returns the encoding of an event that HasChecksum, with a variant of zero.
func (e *Event) WithoutChecksum() []byte {
	return append(e.appendPrefix(make([]byte, 0, len(e.raw))), e.raw[prefixSize:]...)
}

// appendPrefix leaves out a checksum.
func (e *Event) appendPrefix(dst []byte) []byte {
	if dst = append(dst, e.raw[:prefixSize]...); e.HasChecksum() {
		binary.LittleEndian.PutUint32(dst[len(dst)-prefixSize+variantAt:], 0)
	}
	return dst
}
