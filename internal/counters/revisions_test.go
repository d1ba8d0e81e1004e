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
		w := newWorld(seed, t.Errorf)
		w.auditsAtRest = true // only so do these seeds come to such a withdrawal
		w.simulate(seed)
	}
}

// The scored copy is 65 days old and has the highest revision. Of the three that were stored, only the lowest revision is left.
func TestAReplyToACopyThatIsNotStoredGoesByTheRememberedOnes(t *testing.T) {
	t.Parallel()
	simulate(1577, t.Errorf)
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

// The copy that gives the value is several id memories later than the earliest.
func TestARecountTakesAnEventsValueFromALaterCopy(t *testing.T) {
	s := newStory(t, revising, func(r *replica) { r.remember(feature.Minute) })
	at := start - 3*feature.Hour
	for id := 1; id <= 6; id++ {
		s.record(auth{id: id, device: 1, time: at, amount: int64(10 * id), revision: 9})
	}
	for step := range int64(8) {
		s.record(auth{id: 1, device: 1, time: at + (step+1)*feature.Minute, amount: 35 + step, revision: 8 - step})
		s.recompute()
	}
	for id := 4; id <= 6; id++ {
		s.record(auth{id: id, device: 1, time: at, amount: 0, revision: 9})
	}
	s.record(auth{id: 1, device: 1, time: at + 9*feature.Minute, amount: 33})
	s.recompute()
	s.want(s.readDevice(1), longSlot, maxBit, 33)
}
