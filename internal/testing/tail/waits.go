package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A trip's waits follow each other, so they add up to its time.
var waitNames = [...]string{"queue", "in", "prior write", "own write", "count", "cover", "out"}

// waits divides the time of a trip's oldest call. What counting or the cover took beyond the sync goes to the later of the two.
func (t trip) waits() [len(waitNames)]time.Duration {
	s := t.stages
	var count, cover time.Duration
	if beyond := t.took - s[queueing] - s[inbound] - s[syncing] - s[outbound]; s[counting] >= s[covering] {
		count = beyond
	} else {
		cover = beyond
	}
	return [...]time.Duration{s[queueing], s[inbound], t.priorWrite, s[syncing] - t.priorWrite, count, cover, s[outbound]}
}

// describeWaits gives each wait's mean among the typical trips, and among the slowest hundredth.
func describeWaits(trips []trip) string {
	trips = slices.SortedFunc(slices.Values(trips), func(a, b trip) int { return cmp.Compare(a.took, b.took) })
	between := func(from, to int) []trip { return trips[len(trips)*from/100 : (len(trips)*to+99)/100] }
	return "typical:" + meanWaits(between(45, 55)) + "\nslowest 1%:" + meanWaits(between(99, 100)) + "\n"
}

func meanWaits(trips []trip) (text string) {
	var sums [len(waitNames)]time.Duration
	for _, t := range trips {
		for i, wait := range t.waits() {
			sums[i] += wait
		}
	}
	for i, name := range waitNames {
		text += fmt.Sprintf(" %s %s", name, ms(sums[i]/time.Duration(len(trips))))
	}
	return text
}
