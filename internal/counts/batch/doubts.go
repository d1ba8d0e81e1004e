package batch

import (
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
)

// Newest returns the latest event time on the key, or tally.Never.
func (r *Record) Newest() int64 {
	if r.Large() {
		return r.newest
	}
	newest := int64(tally.Never)
	for i := range r.copies {
		newest = max(newest, r.copies[i].Time)
	}
	return newest
}

// Erased returns those of some distinct features in which the key has an erased member.
func (r *Record) Erased(distinct uint8, erasures *event.Erasures) (features uint8, err error) {
	if r.Large() {
		return distinct, nil
	}
	for i := range r.copies {
		features |= tally.ErasedMembers(r.family, distinct, &r.copies[i].Fact, erasures)
	}
	return features, nil
}
