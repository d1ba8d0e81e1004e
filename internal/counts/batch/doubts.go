package batch

import (
	"cmp"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
)

// Newest returns the latest event time on the key, or tally.Never.
func (r *Record) Newest() int64 {
	if r.Large() {
		return r.newest
	}
	newest := int64(tally.Never)
	for c := r.copies; len(c) > 0; c = c.rest() {
		newest = max(newest, c.time())
	}
	return newest
}

// Erased returns those of some distinct features in which the key has an erased member.
func (r *Record) Erased(distinct uint8, erasures *event.Erasures) (features uint8, err error) {
	if r.Large() {
		return r.erasedEntries(distinct, erasures)
	}
	var one tally.Copy
	for c := r.copies; len(c) > 0; c = c.rest() {
		c.decode(&one)
		features |= tally.ErasedMembers(r.family, distinct, &one.Fact, erasures)
	}
	return features, nil
}

// erasedEntries goes on after a miss, which starts all the fetches at once.
func (r *Record) erasedEntries(distinct uint8, erasures *event.Erasures) (features uint8, err error) {
	for ; distinct != 0; distinct &= distinct - 1 {
		f := tally.First(r.family, distinct)
		for mark := range erasures.Marks(r.family.Operands[f.Operand].Field) {
			latest, missed := r.latestMarked(f, mark)
			err = cmp.Or(err, missed)
			if latest != tally.Never {
				features |= 1 << f.Bit
			}
		}
	}
	return features, err
}
