package counters_test

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// An outcome is judged without chains while its payment is in RAM, and folded so in the same run or a later one.
func TestAnOutcomeAddsOnlyTheFeaturesThatItsPaymentLacks(t *testing.T) {
	for name, between := range map[string]func(*story){
		"at once":         func(*story) {},
		"in the next run": (*story).recompute,
		"after a restart": func(s *story) { s.recompute(); s.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, func(r *replica) { r.everyRule = true }, rememberingADay)
			payment := auth{id: 1, device: 1, card: 1, time: s.now, amount: 2, sender: 1}
			outcome := payment
			outcome.declined, outcome.sender = true, 2
			s.record(payment)
			between(s)
			s.want(s.record(outcome), longSlot, declinesBit, 1)
			s.recompute()
			s.restart()
			fromRuns := s.readDevice(1)
			s.want(fromRuns, longSlot, countBit, 1)
			s.want(fromRuns, longSlot, sumBit, 2)
			s.want(fromRuns, longSlot, declinesBit, 1)
			s.want(s.record(outcome, payment), longSlot, declinesBit, 1)
		})
	}
}

// The second copy is only on a key with a short id memory, so the search for its older copies can't stand in for the third's.
func TestACopyThatAgreesIsStillComparedWithThoseThatOnlyItReaches(t *testing.T) {
	s := newStory(t)
	first := auth{id: 1, device: 1, time: s.now, amount: 2, sender: 1}
	s.record(first)
	s.recompute()
	s.now += 3 * feature.Day
	s.record(auth{id: 2, device: 2, time: s.now})
	s.recompute()
	s.restart()
	again := first
	again.time, again.sender, again.without = s.now, 2, ^event.GroupMask(1<<shortSlot)
	s.record(again)
	again.without = 0
	s.record(again) // whose values and duplicate the oracle checks
	s.recompute()
	s.readDevice(1)
}
