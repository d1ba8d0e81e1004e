package counters_test

import (
	"testing"

	"example.com/velocity/internal/model/feature"
)

func TestAReplyTakesTheEarliestCopyAfterThatHasLeftTheWindow(t *testing.T) {
	s := newStory(t)
	first := s.now
	s.record(auth{id: 1, device: 1, time: first, amount: 5})
	s.now += 20 * feature.Minute
	x := s.score(auth{id: 1, device: 1, time: s.now, amount: 7})
	s.want(x, longSlot, sumBit, 5)
	s.want(x, shortSlot, countBit, 1)
	s.want(x, shortSlot, sumBit, 5)
	s.want(x, shortSlot, maxBit, 5)
	s.want(x, shortSlot, firstSeenBit, first)
	s.want(x, shortSlot, lastSeenBit, first)
}

func TestAReplyLoadsTheMemberOfACopyThatHasLeftTheWindow(t *testing.T) {
	const declinedCardsBit = declinesBit + 1 // over an hour
	s := newStory(t)
	s.record(auth{id: 1, device: 1, card: 1, time: s.now - 2*feature.Hour, declined: true})
	s.record(auth{id: 2, device: 1, card: 1, time: s.now - 30*feature.Minute, declined: true})
	s.recompute()
	s.restart()
	s.want(s.score(auth{id: 1, device: 1, card: 2, time: s.now, declined: true}), longSlot, declinedCardsBit, 1)
}

func TestEachFeatureOfAReplyTakesTheEarliestCopyThatItCounts(t *testing.T) {
	const declinedCardsBit = declinesBit + 1 // over a minute
	s := newStory(t)
	s.record(auth{id: 1, device: 1, card: 1, time: s.now - 30*feature.Minute})
	s.record(auth{id: 1, device: 1, card: 2, time: s.now - 20*feature.Minute, declined: true})
	s.record(auth{id: 2, device: 1, card: 2, time: s.now, declined: true})
	x := s.score(auth{id: 1, device: 1, card: 3, time: s.now, declined: true})
	s.want(x, shortSlot, distinctBit, 2)
	s.want(x, shortSlot, declinedCardsBit, 1)
}
