package counters_test

import (
	"testing"

	"example.com/velocity/internal/platform/host"
)

// stalledStory has little memory, and a stream that takes no step.
func stalledStory(t *testing.T) *story {
	s := newStory(t, withoutOracle, func(r *replica) { r.memory = 1 << 20 })
	s.process.Hold(host.Stream)
	return s
}

// fillByLog applies frames for as long as the store takes them, and returns the last id.
func (s *story) fillByLog(missed bool) (id int) {
	for s.TakesBulk() {
		id++
		f := s.frameOf([]auth{{id: id, device: 1, card: 1, time: s.now}})
		f.missed = missed
		s.apply(f)
		s.readDevice(1)
	}
	return id
}

func TestOfferedRowsLeaveAThirdOfTheBacklogToWrites(t *testing.T) {
	s := stalledStory(t)
	offered, written := s.fillByLog(false), 0
	for ; !s.Full() && written < offered; written++ {
		s.record(auth{id: -written, device: 1, card: 1, time: s.now})
	}
	if written < offered/4 || written > offered/2 {
		t.Errorf("%d offered rows filled the backlog, and it then took %d writes", offered, written)
	}
}

func TestMissedWritesFillTheBacklogAsOthersDo(t *testing.T) {
	s := stalledStory(t)
	if missed := s.fillByLog(true); !s.Full() {
		t.Errorf("after %d missed writes it takes no more from the log, but does from callers", missed)
	}
}
