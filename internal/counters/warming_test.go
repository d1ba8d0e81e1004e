package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
)

func (s *story) awaitWarmth() {
	s.t.Helper()
	s.await("the regular keys", func() bool { return !s.Warming() })
}

func TestAfterARestartTheLatestRegularKeysAreResident(t *testing.T) {
	t.Parallel()
	const earlier, latest = 30_000, 2000
	y := newTally(t, 2<<20)
	for range 2 {
		y.send(earlier, func(n int) int { return -1 - n })
	}
	y.now += feature.Second
	for range 2 {
		y.send(latest, func(n int) int { return 1 + n })
	}
	y.now += feature.Second
	y.send(earlier, func(n int) int { return 1 + latest + n })
	y.recompute()
	y.warms = true
	y.restart()
	y.awaitWarmth()
	y.send(latest, func(n int) int { return 1 + n })
	if stats := y.Stats(); stats.Loads > 0 || stats.MemoryBytes > y.memory {
		t.Errorf("some were cold, or too many were loaded: %+v", stats)
	}
}

func TestAReplayLoadsNoKeyAndIsFollowedByTheRegularOnes(t *testing.T) {
	t.Parallel()
	const keys = 2000
	y := newTally(t, 16<<20)
	y.send(keys, func(n int) int { return 1 + n })
	y.recompute()
	y.send(keys, func(n int) int { return 1 + n })
	y.sync()
	y.warms, y.skimsReplay = true, true
	y.restart()
	if !y.Skimming() {
		t.Error("it had nothing to replay")
	}
	y.awaitWarmth()
	y.send(keys, func(n int) int { return 1 + n })
	if stats := y.Stats(); stats.Loads > 0 {
		t.Errorf("some were cold: %+v", stats)
	}
}

func TestAfterASkimTheRegularKeysAreLoadedBeforeMoreRowsAreTaken(t *testing.T) {
	s := newStory(t, func(r *replica) { r.warms = true })
	s.record(auth{id: 1, device: 1, time: start})
	s.recompute()
	s.Behind(time.Minute)
	s.await("room for rows", s.TakesBulk)
	s.apply(s.frameOf([]auth{{id: 2, device: 1, time: start}}))
	s.sync()
	s.Behind(0)
	s.await("the end of the skim", func() bool { return !s.TakesBulk() })
	s.await("room for rows", s.TakesBulk)
	before := s.Stats()
	s.want(s.readDevice(1), longSlot, countBit, 2)
	if loads := s.Stats().Loads - before.Loads; loads != 0 {
		t.Errorf("a regular key took %d loads", loads)
	}
}
