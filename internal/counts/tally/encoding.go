package tally

import (
	"encoding/binary"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// AppendFact encodes a fact, with its time relative to base:
//
//	id (12) | counts (1) | time - base (varint) | each operand of the family: member (12) or amount (varint)
func AppendFact(dst []byte, family *feature.Family, fact *feature.Fact, base int64) []byte {
	dst = binary.AppendVarint(append(fact.ID.Append(dst), fact.Counts), fact.Time-base)
	for i, operand := range family.Operands {
		if operand.Member {
			dst = fact.Operands[i].Append(dst)
		} else {
			dst = binary.AppendVarint(dst, int64(fact.Operands[i].Hi))
		}
	}
	return dst
}

// ReadFact decodes what AppendFact wrote.
func ReadFact(r *codec.Reader, family *feature.Family, fact *feature.Fact, base int64) {
	fact.ID, fact.Counts, fact.Time = readHash(r), r.Byte()&All(family), base+r.Varint()
	fact.Operands = [feature.MaxOperands]event.Hash{}
	for i, operand := range family.Operands {
		if operand.Member {
			fact.Operands[i] = readHash(r)
		} else {
			fact.Operands[i].Hi = uint64(r.Varint())
		}
	}
}

func readHash(r *codec.Reader) event.Hash {
	if b := r.Take(event.HashSize); b != nil {
		return event.ReadHash(b)
	}
	return event.Hash{}
}

// Append encodes t as two varints. The second is zero for any count or sum that fits in 64 bits.
func (t Total) Append(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, t.Lo), t.Hi-t.Lo>>63)
}

// ReadTotal decodes what Total.Append wrote.
func ReadTotal(r *codec.Reader) Total {
	lo := r.Varint()
	return Total{lo, r.Varint() + lo>>63}
}
