package main

import (
	"math/rand/v2"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	// A busy key's events are thinned to thinnedEvents in the last minute, and as many in each older span of the same ratio.
	// That is about 16 in a bucket, so the record has all its buckets, and is quick to make.
	thinnedEvents = 960
	// preloadAge is that of the auth which every card has, since the load generator's checker expects one.
	preloadAge = 12 * feature.Hour
)

// makeHistory returns the record of a key that has had so many events a second, at random times up to now.
// It is nil if none of them is in a window.
func makeHistory(shape *record.Shape, kind traffic.Kind, rate float64, now int64) []byte {
	var times []int64
	if kind.Field == traffic.Card {
		times = append(times, now-preloadAge)
	}
	for age := rand.ExpFloat64() / rate; int64(age*1000) < shape.Group.Longest; {
		times = append(times, now-int64(age*1000))
		age += rand.ExpFloat64() / min(rate, thinnedEvents/max(age, 60))
	}
	if len(times) == 0 {
		return nil
	}
	slices.Sort(times)
	var sum record.Sum
	sum.Begin(shape, now)
	// A node that has run for long has single events in RAM too, but one that starts doesn't load them.
	// This edit counts nothing, and keeps the record from being stated as a single event.
	sum.Add(&record.Edit{Time: times[0]})
	for _, at := range times {
		sum.Add(newEdit(shape.Group, kind, at))
	}
	return sum.Append(nil)
}

// newEdit makes up one event. Features with a filter don't count it.
func newEdit(group *feature.Group, kind traffic.Kind, at int64) *record.Edit {
	edit, eventType := &record.Edit{Time: at}, traffic.Login
	if rand.Float64() < kind.AuthShare {
		eventType = traffic.Auth
	}
	for i := range edit.Amounts {
		edit.Amounts[i] = 1 + rand.Int64N(traffic.MaxAmount)
	}
	for _, f := range group.Features {
		if slices.Contains(f.Events, eventType.String()) && len(f.Where) == 0 {
			edit.Features |= 1 << f.Bit
		}
	}
	return edit
}
