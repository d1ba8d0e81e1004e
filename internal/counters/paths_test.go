package counters_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func TestALaggingStreamChangesNoCount(t *testing.T) {
	s := newStory(t, func(r *replica) { r.memory, r.recomputeEvery = 1, time.Second })
	s.process.Hold(host.Stream)
	const attempts = 100
	for n := 1; n <= attempts; n++ {
		s.sim.Run(50 * time.Millisecond)
		s.now = s.sim.Wall()
		x := s.record(auth{id: n, device: 1, card: n, time: s.now})
		s.sync()
		for _, slot := range []uint8{shortSlot, longSlot} {
			s.want(x, slot, countBit, int64(n))
			s.want(x, slot, distinctBit, int64(n))
		}
	}
	if stats := s.Stats(); stats.Stream != 0 || stats.StreamLag < 4*time.Second || stats.Evictions != 0 {
		t.Fatalf("the stream wasn't held back, or keys were evicted without it: %+v", stats)
	}
	s.process.Release(host.Stream)
	s.await("the stream", func() bool { return s.Stats().Stream == s.applied() })
	s.everywhere(longSlot, distinctBit, attempts)
}

// evictAll leaves no memory, and sweeps until the runs alone have every key.
func (s *story) evictAll() {
	s.t.Helper()
	memory := s.memory
	for s.memory = 1; s.Stats().LiveKeys > 0; s.sim.Run(200 * time.Millisecond) {
		s.readDevice(-1)
	}
	s.memory = memory
	s.sim.Run(200 * time.Millisecond)
}

func TestAnEvictedKeysLongWindowsComeBackFromTheStreamsRuns(t *testing.T) {
	s := newStory(t)
	s.process.Hold(host.Batch)
	for day := range 3 {
		s.now = start + int64(day)*feature.Day
		s.record(auth{id: day, device: 1, card: 1 + day, time: s.now, amount: 10})
		s.streamAtOnce()
	}
	s.evictAll()
	x := s.record(auth{id: 3, device: 1, card: 1, time: s.now, amount: 1})
	for bit, number := range []int64{countBit: 4, sumBit: 21, distinctBit: 3} {
		s.want(x, longSlot, bit, number)
	}
	if stats := s.Stats(); stats.Batch != 0 || stats.Loads == 0 {
		t.Fatalf("the key didn't come from provisional runs: %+v", stats)
	}
}

func TestTheRunsOrderOfCopiesIsNotTakenForTheRequestPaths(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 9, device: 2, time: start})
	s.streamAtOnce()
	s.score(auth{id: 1, device: 1, card: 1, time: start})
	s.record(auth{id: 1, device: 1, card: 2, time: start + 1}) // a duplicate, which the log has first
	s.recompute()
	s.memory = 1
	for range 10 {
		s.sim.Run(200 * time.Millisecond)
		s.readDevice(-1)
	}
	s.want(s.score(auth{id: 2, device: 1, card: 2, time: start}), longSlot, distinctBit, 2)
}

func TestEveryKindMovesToTheWinningCopyAtOnce(t *testing.T) {
	s := newStory(t, func(r *replica) { r.now += 10 })
	s.record(auth{id: 1, device: 1, card: 1, time: start + 3, amount: 5}, auth{id: 2, device: 1, card: 2, time: start + 9, amount: 8})
	s.recompute()
	earlier := s.record(auth{id: 2, device: 1, card: 1, time: start + 1, amount: 2})
	for bit, number := range []int64{countBit: 2, sumBit: 7, distinctBit: 1, maxBit: 5, firstSeenBit: start + 1, lastSeenBit: start + 3} {
		s.want(earlier, longSlot, bit, number)
	}
	s.score(auth{id: 3, device: 1, time: start + 2, amount: 1}) // in no run, and neither lost nor doubled
	s.recompute()
	for bit, number := range []int64{countBit: 3, sumBit: 8, distinctBit: 1, maxBit: 5, firstSeenBit: start + 1, lastSeenBit: start + 3} {
		s.want(s.readDevice(1), longSlot, bit, number)
	}
	if stats := s.Stats(); stats.Loads != 0 {
		t.Fatalf("the record wasn't resident: %+v", stats)
	}
}

func (s *story) runFiles() (contents [][]byte) {
	s.await("the removal of old runs", s.Clean)
	for _, path := range s.disk.Files(runsDir) {
		must.Succeed(s.t, vfs.With(s.disk, path, func(f vfs.File) error {
			contents = append(contents, must.Get(vfs.ReadAll(f)))
			return nil
		}))
	}
	return contents
}

