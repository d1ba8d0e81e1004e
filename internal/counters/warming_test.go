package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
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

func TestWorkersThatAreBehindDoNotDrawOutTheLoadingOfRegularKeys(t *testing.T) {
	t.Parallel()
	const keys = 60_000
	y := newTally(t, 64<<20)
	for range 2 {
		y.send(keys, func(n int) int { return 1 + n })
	}
	y.recompute()
	y.warms = true
	y.restart()
	y.process.SetWorkerLag(200 * time.Millisecond)
	began := y.sim.Now()
	for y.Warming() {
		y.readDevice(1)
	}
	if took := y.sim.Now() - began; took > 3*time.Second {
		t.Errorf("the keys were loaded after %v", took)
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

// skimWhileWarming has a restarted store reach the log, and then skim some events while its keys are being loaded.
func (s *story) skimWhileWarming(events ...auth) {
	s.warms = true
	s.restart()
	s.Behind(time.Minute)
	s.await("room for rows", s.TakesBulk)
	s.apply(s.frameOf([]auth{{id: -1, device: bystander, time: start}}))
	s.sync()
	s.process.Hold(host.Urgent)
	s.Behind(0)
	for _, each := range events {
		if s.sim.Run(time.Second); !s.TakesBulk() {
			s.t.Fatal("the log waits for the regular keys")
		}
		s.apply(s.frameOf([]auth{each}))
		s.sync()
	}
}

func TestASkimGoesOnWhileTheRegularKeysAreLoadedAndLeavesThemCurrent(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, time: start}, auth{id: 2, device: 1, time: start})
	s.recompute()
	s.skimWhileWarming(auth{id: 3, device: 1, time: start}, auth{id: 4, device: 1, time: start})
	s.process.Release(host.Urgent)
	s.awaitWarmth()
	before := s.Stats()
	s.want(s.readDevice(1), longSlot, countBit, 4)
	if loads := s.Stats().Loads - before.Loads; loads != 0 || before.Hits != 0 {
		t.Errorf("a regular key took %d loads, after %d touches", loads, before.Hits)
	}
}

// skimPastTheLog has a skim reach the log and ready its records, and then fall behind again, so that it goes on.
func (s *story) skimPastTheLog() {
	s.Behind(time.Minute)
	s.await("room for rows", s.TakesBulk)
	s.apply(s.frameOf([]auth{{id: -1, device: bystander, time: s.now}}))
	s.Behind(0)
	s.Tick()
	s.Behind(time.Second)
	if s.sim.Run(time.Second); !s.Skimming() {
		s.t.Fatal("the skim has ended")
	}
}

func (s *story) endSkim() {
	s.sync()
	s.Behind(0)
	s.awaitWarmth()
}

func TestAResidentMemberFollowsTheEndOfASkim(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, card: 1, time: s.now})
	s.recompute()
	s.skimPastTheLog()
	s.now += 20 * feature.Hour
	s.apply(s.frameOf([]auth{{id: 2, device: 1, card: 1, time: s.now}}))
	s.endSkim()
	s.record(auth{id: 3, device: 1, card: 1, time: s.now})
	s.now += 10 * feature.Hour
	s.want(s.readDevice(1), longSlot, distinctBit, 1)
}

// The corrected record has the rows that the stream has yet to write.
func TestACorrectionAtTheEndOfASkimCountsNoRowTwice(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, time: start, amount: 6})
	s.lower(1) // so that the recompute ranks the key's extremes afresh
	s.streamAtOnce()
	s.skimPastTheLog()
	s.sync()
	s.streamAtOnce()
	s.sim.Run(time.Second)
	recomputed := false
	s.Recompute(func(snapshot *counters.Snapshot, err error) {
		must.Succeed(t, err)
		snapshot.Release()
		recomputed = true
	})
	s.apply(s.frameOf([]auth{{id: 2, device: 1, time: start, amount: 10}}))
	s.await("the recompute", func() bool { return recomputed })
	s.endSkim()
	s.want(s.readDevice(1), longSlot, countBit, 2)
}

func TestNearTheLogTheRegularKeysAreLoadedBesideASkim(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, card: 1, time: s.now}, auth{id: 2, device: 1, card: 1, time: s.now})
	s.recompute()
	s.warms = true
	s.restart()
	s.process.Hold(host.Urgent)
	s.record(auth{id: 3, device: 1, card: 1, time: s.now}) // which makes its member resident
	s.streamAtOnce()
	s.Behind(time.Minute)
	s.await("room for rows", s.TakesBulk)
	s.apply(s.frameOf([]auth{{id: -1, device: bystander, time: s.now}}))
	s.process.Release(host.Urgent)
	s.Behind(time.Nanosecond)
	s.sim.Run(time.Second)
	if !s.Skimming() || s.Stats().LiveKeys == 0 {
		t.Fatalf("no key was loaded while it was still behind: %+v", s.Stats())
	}
	s.now += 20 * feature.Hour
	s.apply(s.frameOf([]auth{{id: 4, device: 1, card: 1, time: s.now}}))
	s.endSkim()
	s.record(auth{id: 5, device: 1, card: 1, time: s.now})
	s.now += 10 * feature.Hour
	s.want(s.readDevice(1), longSlot, distinctBit, 1)
}
