package counters_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/space"
)

const holdingPeriod = 30 * time.Second

// newHolder returns a store that holds even the smallest runs.
func newHolder(t *testing.T, settings ...func(*replica)) *story {
	t.Helper()
	return newStory(t, append(settings, func(r *replica) { r.leastHeld, r.recomputeEvery = 1, holdingPeriod })...)
}

// vouchedStep logs an event and a cut, and waits until a voucher has made its run exact.
func (s *story) vouchedStep(peer *story, ownTurn bool) {
	s.t.Helper()
	event := auth{id: len(s.copies), device: 1, card: 1 + len(s.copies), time: s.now}
	s.record(event)
	peer.record(event)
	named, other := peer, s
	if ownTurn {
		named, other = s, peer
	}
	voucher := named.takeTurn()
	other.cut(false)
	other.Vouch(voucher)
	named.Vouch(voucher)
	for _, r := range []*story{s, peer} {
		r.await("the exact run", func() bool { return r.Stats().Batch == r.applied() })
		r.sim.Run(time.Second)
	}
}

func (s *story) runsOnDisk() int {
	return len(slices.DeleteFunc(s.disk.Files(runsDir), func(path string) bool { return filepath.Ext(path) != ".run" }))
}

func TestOnlyTheMergeOfHeldRunsReachesTheDiskAndPeersMergeAtOtherSteps(t *testing.T) {
	s, peer := newHolder(t), newHolder(t)
	for step, want := range [][2]int{{}, {}, {}, {}, {}, {0, 1}, {1, 1}} {
		s.vouchedStep(peer, step%2 == 0)
		if got := [2]int{s.runsOnDisk(), peer.runsOnDisk()}; got != want {
			t.Fatalf("after step %d the two have %v runs on disk, want %v", step+1, got, want)
		}
	}
	if s.Recomputed() != s.applied() || peer.Recomputed() >= peer.applied() {
		t.Errorf("of %d entries, the logs may lose %d and %d", s.applied(), s.Recomputed(), peer.Recomputed())
	}
}

func TestARestartCountsAgainWhatWasOnlyHeld(t *testing.T) {
	for steps := 1; steps <= 14; steps++ {
		s, peer := newHolder(t), newHolder(t)
		for step := range steps {
			s.vouchedStep(peer, step%2 == 1)
		}
		needless, loan := s.Recomputed(), s.Lend()
		for _, file := range loan.Files {
			if !slices.Contains(s.disk.Files(runsDir), filepath.Join(runsDir, file.Name)) {
				t.Fatalf("after %d steps it lends %s, which isn't on disk", steps, file.Name)
			}
		}
		loan.Release()
		s.restart()
		if found := s.Stats().Stream; found != needless {
			t.Fatalf("after %d steps the log could lose %d entries, and a restart finds runs for %d", steps, needless, found)
		}
		s.everywhere(longSlot, countBit, int64(steps))
	}
}

func TestHeldRunsAreSavedOnceTheRowsStopOrHaveWaitedLong(t *testing.T) {
	for _, stops := range []bool{true, false} {
		s, peer := newHolder(t), newHolder(t)
		s.vouchedStep(peer, false)
		first, longest := s.applied(), holdingPeriod/2
		if !stops {
			longest = 2 * holdingPeriod
		}
		for waited := time.Duration(0); waited < longest; waited += time.Second {
			if !stops {
				s.record(auth{id: len(s.copies), device: 1, time: s.now})
			}
			s.sim.Run(time.Second)
		}
		if s.Recomputed() < first {
			t.Errorf("the rows stop: %v; after %v the run is still only in RAM", stops, longest)
		}
	}
}

func TestHeldRunsAreSavedBeforeTheDiskIsNearlyFullAndWaitOnceItIs(t *testing.T) {
	for free, want := range map[int64]int{4 * space.Reserve: 0, 2 * space.Reserve: 1, space.Floor: 0} {
		s, peer := newHolder(t), newHolder(t)
		s.vouchedStep(peer, false)
		onDisk := s.Stats().DiskBytes
		s.leaveFree(free)
		if s.sim.Run(time.Second); free == space.Floor {
			s.sim.Run(3 * holdingPeriod)
		}
		if got := s.runsOnDisk(); got != want || (s.Stats().DiskBytes > onDisk) != (want > 0) {
			t.Errorf("with %d MiB free, %d runs are saved, and it says that the disk has %d bytes, after %d", free>>20, got, s.Stats().DiskBytes, onDisk)
		}
		s.leaveFree(4 * space.Reserve)
		s.await("the save", func() bool { return s.runsOnDisk() == 1 })
	}
}

func TestALapOrAnErasureThatFindsHeldRunsOutlastsAPowerCut(t *testing.T) {
	for name, happen := range map[string]func(*story){
		"lap": func(s *story) {
			s.Lap(nil)
			s.await("the lap", func() bool { return s.Stats().Laps > 0 })
		},
		"erasure": func(s *story) {
			s.erase(erasure{"card", 99, s.now})
			s.sync()
			s.sweep()
			s.await("the amendment", func() bool { return !s.rebuilding })
		},
	} {
		s, peer := newHolder(t), newHolder(t)
		s.vouchedStep(peer, false)
		s.vouchedStep(peer, true)
		s.process.Delay(host.Batch, 5*time.Second) // the merge that saves them
		s.recompute()
		s.process.Delay(host.Batch, 0)
		happen(s)
		if s.restart(); s.Stats().Stream != s.applied() {
			t.Errorf("after the %s, a restart finds %+v", name, s.Stats())
		}
		s.everywhere(longSlot, countBit, 2)
	}
}

func TestRunsAreHeldOnlyWhereMemoryIsAmple(t *testing.T) {
	for memory, holds := range map[int64]bool{roomy: true, 1 << 20: false} {
		s := newHolder(t, withoutOracle, func(r *replica) { r.memory = memory })
		s.load(distinctAuths(500))
		s.streamAtOnce()
		held, _ := s.Folder.Held()
		if held > 0 != holds || s.runsOnDisk() > 0 == holds || s.Stats().MemoryBytes < held {
			t.Errorf("with %d bytes of memory, %d are held: %+v", memory, held, s.Stats())
		}
		s.recompute()
		s.await("the memory's return", func() bool { held, _ = s.Folder.Held(); return held == 0 })
	}
}

func distinctAuths(count int) (all []auth) {
	for n := range count {
		all = append(all, auth{id: n, device: 1 + n, card: 1 + n, time: start})
	}
	return all
}

func TestAPressedStreamHoldsItsRunsOnceItHasCaughtUp(t *testing.T) {
	s := newHolder(t, withoutOracle, func(r *replica) { r.memory = 1 << 20 })
	s.fillByLog(false)
	s.recompute()
	s.sim.Run(time.Second)
	s.record(auth{id: -1, device: 1, time: s.now})
	s.streamAtOnce()
	if held, _ := s.Folder.Held(); held == 0 {
		t.Errorf("it holds nothing: %+v", s.Stats())
	}
}
