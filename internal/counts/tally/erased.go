package tally

import (
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// ErasedMembers returns those of some distinct features in which a fact's member was ever erased.
func ErasedMembers(family *feature.Family, distinct uint8, fact *feature.Fact, erasures *event.Erasures) (features uint8) {
	for m := fact.Counts & distinct; m != 0; m &= m - 1 {
		if f := First(family, m); erasures.Times(family.Operands[f.Operand].Field, fact.Member(f)) != nil {
			features |= 1 << f.Bit
		}
	}
	return features
}
