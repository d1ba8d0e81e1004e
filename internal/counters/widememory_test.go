package counters_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/knownbug"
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

func TestKnownBugAFoldKeepsEveryCorrectionOfAnExtremeInMemory(t *testing.T) {
	needs.FullRun(t)
	const memory, events = 32 << 20, 600
	liveHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	s := newStory(t, withoutOracle, func(r *replica) { r.memory, r.versions[0] = memory, withManyExtremes(r.versions[0]) })
	load := func(at int64) error {
		s.load(newAuths(0, events, at))
		s.sim.Run(time.Millisecond)
		before, added, paced := liveHeap(), int64(0), s.Folder.Paced
		s.Folder.Paced = func(p host.Priority) vfs.FS {
			added = max(added, liveHeap()-before)
			return paced(p)
		}
		s.recompute()
		s.Folder.Paced = paced
		if added > memory {
			return fmt.Errorf("a fold took %d MiB, and the replica has %d", added>>20, memory>>20)
		}
		return nil
	}
	must.Succeed(t, load(start))
	knownbug.Shows(t, "correcting many extremes passes the bound on memory", load(start-1), "a fold took")
}