func TestARunIsTheSameBytesInWhateverOrderFramesWereHeld(t *testing.T) {
	w := newWorld(1, t.Fatalf)
	w.devices, w.newIDs, w.ages = 3, 2, ages
	var copies [][]auth
	for range 40 {
		copies = append(copies, w.newFrame().auths())
	}
	var first [][]byte
	for order := range uint64(3) {
		s, frames := newStory(t, withoutOracle), make([]*frame, len(copies))
		for _, i := range rand.New(rand.NewPCG(order, 0)).Perm(len(copies)) {
			frames[i] = s.frameOf(copies[i])
			s.answer(s.count(frames[i], inline.NoValues, s.now))
		}
		var files [][]byte
		for half := range slices.Chunk(frames, len(frames)/2) {
			s.apply(half...)
			s.streamAtOnce()
			files = append(files, s.runFiles()...)
			s.recompute()
			files = append(files, s.runFiles()...)
		}
		if first == nil {
			first = files
		} else if !slices.EqualFunc(first, files, bytes.Equal) {
			t.Fatalf("order %d gave other runs", order)
		}
	}
}

// costOf counts some copies through all three paths, and returns the bytes that each allocated or read from the log.
func costOf(t *testing.T, copies int, draw func(n int) auth) (bytes uint64) {
	s := newStory(t, withoutOracle)
	t.Chdir(t.TempDir())
	restartOnRealFiles := func() { // the simulated disk's own allocations would hide a part of the difference
		s.process.Kill()
		must.Succeed(t, s.bootOn(vfs.OS))
	}
	restartOnRealFiles()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for n := 0; n < copies; {
		var batch []auth
		for ; len(batch) < 50; n++ {
			batch = append(batch, draw(n))
		}
		if s.record(batch...); n%(copies/2) == 0 {
			s.recompute()
			restartOnRealFiles()
		}
	}
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc + uint64(s.log.read.Load())) / uint64(copies)
}

func TestManyCopiesOfOneIDCostAboutWhatDistinctIDsDo(t *testing.T) {
	needs.FullRun(t)
	for name, draw := range manyCopies {
		const copies = 40_000
		one, distinct := costOf(t, copies, draw), costOf(t, copies, func(n int) auth {
			a := draw(n)
			a.id = n
			return a
		})
		t.Logf("%s: %d bytes for a copy, and %d for a distinct id", name, one, distinct)
		if one > 3*distinct {
			t.Errorf("%s: the copies cost too much", name)
		}
	}
}

// manyCopies are ways to send one id over and over.
var manyCopies = map[string]func(n int) auth{
	"retries without a time": func(n int) auth { return auth{device: 1, card: 1, time: start + int64(n), sender: event.Sender(n)} },
	"a card each":            func(n int) auth { return auth{device: 1, card: 1 + n, time: start} },
	"each earlier than the last": func(n int) auth {
		return auth{card: 1, device: 1, time: start - int64(n), without: 1<<shortSlot | 1<<longSlot}
	},
}

// sendInSteps sends copies through all three paths, which take a step after every so many.
func (s *story) sendInSteps(from, to, perStep int, draw func(n int) auth) {
	for n := from; n < to; {
		var batch []auth
		for ; len(batch) < 50; n++ {
			batch = append(batch, draw(n))
		}
		if s.record(batch...); n%perStep == 0 {
			s.recompute()
		}
	}
}

func TestAStepReadsNoMoreOfTheLogHoweverManyCopiesCameBefore(t *testing.T) {
	const perStep, stretch = 200, 4000
	for name, draw := range manyCopies {
		s := newStory(t, withoutOracle)
		var read [3]int64
		for i := range read {
			s.sendInSteps(i*stretch, (i+1)*stretch, perStep, draw)
			read[i] = s.log.read.Swap(0)
			s.restart()
		}
		if read[2] > read[1]+read[1]/10 {
			t.Errorf("%s: equal stretches read %d bytes", name, read)
		}
	}
}

func BenchmarkManyCopiesOfOneID(b *testing.B) {
	for name, draw := range manyCopies {
		for _, copies := range []int{40_000, 400_000} {
			b.Run(fmt.Sprint(name, "/", copies), func(b *testing.B) {
				for b.Loop() {
					newStory(b, withoutOracle, func(r *replica) { r.memory = 1 << 30 }).sendInSteps(0, copies, 10_000, draw)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*copies), "µs/copy")
			})
		}
	}
}

