package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/space"
)

// leaveFree tells the store how much room its disk has.
func (s *story) leaveFree(bytes int64) {
	if s.Folder.Space == nil {
		s.Folder.Space = new(space.Gauge)
	}
	s.Folder.Space.Measured(bytes)
}

func TestAMergeWaitsUntilItLeavesTheReserve(t *testing.T) {
	const runs = 8
	s := newStory(t)
	s.leaveFree(space.Reserve + 1)
	for id := range runs {
		s.record(auth{id: id, device: 1, card: 1, time: s.now})
		s.streamAtOnce()
		s.recompute()
	}
	if s.sim.Run(time.Minute); s.Stats().Runs != runs {
		t.Fatalf("%d runs were merged into %d, without room for that", runs, s.Stats().Runs)
	}
	s.leaveFree(simfs.Plenty)
	s.await("the merge", func() bool { return s.Stats().Runs < runs })
}

// The story fails if the store does.
func TestAMergeThatFailsIsPutOff(t *testing.T) {
	for name, fail := range map[string]func(*simfs.FS, bool){"full": (*simfs.FS).SetFull, "syncs": (*simfs.FS).FailSyncs} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.beginSlowMerge()
			fail(s.disk, true)
			if s.sim.Run(time.Minute); s.Stats().Runs == 1 {
				t.Fatal("the merge didn't fail")
			}
			fail(s.disk, false)
			s.await("the merge", func() bool { return s.Stats().Runs == 1 })
		})
	}
}

func TestTheStreamAndTheRecomputeOutlastAFullDisk(t *testing.T) {
	s := newStory(t)
	fillUntil := func(done func() bool) {
		t.Helper()
		s.disk.SetFull(true)
		s.process.Release(host.Batch)
		if s.sim.Run(20 * time.Second); done() {
			t.Fatal("nothing had to be written")
		}
		s.disk.SetFull(false)
		s.await("the work that was put off", done)
	}
	s.record(auth{id: 1, device: 1, card: 1, time: s.now})
	s.sync()
	s.RecomputeEvery = 3 * time.Second
	fillUntil(func() bool { return s.Stats().Batch == s.applied() })

	s.process.Hold(host.Batch)
	s.record(auth{id: 2, device: 1, card: 1, time: s.now})
	s.streamAtOnce()
	s.RecomputeEvery = 3 * time.Second
	fillUntil(func() bool { return s.Stats().Batch == s.applied() })

	s.disk.SetFull(true)
	s.record(auth{id: 3, device: 1, card: 1, time: s.now})
	s.sync()
	s.sim.Run(20 * time.Second)
	s.Close()
	s.await("the end of the store", s.Closed)
}

func TestSparesGoWhenRoomIsShort(t *testing.T) {
	s := newStory(t)
	s.beginSlowMerge()
	s.keepBusy()
	s.await("spares", func() bool { return s.Stats().Runs == 1 && s.Clean() && s.spares() > 0 })
	s.leaveFree(space.Reserve - 1)
	if s.sim.Run(time.Second); s.spares() > 0 || s.Stats().StreamBehind == 0 {
		t.Errorf("%d spares are left, while %d rows wait for the stream", s.spares(), s.Stats().StreamBehind)
	}
}
