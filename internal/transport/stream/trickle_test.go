package stream

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host/simhost"
)

func TestATrickleLetsABurstPassAndThenKeepsItsPace(t *testing.T) {
	clock := simhost.New(1)
	trickle, saved := NewTrickle(clock.NewHost()), int(trickleSaves/trickleEvery)
	var sent []int
	added := 0
	add := func(count int) {
		for range count {
			number := added
			trickle.Add(func() { sent = append(sent, number) })
			added++
		}
	}
	for range 2 { // a rest brings the savings back
		before := added
		if add(saved); len(sent) != added || trickle.Outlasts(0) {
			t.Fatalf("%d of a burst of %d left at once", len(sent)-before, saved)
		}
		add(10 * saved)
		clock.Run(100 * trickleEvery)
		if paced := len(sent) - before - saved; paced < 99 || paced > 101 || !trickle.Outlasts(50*trickleEvery) || trickle.Outlasts(time.Second) {
			t.Fatalf("%d left in a hundred turns", paced)
		}
		if clock.Run(longestTrickle); len(sent) != added || !slices.IsSorted(sent) || trickle.Outlasts(0) {
			t.Fatalf("%d are left after the longest wait, or they left out of turn", added-len(sent))
		}
		clock.Run(2 * trickleSaves)
	}
}

func TestATrickleMakesNoCallLateThatHasASecondOrMore(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, time.Minute} {
		if MayTrickle(timeout, longestTrickle) || !MayTrickle(timeout, timeout*7/8) {
			t.Errorf("a call of %v may wait too long, or not at all", timeout)
		}
	}
}
