package counters_test

import (
	"testing"

	"example.com/velocity/internal/platform/host"
)

func TestRunsStayFewWhileTheRecomputeIsStarved(t *testing.T) {
	const steps = 100
	s := newStory(t)
	s.process.Hold(host.Batch)
	most := 0
	for id := range steps {
		s.record(auth{id: id, device: 1, card: id, time: start, amount: 2})
		s.streamAtOnce()
		most = max(most, s.Stats().Runs)
	}
	if most > 20 {
		t.Errorf("%d steps of the stream left up to %d runs", steps, most)
	}
	s.process.Release(host.Batch)
	s.everywhere(longSlot, sumBit, 2*steps)
}
