package counters_test

import (
	"errors"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAReplyTakesALaterCopyOnceTheEarliestHasLeftTheWindow(t *testing.T) {
	s := newStory(t, withoutOracle)
	s.record(auth{id: 1, device: 1, time: s.now, amount: 5})
	s.now += 20 * feature.Minute
	x := s.score(auth{id: 1, device: 1, time: s.now, amount: 7})
	s.want(x, longSlot, sumBit, 5)

	var broken error
	switch sum := x.got[place{0, shortSlot}].numbers[sumBit]; sum {
	case 5:
	case 7:
		broken = errors.New("the sum over ten minutes has the later copy's amount")
	default:
		t.Fatalf("the sum over ten minutes is %d", sum)
	}
	knownbug.Shows(t, "a reply takes a later copy once the earliest has left the window", broken)
}