func TestAFloodOfFreshKeysLeavesThoseThatWereSeenTwiceResident(t *testing.T) {
	s := newStory(t, withoutOracle, func(r *replica) { r.memory, r.recomputeEvery = 4<<20, time.Second })
	const regulars, flood = 500, 60_000
	id := 0
	send := func(first, count int) {
		var batch []auth
		for device := first; device < first+count; device++ {
			id++
			batch = append(batch, auth{id: id, device: device, time: s.now})
		}
		s.record(batch...)
		s.sync()
		s.sim.Run(100 * time.Millisecond)
	}
	send(1, regulars)
	send(1, regulars)
	for sent := 0; sent < flood; sent += regulars {
		send(1+regulars+sent, regulars)
	}
	before := s.Stats()
	send(1, regulars)
	if after := s.Stats(); before.Evictions < flood || after.Loads != before.Loads || after.MemoryBytes > s.memory {
		t.Fatalf("before the regulars came back: %+v\nafter: %+v", before, after)
	}
}

// withRuns returns a story whose runs have records, members and ids.
func withRuns(t *testing.T) *story {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, card: 1, time: start, amount: 7})
	s.recompute()
	s.record(auth{id: 2, device: 1, card: 2, time: start, amount: 8, declined: true})
	s.streamAtOnce()
	s.await("the removal of old runs", s.Clean)
	return s
}

func TestDamageToARunIsReportedAndGivesNoValue(t *testing.T) {
	s := withRuns(t)
	healthy, copies := s.disk, s.copies
	try := func(what string, damage func() error) {
		s.process.Kill()
		s.disk, s.copies, s.unlogged = healthy.Clone(), slices.Clip(copies), nil
		must.Succeed(t, damage())
		var failure error
		s.failed = func(err error) { failure = err }
		if failure = s.boot(); failure == nil { // the oracle checks any value
			s.count(s.frameOf([]auth{{id: 1, device: 1, card: 1, time: start}, {id: 2, device: 1, card: 2, time: start, declined: true}}), inline.ScoredValues, s.now)
			s.sim.Run(50 * time.Millisecond)
		}
		if !errors.Is(failure, vfs.ErrDamaged) {
			t.Fatalf("%s gave the error %v", what, failure)
		}
	}
	contents := s.runFiles()
	for i, path := range healthy.Files(runsDir) {
		for at := 0; at < len(contents[i]); at += 1 + min(at/100, (len(contents[i])-at)/20) {
			try(fmt.Sprintf("flipping byte %d of %s", at, path), func() error { return s.disk.FlipByte(path, int64(at)) })
		}
		try("truncating "+path, func() error { return vfs.With(s.disk, path, func(f vfs.File) error { return f.Truncate(7) }) })
		if i < len(contents)-1 { // without a manifest there are no runs, and the log is counted from its start
			try("removing "+path, func() error { return s.disk.Remove(path) })
		}
	}
}

// An explanation can then ask another replica at once.
func TestAValueThatIsSoughtInADamagedRunEndsWithTheError(t *testing.T) {
	s := withRuns(t)
	s.failed = func(error) {}
	for _, path := range s.disk.Files(runsDir) {
		must.Succeed(t, vfs.With(s.disk, path, func(f vfs.File) error {
			_, err := f.WriteAt(slices.Repeat([]byte{1}, int(must.Get(f.Size()))), 0)
			return err
		}))
	}
	var row event.Row
	must.Get(row.Decode(s.frameOf([]auth{{device: 1}}).Rows))
	var failure error
	s.LoggedValue(s.defs().Group(longSlot).Features[countBit], &row.Event, s.now, func(_ *int64, _ bool, err error) { failure = err })
	if s.sim.Run(time.Second); !errors.Is(failure, vfs.ErrDamaged) {
		t.Errorf("it ended with the error %v", failure)
	}
}

func TestACrashAtAnyStepOfPublishingOpensWhole(t *testing.T) {
	for steps, crashed := 0, true; crashed; steps++ {
		for _, machineToo := range []bool{true, false} {
			s := withRuns(t)
			published, done := s.Stats().Stream, false
			s.failed = func(error) {}
			s.record(auth{id: 2, device: 1, card: 3, time: start - 1, amount: 1})
			s.disk.CrashAfter(steps)
			s.sync()
			s.Recompute(func(snapshot *counters.Snapshot, _ error) {
				snapshot.Release()
				done = true
			})
			s.await("a crash, or the end", func() bool { return s.disk.Crashed() || done && s.Clean() })
			if crashed = s.disk.Crashed(); !machineToo {
				s.process.Kill()
				s.disk.Restart()
				must.Succeed(t, s.boot())
			}
			s.restart()
			if stats := s.Stats(); stats.Stream < published || len(s.disk.Files(runsDir)) != stats.Runs+stats.IDFiles+1 {
				t.Fatalf("after %d steps: %+v, with the files %v", steps, stats, s.disk.Files(runsDir))
			}
			s.everywhere(longSlot, sumBit, 8)
		}
	}
}
