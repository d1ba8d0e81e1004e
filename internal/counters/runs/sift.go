package runs

import (
	"math"

	"example.com/velocity/internal/model/event"
)

// Sifted is a member that Sift is to look for.
type Sifted struct {
	Key   event.Hash
	Maybe bool // false only if no run has it
	bits  keyBits
}

// Sift asks the filters for some members, which must be in order. It takes one filter at a time, and so reads each in sequence.
func (r *Reader) Sift(members []Sifted) {
	first, last := &members[0], &members[len(members)-1]
	slice, later := r.parts(&Sought{Members, first.Key, r.sum.horizon, math.MaxUint64})
	layer := r.base.layerOf(first.Key)
	straddles := layer != r.base.layerOf(last.Key) || layer.sliceOf(first.Key) != layer.sliceOf(last.Key)
	for i := range members {
		m := &members[i]
		m.bits.set(m.Key)
		m.Maybe = straddles || slice != nil && slice.filterOf(Members).mayHave(slice.placeOf(m.Key), &m.bits)
	}
	for _, l := range later {
		l.filterOf(Members).sift(members)
	}
}

func (f *filter) sift(members []Sifted) {
	for i := range members {
		m := &members[i]
		if p := place(m.Key.Hi); f.words < 4 || m.bits.lacking((*[32]byte)(f.bytes[f.offset(p):])) == 0 {
			m.Maybe = m.Maybe || f.mayHave(p, &m.bits)
		}
	}
}
