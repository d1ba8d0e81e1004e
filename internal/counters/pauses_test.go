package counters_test

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// bystander is a resident key that nothing else touches.
const bystander = -1

// readsBystanderWithoutJobs holds back the jobs that requests can wait for, while something happens and the key is then read.
func (s *story) readsBystanderWithoutJobs(happen func()) (broken error) {
	s.readDevice(bystander)
	s.process.Hold(host.Urgent)
	happen()
	read := s.read(s.frameOf([]auth{{device: bystander}}), inline.KeyValues, s.now)
	if !s.sim.RunUntil(read.command.Complete, time.Second) {
		broken = errors.New("a read of an unchanged key waited for a job")
	}
	s.process.Release(host.Urgent)
	s.want(s.answer(read), longSlot, countBit, 1)
	return broken
}

func TestKnownBugAVeryLargeErasureHoldsUpNoOtherKey(t *testing.T) {
	eraseCardOf := func(devices int) error {
		s := newStory(t, withoutOracle, func(r *replica) { r.memory = 1 << 20 })
		copies := []auth{{id: -1, device: bystander, card: 2, time: s.now}}
		for id := range devices {
			copies = append(copies, auth{id: id, device: 1 + id, card: 1, time: s.now})
		}
		s.load(copies)
		s.recompute()
		s.erase(erasure{"card", 1, s.now})
		return s.readsBystanderWithoutJobs(func() {
			s.sweep()
			s.sim.Run(5 * time.Second)
		})
	}
	must.Succeed(t, eraseCardOf(10))
	knownbug.Shows(t, "an erasure that changes more keys than can be listed pauses all counting", eraseCardOf(3000), "waited for a job")
}
