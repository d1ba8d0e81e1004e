package event

import "encoding/binary"

// Drop points e at a copy without some fields, if it has any of them.
func (e *Event) Drop(fields FieldMask) {
	if e.Present()&fields != 0 {
		_ = e.Decode(e.without(fields)) // it was just encoded
	}
}

// AppendWhole appends the event with all its fields and its id, under e.Version, which the caller may have raised.
// Its CopyID stays the same.
func (e *Event) AppendWhole(dst []byte) []byte {
	_, versionSize := binary.Uvarint(e.raw[prefixSize:])
	dst = binary.AppendUvarint(append(dst, e.raw[:prefixSize]...), uint64(e.Version))
	return append(dst, e.raw[prefixSize+versionSize:]...)
}
