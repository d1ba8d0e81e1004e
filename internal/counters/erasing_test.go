package counters_test

import (
	"testing"

	"example.com/velocity/internal/counters/inline"
)

func TestASweepCorrectsTheOtherCopiesMembersWhenItsIDsDoNotFit(t *testing.T) {
	const events = 300
	s := newStory(t, withoutOracle, func(r *replica) { r.now, r.memory = r.now+100, 512<<10 })
	for _, bot := range []bool{false, true} { // the copies that don't count come first in the log
		var copies []auth
		for id := range events {
			if copies = append(copies, auth{id: id, device: 1, card: 2 + id, time: start + 20}); bot {
				copies[id].card, copies[id].time = 1, start+10
			}
		}
		s.record(copies...)
	}
	s.recompute()
	s.want(s.readDevice(1), longSlot, distinctBit, 1)
	s.erase(erasure{"card", 1, s.now})
	s.sync()
	s.sweep()
	s.await("the sweep", func() bool { return !s.rebuilding })
	for id := range events {
		s.want(s.record(auth{id: events + id, device: 1, card: 2 + id, time: s.now}), longSlot, distinctBit, events)
	}
}

func TestASweepCorrectsMoreKeysThanItCanList(t *testing.T) {
	const devices = 200
	s := newStory(t, func(r *replica) { r.memory = 512 << 10 })
	onEachDevice := func(firstID, card int) (copies []auth) {
		for device := range devices {
			copies = append(copies, auth{id: firstID + device, device: 1 + device, card: card, time: s.now})
		}
		return copies
	}
	s.record(onEachDevice(0, 1)...)
	s.recompute()
	s.erase(erasure{"card", 1, s.now})
	s.sync()
	s.count(s.frameOf(onEachDevice(devices, 2)[:devices/2]), inline.NoValues, s.now) // no run has these
	s.sweep()
	s.await("the sweep", func() bool { return !s.rebuilding })
	s.want(s.readDevice(1), longSlot, distinctBit, 1)
	s.want(s.readDevice(devices), longSlot, distinctBit, 0)
	s.record(onEachDevice(2*devices, 2)...)
}
