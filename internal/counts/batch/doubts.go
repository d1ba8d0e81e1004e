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
	for c := r.copies; len(c) > 0; c = c.rest() {
		newest = max(newest, c.time())
	}
	return newest
}

// Erased returns those of some distinct features in which the key has an erased member.
func (r *Record) Erased(distinct uint8, erasures *event.Erasures) (features uint8, err error) {
	if r.Large() {
		return distinct, nil
	}
	var one tally.Copy
	for c := r.copies; len(c) > 0; c = c.rest() {
		c.decode(&one)
		features |= tally.ErasedMembers(r.family, distinct, &one.Fact, erasures)
	}
	return features, nil
}
