package counters_test

import "testing"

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
