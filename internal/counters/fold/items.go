package fold

import (
	"encoding/binary"
	"math/bits"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// An item for a record is its shape's tag, a time, a kind (1) and a mask of features (1), and then by its kind:
//
//	an event on a key     its amounts
//	an event of a member  the member's key
//	a move                its two buckets
const (
	addItem = iota
	undoItem
	moveItem
)

func (f *Fold) beginItem(s *sorter, key event.Hash, shape *record.Shape, time int64, kind, features uint8) []byte {
	item := binary.AppendVarint(binary.AppendUvarint(s.begin(key), shape.Tag()), time-f.Horizon)
	return append(item, kind, features)
}

// addChange sorts what a change means for its key and its members.
func (f *Fold) addChange(c *record.Change) {
	if c.Features == 0 || c.Shape.Until(c.Time) <= f.Horizon {
		return
	}
	kind := uint8(addItem)
	if c.Undo {
		kind = undoItem
		f.noteUndo(c)
	}
	item := f.beginItem(&f.keys, c.Key, c.Shape, c.Time, kind, c.Features)
	for i, operand := range c.Shape.Family.Operands {
		if !operand.Member {
			item = binary.AppendVarint(item, int64(c.Operands[i].Hi))
		}
	}
	f.keys.end(c.Key, item)
	for m := c.Features & c.Shape.Distinct; m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		if shape := c.Shape.Members[bit]; shape.Until(c.Time) > f.Horizon {
			member := f.Rules.Member(c, bit)
			f.members.end(member, c.Key.Append(f.beginItem(&f.members, member, shape, c.Time, kind, 1<<bit)))
		}
	}
}

func (f *Fold) addMove(key event.Hash, shape *record.Shape, time int64, features uint8, m record.Move) {
	item := f.beginItem(&f.keys, key, shape, time, moveItem, features)
	f.keys.end(key, codec.AppendUvarints(item, uint64(m.From), uint64(m.To)))
}

// readItem fills in an edit. For a member, it returns the encoding of its key.
func (f *Fold) readItem(e *record.Edit, body []byte) (_ *record.Shape, key []byte) {
	in := codec.NewReader(body)
	shape := f.Rules.Tagged(in.Uvarint())
	e.Time = in.Varint() + f.Horizon
	kind, features := in.Byte(), in.Byte()
	e.Features, e.Undo, e.Moved = features, kind == undoItem, 0
	switch {
	case shape.IsMember():
		return shape, in.Rest()
	case kind == moveItem:
		e.Features = 0
		e.Move(uint8(bits.TrailingZeros8(features)), record.Move{From: uint32(in.Uvarint()), To: uint32(in.Uvarint())})
		return shape, nil
	}
	for i, operand := range shape.Family.Operands {
		if !operand.Member {
			e.Amounts[i] = in.Varint()
		}
	}
	return shape, nil
}
