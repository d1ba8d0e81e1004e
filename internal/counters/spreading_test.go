package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
)

// withSlowAllowance returns a store that has some exact runs, which are too old to be the stream's own. Its requests never stop for long.
func withSlowAllowance(t *testing.T, runs int) (s *story, serve func(time.Duration)) {
	t.Helper()
	s = newStory(t, withoutOracle, func(r *replica) { r.memory = 1 << 20 })
	s.AllowAtLeast(1)
	for run := range runs {
		s.now += feature.Minute
		var copies []auth
		for n := range 150 {
			copies = append(copies, auth{id: 150*run + n, device: 1 + n, card: 1 + run, time: s.now})
		}
		s.load(copies)
		s.sim.Run(10 * time.Second) // so that the stream's rate is low
		s.readDevice(1)
		s.recompute()
	}
	return s, func(d time.Duration) {
		for range d / (200 * time.Millisecond) {
			s.readDevice(1)
			s.sim.Run(200 * time.Millisecond)
		}
	}
}

func TestLapsAndLaterMergesAreSpreadOnlyBesideRequests(t *testing.T) {
	for name, runs := range map[string]int{"a lap": 5, "a merge": 6} {
		s, serve := withSlowAllowance(t, runs)
		if name == "a lap" {
			s.Lap(nil)
		}
		if serve(5 * time.Second); s.Stats().Runs < runs {
			t.Errorf("%s has ended at once: %+v", name, s.Stats())
		}
		if s.sim.Run(2 * time.Second); s.Stats().Runs != 1 {
			t.Errorf("%s rests though no request comes: %+v", name, s.Stats())
		}
		s.restart()
		for device := 1; device <= 150; device++ {
			s.want(s.readDevice(device), longSlot, countBit, int64(runs))
		}
	}
}

func TestAStoreThatClosesWhileAMergeRestsLeavesNoFileOpen(t *testing.T) {
	s, serve := withSlowAllowance(t, 6)
	serve(time.Second)
	if s.runsOnDisk() != 7 {
		t.Fatalf("no merge is under way: %+v", s.Stats())
	}
	s.Close()
	s.await("the end of the store", s.Closed)
	if open := s.files.open.Load(); open != 0 || s.runsOnDisk() != 6 {
		t.Errorf("%d files are open, and %d runs are on disk", open, s.runsOnDisk())
	}
}
