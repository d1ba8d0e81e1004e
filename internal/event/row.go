package event

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/codec"
)

// A FamilyMask has one bit for each slot of the definitions' feature families.
type FamilyMask uint64

// First returns the lowest slot. Iterate with: for m := mask; m != 0; m &= m - 1 { m.First() }.
func (m FamilyMask) First() uint8 { return uint8(bits.TrailingZeros64(uint64(m))) }

// RowFlags say what a shard owes a row besides counting it.
type RowFlags uint8

const (
	// Home marks the one shard that keeps the whole event, for export and backfill.
	Home RowFlags = 1 << iota
	// Forward marks a whole event that its other shards may lack, so this shard must deliver it to them.
	Forward
)

// A Row is one shard's share of an event: flags (1) | families (uvarint) | event (length and bytes).
type Row struct {
	Flags    RowFlags
	Families FamilyMask // the families whose key for this event lives on the shard
	Event    Event
}

// AppendRow appends a row that holds an encoded event.
func AppendRow(dst []byte, flags RowFlags, families FamilyMask, encoded []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(append(dst, byte(flags)), uint64(families)), encoded)
}

// EachRow decodes a sequence of rows. It reuses the Row that it passes to visit.
func EachRow(data []byte, visit func(*Row) error) error {
	var row Row
	for r := codec.NewReader(data); r.Len() > 0; {
		row.Flags, row.Families = RowFlags(r.Byte()), FamilyMask(r.Uvarint())
		if err := row.Event.Decode(r.Bytes()); err != nil {
			return err
		}
		if err := visit(&row); err != nil {
			return err
		}
	}
	return nil
}
