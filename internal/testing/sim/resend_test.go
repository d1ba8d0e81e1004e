package sim

import (
	"testing"
	"time"
)

// Whether a resend is answered before its node dies depends on the seed, so this takes several.
func TestRuleAResendWaitsForTheSync(t *testing.T) {
	for seed := range uint64(8) {
		s := newStageOf(t, Options{Seed: seed, Seats: 3, Nodes: 4, Shards: 1})
		hung, c := s.followers[0], s.callers[0]
		s.Run(time.Second)
		hangDisk(hung)
		s.send(func(*request) {}, s.followers...)
		for range 3 {
			s.Run(5 * time.Millisecond)
			c.coordinator.LinkDown(hung.id)
			c.coordinator.LinkUp(hung.id)
		}
		s.Run(5 * time.Millisecond)
		c.reachOnly()
		kill(hung)()
		s.readFrom(time.Second, s.leader, hung)
	}
}
