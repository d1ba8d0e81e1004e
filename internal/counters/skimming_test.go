package counters_test

import (
	"testing"
	"time"
)

func TestAReplicaThatIsFarBehindTouchesNoKeyAndThenDropsOnlyThoseThatHaveChanged(t *testing.T) {
	const changed, untouched, missed = 1, 2, 50
	s := newStory(t)
	s.record(auth{id: -1, device: changed, time: start}, auth{id: -2, device: untouched, time: start})
	s.recompute()
	before := s.Stats()

	s.Behind(time.Minute)
	for id := range missed {
		s.await("room for rows", s.TakesBulk)
		s.apply(s.frameOf([]auth{{id: id, device: changed, time: start}}))
	}
	s.sync()
	s.Behind(0)
	if s.TakesBulk() || !s.Warming() {
		t.Error("it goes on before the stream has caught up")
	}
	s.await("the end of skimming", func() bool { return s.TakesBulk() && !s.Warming() })
	if hits := s.Stats().Hits - before.Hits; hits != 0 {
		t.Errorf("the workers did %d touches", hits)
	}

	s.want(s.readDevice(untouched), longSlot, countBit, 1)
	if loads := s.Stats().Loads - before.Loads; loads != 0 {
		t.Errorf("a key that hadn't changed took %d loads", loads)
	}
	s.want(s.score(auth{id: missed - 1, device: changed, time: start}), longSlot, countBit, 1+missed)
}
