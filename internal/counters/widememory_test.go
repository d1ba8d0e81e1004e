package counters_test

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// withManyExtremes returns definitions with 40 keys, each of which has six maxima.
func withManyExtremes(usual *feature.Set) *feature.Set {
	var all []*feature.Feature
	for n := range 240 {
		all = append(all, &feature.Feature{
			Name: fmt.Sprint("max", n), Events: usual.Features[0].Events, Window: feature.Day, Bucket: feature.Hour, Kind: feature.Max, Of: "amount",
			By: append(slices.Repeat([]string{"device"}, 1+n%5), slices.Repeat([]string{"card"}, n/5%8)...),
		})
	}
	return must.Get(feature.New(usual.Fields, all, feature.DefaultIDMemory))
}

func newAuths(from, to int, time int64) (copies []auth) {
	for id := from; id < to; id++ {
		copies = append(copies, auth{id: id, device: id, card: id, time: time, amount: 5})
	}
	return copies
}

// A row that has other copies takes about 100 bytes for each counter, and that is known only once it has been judged.
func TestRowsWithManyFeaturesAreTakenInBulkAFewAtATime(t *testing.T) {
	t.Parallel()
	s := newStory(t, withoutOracle, func(r *replica) { r.versions[0] = withManyExtremes(r.versions[0]) })
	rows := 0
	for ; s.TakesBulk() && rows < 10_000; rows += 10 {
		s.CountBulk(uint64(1+rows/10), s.frameOf(newAuths(rows, rows+10, start)).Rows, true)
	}
	if bytes := rows * 280 * 100; bytes > 32<<20 {
		t.Errorf("%d rows were taken at once, which may need %d MiB", rows, bytes>>20)
	}
}

// The corrector may fold all the rows that the runs lack, and takes hundreds of bytes for each key on which they displace a copy.
func TestRowsThatDisplaceManyExtremesCountAgainstTheBudget(t *testing.T) {
	t.Parallel()
	const memory, events, keys = 32 << 20, 100, 40
	s := newStory(t, withoutOracle, func(r *replica) { r.memory, r.versions[0] = memory, withManyExtremes(r.versions[0]) })
	s.load(newAuths(0, events, start))
	s.recompute()
	s.process.Hold(host.Stream)
	s.process.Hold(host.Pressing)
	s.load(newAuths(0, events, start-1))
	s.sim.Run(time.Second)
	if taken := s.Fill() * memory / 8; taken < (events-1)*(keys-1)*400 {
		t.Errorf("%d corrections on %d keys each take %.0f bytes", events, keys, taken)
	}
}

// This test measures the process's memory, so it runs alone.
func TestAFoldOfCorrectionsOfManyExtremesFitsInTheMemory(t *testing.T) {
	needs.FullRun(t)
	const memory, events = 32 << 20, 600
	for name, eventsOnAKey := range map[string]int{"each list stands": 1, "each list is counted again": 4} {
		s := newStory(t, withoutOracle, func(r *replica) { r.memory, r.versions[0] = memory, withManyExtremes(r.versions[0]) })
		copies := newAuths(0, events, start)
		for id := range copies {
			copies[id].device, copies[id].card = 1+id/eventsOnAKey, 1+id/eventsOnAKey
		}
		s.load(copies)
		s.recompute()
		for id := range copies {
			copies[id].amount--
		}
		s.load(copies)
		s.streamAtOnce()
		s.cutPower()
		var before, most int64
		pauses := 0
		s.process = s.sim.NewHost()
		must.Succeed(t, s.open(pacedHost{s.process, func() {
			if pauses++; pauses%500 == 1 {
				most = max(most, memoryInUse())
				before = cmp.Or(before, most)
			}
		}}, s.disk))
		s.recompute()
		s.want(s.answer(s.read(s.frameOf([]auth{{device: 1}}), inline.KeyValues, s.now)), 0, 0, 4)
		if pauses < 2000 || most-before > memory/4 {
			t.Errorf("%s: in %d pauses, the folds took %d MiB of the replica's %d", name, pauses, (most-before)>>20, memory>>20)
		}
	}
}

func memoryInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc) + offheap.Resident()
}
