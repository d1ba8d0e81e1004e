package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/platform/host"
)

// The retry's first copy is only on the disk, which is slow. Whichever seat leaves the row's keys has no touch that waits for that.
func TestARetryWhoseKeysAreAllLeftIsNotStreamedAsNew(t *testing.T) {
	for number := range 3 {
		for device := 1; device <= 6; device++ {
			s := newStory(t, func(r *replica) { r.seat, r.leaving = inline.Seat{Number: number, Of: 3}, true })
			payment := auth{id: 1, device: device, time: s.now, amount: 5}
			s.record(payment)
			s.recompute()
			s.restart()
			s.process.Hold(host.Urgent)
			s.apply(s.frameOf([]auth{payment}))
			s.sync()
			s.RecomputeEvery = 3 * time.Second
			s.sim.Run(2 * time.Second)
			s.process.Release(host.Urgent)
			s.TakeOn()
			s.await("the taking on", func() bool { return !s.Leaving() })
			s.want(s.readDevice(device), longSlot, sumBit, 5)
		}
	}
}

// Taking on holds up every request, so it must have few rows to fold.
func TestTheStreamCatchesUpBeforeKeysAreTakenOn(t *testing.T) {
	s := newStory(t, func(r *replica) { r.seat, r.leaving = inline.Seat{Of: 3}, true })
	for id := range 20 {
		s.record(auth{id: id, device: 1 + id, time: s.now})
	}
	s.sync()
	s.TakeOn()
	s.await("the taking on", func() bool { return !s.Leaving() })
	if behind := s.Stats().StreamBehind; behind != 0 {
		t.Errorf("it had %d rows to fold", behind)
	}
}
