package counters_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// inManyGroups returns definitions with 20 keys, each of which has a count and a distinct count.
func inManyGroups(usual *feature.Set) *feature.Set {
	var all []*feature.Feature
	for n := range 20 {
		count := feature.Feature{Name: fmt.Sprint("count", n), Events: usual.Features[0].Events, Window: feature.Day, Bucket: feature.Hour, Kind: feature.Count}
		count.By = append(slices.Repeat([]string{"device"}, 1+n/4), slices.Repeat([]string{"card"}, n%4)...)
		distinct := count
		distinct.Name, distinct.Kind, distinct.Of = fmt.Sprint("distinct", n), feature.Distinct, "card"
		all = append(all, &count, &distinct)
	}
	return must.Get(feature.New(usual.Fields, all, feature.DefaultIDMemory))
}

func TestKnownBugAnErasureMakesTheRecordsOfAllSkimmedRowsAtOnce(t *testing.T) {
	t.Parallel()
	const memory = 4 << 20
	catchUp := func(erases bool) error {
		s := newStory(t, withoutOracle, func(r *replica) { r.memory, r.versions[0] = memory, inManyGroups(r.versions[0]) })
		s.process.Delay(host.Stream, time.Second)
		s.Behind(time.Minute)
		s.await("room for rows", s.TakesBulk)
		for id := 1; s.TakesBulk(); {
			copies := make([]auth, 100)
			for i := range copies {
				copies[i] = auth{id: id, device: id, card: id, time: start}
				id++
			}
			s.apply(s.frameOf(copies))
		}
		s.sync()
		if !s.Skimming() {
			t.Fatal("the replica doesn't skim")
		}
		if erases {
			s.erase(erasure{"card", -1, s.now})
		}
		s.Behind(0)
		var peak int64
		s.await("the end of skimming", func() bool {
			peak = max(peak, s.Stats().ResidentBytes)
			return !s.Skimming() && !s.Warming()
		})
		if peak > memory {
			return fmt.Errorf("records took %d KiB of a memory of %d", peak>>10, memory>>10)
		}
		return nil
	}
	must.Succeed(t, catchUp(false))
	knownbug.Shows(t, "a node that returns passes the bound on memory", catchUp(true), "records took")
}
