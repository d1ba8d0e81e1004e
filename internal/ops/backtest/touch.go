package backtest

import (
	"encoding/binary"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A touch is what one copy means to one key. Only a copy that isn't its id's first has a verdict.
//
//	touch   = shape [ id, if that has Recents ] change [ verdict ]
//	verdict = unseen features, changes, counted copies
//	change  = time, features, flags, each operand that isn't zero [ revision, withdrawn features ]
//
// The flags have a bit for each such operand, and then these.
const (
	undoFlag = 1 << (feature.MaxOperands + iota)
	revisionFlag
)

func appendTouch(dst []byte, c *record.Change) []byte {
	if dst = binary.AppendUvarint(dst, c.Shape.Number()); c.Shape.Recents != 0 {
		dst = binary.LittleEndian.AppendUint64(dst, c.ID)
	}
	return appendChange(dst, c)
}

func readTouch(in *codec.Reader, c *record.Change, key event.Hash, rules *record.Rules) {
	if c.Shape, c.Key = rules.Numbered(in.Uvarint()), key; c.Shape.Recents != 0 {
		c.ID = in.Uint64()
	}
	readChange(in, c)
}

func appendVerdict(dst []byte, v *ids.Verdict, shape *record.Shape) []byte {
	dst = append(dst, v.Unseen[shape.Group.Slot])
	for _, changes := range [...][]record.Change{v.Changes, v.Counted} {
		dst = binary.AppendUvarint(dst, uint64(len(changes)))
		for i := range changes {
			dst = appendChange(dst, &changes[i])
		}
	}
	return dst
}

func appendChange(dst []byte, c *record.Change) []byte {
	dst = append(binary.AppendVarint(dst, c.Time), c.Features, 0)
	flags := len(dst) - 1
	if c.Undo {
		dst[flags] = undoFlag
	}
	for i, operand := range c.Operands {
		if operand != (event.Hash{}) {
			dst = codec.AppendUvarints(dst, operand.Hi, uint64(operand.Lo))
			dst[flags] |= 1 << i
		}
	}
	if c.Revision != 0 {
		dst = append(binary.AppendVarint(dst, c.Revision), c.Withdraws)
		dst[flags] |= revisionFlag
	}
	return dst
}

// readChange leaves the shape, the key and the id as they are.
func readChange(in *codec.Reader, c *record.Change) {
	c.Time, c.Features = in.Varint(), in.Byte()
	flags := in.Byte()
	c.Undo, c.Operands = flags&undoFlag != 0, [feature.MaxOperands]event.Hash{}
	for i := range c.Operands {
		if flags>>i&1 != 0 {
			c.Operands[i] = event.Hash{Hi: in.Uvarint(), Lo: uint32(in.Uvarint())}
		}
	}
	if c.Revision, c.Withdraws = 0, 0; flags&revisionFlag != 0 {
		c.Revision, c.Withdraws = in.Varint(), in.Byte()
	}
}

func readVerdict(in *codec.Reader, v *ids.Verdict, own *record.Change) {
	v.Unseen[own.Shape.Group.Slot] = in.Byte()
	for _, changes := range [...]*[]record.Change{&v.Changes, &v.Counted} {
		*changes = (*changes)[:0]
		for i := range in.Uvarint() {
			*changes = append(*changes, *own)
			readChange(in, &(*changes)[i])
		}
	}
}
