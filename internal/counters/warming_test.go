package counters_test

import (
	"testing"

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
