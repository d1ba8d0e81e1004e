package event

import "encoding/binary"

// AppendWhole appends the event with all its fields and its id, under e.Version, which the caller may have raised.
// Its CopyID stays the same.
func (e *Event) AppendWhole(dst []byte) []byte {
	_, versionSize := binary.Uvarint(e.raw[prefixSize:])
	dst = binary.AppendUvarint(append(dst, e.raw[:prefixSize]...), uint64(e.Version))
	return append(dst, e.raw[prefixSize+versionSize:]...)
}
