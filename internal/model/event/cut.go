package event

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/model/codec"
)

// PrefixSize is that of an event's id hash, variant and sender.
const PrefixSize = prefixSize

// A Cut is all of a row's bytes but its time and two lengths, in their order. Unlike Parts, it interprets none of them.
type Cut struct {
	FlagsAndGroups, Prefix, Version, TypeAndMasks, Values, ID, Stamp []byte
}

// Cut points c into the bytes that the row was decoded from. It reports false if AppendRow would write a length in fewer bytes than they do.
func (row *Row) Cut(encoded []byte, c *Cut) bool {
	e := &row.Event
	_, lengthAt := uvarintAt(encoded, 1)
	_, timeAt := uvarintAt(e.raw, prefixSize)
	idSize, textAt := uvarintAt(e.raw, e.idAt)
	stampAt := textAt + int(idSize)
	c.FlagsAndGroups, c.Prefix, c.Version = encoded[:lengthAt], e.raw[:prefixSize], e.raw[prefixSize:timeAt]
	c.TypeAndMasks, c.Values = e.raw[timeAt+timeAndTypeSize-1:e.identifiersAt], e.raw[e.identifiersAt:e.idAt]
	c.ID, c.Stamp = e.raw[textAt:stampAt], e.raw[stampAt:]
	return lengthAt+lengthSize(len(e.raw))+len(e.raw) == len(encoded) && e.idAt+lengthSize(len(c.ID)) == textAt
}

// AppendRow appends the row that was cut.
func (c *Cut) AppendRow(dst []byte, time int64) []byte {
	size := len(c.Prefix) + len(c.Version) + timeAndTypeSize - 1 + len(c.TypeAndMasks) + len(c.Values) + lengthSize(len(c.ID)) + len(c.ID) + len(c.Stamp)
	dst = binary.AppendUvarint(append(dst, c.FlagsAndGroups...), uint64(size))
	dst = binary.LittleEndian.AppendUint64(append(append(dst, c.Prefix...), c.Version...), uint64(time))
	return append(codec.AppendBytes(append(append(dst, c.TypeAndMasks...), c.Values...), c.ID), c.Stamp...)
}

// lengthSize returns the bytes that a length takes as a uvarint.
func lengthSize(length int) int { return (bits.Len(uint(length|1)) + 6) / 7 }
