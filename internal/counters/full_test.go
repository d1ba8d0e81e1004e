package counters_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A tally sends events to numbered devices, and holds each reply to its own count. That suits more keys than the oracle does.
type tally struct {
	*story
	counts map[int]int64
	ids    int
}

func newTally(t *testing.T, memory int64) *tally {
	return &tally{story: newStory(t, withoutOracle, func(r *replica) { r.memory, r.recomputeEvery = memory, time.Second }), counts: map[int]int64{}}
}

func (y *tally) send(events int, device func(n int) int) {
	y.t.Helper()
	batch := make([]auth, events)
	for n := range batch {
		y.ids++
		batch[n] = auth{id: y.ids, device: device(n), time: y.now, without: 1 << shortSlot}
	}
	x := y.record(batch...)
	for row, a := range batch {
		y.counts[a.device]++
		if got := x.got[place{row, longSlot}].numbers[countBit]; got != y.counts[a.device] {
			y.t.Fatalf("device %d has %d events, want %d: %+v", a.device, got, y.counts[a.device], y.Stats())
		}
	}
	y.sync()
	y.sim.Run(100 * time.Millisecond)
}

func TestKeysThatComeBackAfterAnyNumberOfEvictionsAreExact(t *testing.T) {
	t.Parallel()
	y, random := newTally(t, 1<<20), rand.New(rand.NewPCG(1, 1))
	y.disk.SetCacheMisses(0.3)
	for round := range 400 {
		if round == 300 {
			y.memory *= 8
		}
		y.send(500, func(int) int { return 1 + random.IntN(1<<(5+random.IntN(2)*10+random.IntN(4))) })
	}
	if stats := y.Stats(); stats.Evictions < 70_000 || stats.Loads < 10_000 {
		t.Errorf("too few keys went and came: %+v", stats)
	}
}

func TestAColdKeyWaitsForAJobOnlyIfItsBlockIsNotCached(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, time: s.now}, auth{id: 2, device: 2, time: s.now})
	s.recompute()
	s.restart()
	s.process.Hold(host.Urgent)
	s.want(s.readDevice(1), longSlot, countBit, 1)

	s.disk.SetCacheMisses(1)
	missed := s.read(s.frameOf([]auth{{device: 2}}), inline.KeyValues, s.now)
	s.want(s.readDevice(1), longSlot, countBit, 1)
	if missed.command.Complete() {
		t.Fatal("a worker has waited for the disk")
	}
	s.process.Release(host.Urgent)
	s.want(s.answer(missed), longSlot, countBit, 1)
}

// Between two visits of a regular key, the flood brings about as many fresh ones as there is room for.
func TestRegularKeysStayResidentThroughALastingFlood(t *testing.T) {
	t.Parallel()
	const regulars, fresh, visits = 5000, 900, 100 // the last two in each round
	y, random := newTally(t, 6<<20), rand.New(rand.NewPCG(1, 1))
	for range 2 {
		y.send(regulars, func(n int) int { return -1 - n })
	}
	before := y.Stats()
	const rounds = 300
	for range rounds {
		y.send(fresh+visits, func(n int) int {
			if n < visits {
				return -1 - random.IntN(regulars)
			}
			return y.ids
		})
	}
	during := y.Stats()
	y.send(regulars, func(n int) int { return -1 - n })
	if cold := y.Stats().Loads - during.Loads; cold > regulars/100 || during.Evictions-before.Evictions < rounds*fresh*3/4 {
		t.Errorf("%d of %d regular keys had gone: %+v", cold, regulars, during)
	}
}

func TestIdleRegularKeysOutlastAnyFloodWhileTheyLeaveItRoom(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	const regulars, fresh, rounds = 2000, 1000, 600
	y := newTally(t, 3<<20)
	for range 2 {
		y.send(regulars, func(n int) int { return -1 - n })
	}
	for range rounds {
		y.send(fresh, func(int) int { return y.ids })
	}
	during := y.Stats()
	y.send(regulars, func(n int) int { return -1 - n })
	if cold := y.Stats().Loads - during.Loads; cold > regulars/100 || during.Evictions < 20*during.LiveKeys {
		t.Errorf("%d of %d regular keys had gone: %+v", cold, regulars, during)
	}
}

// BenchmarkWorkersThatEvict counts and scores the last stretch, with room for about a third of the keys. The runs are in the page cache.
func BenchmarkWorkersThatEvict(b *testing.B) {
	const framesPerRun = framesPerStretch / 2
	offheap.Start(4<<30, func() {})
	h, job := &directHost{workers: 3}, foldJob(b)
	setting := &inline.Setting{Rules: referenceRules(), Horizon: start, Epoch: 1, Memory: 400 << 20}
	pool := inline.NewWorkerPool(h, setting, func(err error) { b.Error(err) })
	var all runs.Set
	for s := stream.New(0); all.Through() < stretches*framesPerStretch; s.Advance(all.Through()) {
		for i, rows := range referenceFrames()[all.Through():][:framesPerRun] {
			s.Add(all.Through()+uint64(i+1), rows, eventsPerFrame, 0, nil)
		}
		job.Base = job.Base.Then(must.Get(s.Next(all.Through()+framesPerRun, 1<<40).Run(job, start)))
		all = job.Base.Runs
	}
	defer job.Base.Release()
	count := func(some runs.Set) {
		for _, r := range some {
			next := *setting
			next.Runs, next.Streamed, next.Epoch = all.Covering(r.After), setting.Epoch, setting.Epoch+1
			setting = &next
			for _, rows := range referenceFrames()[r.After:r.Through] {
				pool.Issue(&inline.Command{Setting: setting, Rows: rows, Counts: true, Reading: inline.ScoredValues, AsOf: lastTime})
				h.runTasks()
			}
		}
	}
	warm := all.Covering((stretches - 1) * framesPerStretch)
	count(warm)
	loadsBefore, readsBefore, evictionsBefore := pool.Loads()
	measure(b, eventsPerStretch, func() { count(all[len(warm):]) })
	loads, reads, evictions := pool.Loads()
	b.ReportMetric(float64(loads-loadsBefore)/eventsPerStretch, "loads/event")
	b.ReportMetric(float64(reads-readsBefore)/eventsPerStretch, "reads/event")
	b.ReportMetric(float64(evictions-evictionsBefore)/eventsPerStretch, "evictions/event")
	pool.Stop(setting, nil)
	h.runTasks()
}

func TestATableThatHasLostRoomLeavesItToRecordsAndNotToSlots(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	y := newTally(t, 48<<20)
	for round := range 500 {
		if round == 200 {
			y.memory /= 8
		}
		y.send(1000, func(int) int { return y.ids })
	}
	if stats := y.Stats(); stats.LiveKeys < 11_000 {
		t.Errorf("it holds few keys: %+v", stats)
	}
}
