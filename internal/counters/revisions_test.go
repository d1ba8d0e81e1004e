package counters_test

import (
	"testing"

	"example.com/velocity/internal/model/feature"
)

func revising(r *replica) {
	r.revises = true
	r.remember(feature.DefaultIDMemory)
}

// Without those traces, an audit finds a difference in the first seed, and a read counts a withdrawn event in the second.
func TestAWithdrawalDatesTheRecordsOfTheCopyThatItBeats(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{220, 1059} {
		simulate(seed, t.Errorf)
	}
}

func TestTheRecountOfAnExtremeTakesTheLowestRevision(t *testing.T) {
	s := newStory(t, revising)
	for id := 1; id <= 6; id++ {
		s.record(auth{id: id, device: 1, time: start, amount: int64(id)})
	}
	s.record(auth{id: 3, device: 1, time: start, amount: -1, revision: 1})
	s.recompute()
	s.lower(6, 5, 4)
	s.recompute()
	s.want(s.readDevice(1), longSlot, maxBit, 3)
}
