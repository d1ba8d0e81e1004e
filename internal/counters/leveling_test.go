package counters_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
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

const newKeysInAFrame = 100

// applyNewKeys logs a frame of events from an id on, each with keys of its own.
func (s *story) applyNewKeys(first int) {
	copies := make([]auth, newKeysInAFrame)
	for i := range copies {
		copies[i] = auth{id: first + i, device: first + i, card: first + i, time: start}
	}
	s.apply(s.frameOf(copies))
}

func TestASkimEndsWithinItsMemoryWhateverEndsIt(t *testing.T) {
	const memory = 4 << 20
	for name, end := range map[string]func(*story){
		"the log's end": func(*story) {},
		"an erasure": func(s *story) {
			s.await("room for the records", s.CanLevel)
			s.erase(erasure{"card", -1, s.now})
		},
		"a search for erased members": func(s *story) {
			rules, _ := s.rules()
			erased := event.NewErasures(hasher.Marker(), event.Tombstone{At: s.now}.Append(nil), rules.Defs.ForTombstones())
			s.Watch(inline.ErasedMembers{}.Search(rules, erased, roomy))
			s.await("room for rows", s.TakesBulk)
			s.apply(s.frameOf([]auth{{id: -1, time: start}}))
			s.sync()
		},
		"taking on the left keys": func(s *story) { s.TakeOn() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(t, withoutOracle, func(r *replica) {
				r.memory, r.versions[0], r.seat = memory, inManyGroups(r.versions[0]), inline.Seat{Number: 0, Of: 3}
			})
			s.Leave()
			s.process.Delay(host.Stream, time.Second)
			s.Behind(time.Minute)
			s.await("room for rows", s.TakesBulk)
			for id := 1; s.TakesBulk(); id += newKeysInAFrame {
				s.applyNewKeys(id)
			}
			s.sync()
			if !s.Skimming() || !s.Leaving() {
				t.Fatal("the replica doesn't skim, or leaves no keys")
			}
			end(s)
			s.Behind(0)
			var peak int64
			s.await("the end of skimming", func() bool {
				peak = max(peak, s.Stats().ResidentBytes)
				return !s.Skimming() && !s.Warming()
			})
			if peak > memory/4 { // about the room for sorting
				t.Errorf("records took %d KiB of a memory of %d", peak>>10, memory>>10)
			}
		})
	}
}

func TestResidentRecordsGiveWayToWhatErasuresBorrow(t *testing.T) {
	t.Parallel()
	const memory = 8 << 20
	residentWith := func(borrowed int64) int64 {
		s := newStory(t, withoutOracle, func(r *replica) { r.memory, r.borrowed, r.versions[0] = memory, borrowed, inManyGroups(r.versions[0]) })
		for id := 0; id < 6000; id += newKeysInAFrame {
			s.await("room for rows", s.TakesBulk)
			s.applyNewKeys(id)
			s.sync()
			s.sim.Run(time.Second)
		}
		return s.Stats().ResidentBytes
	}
	if alone, beside := residentWith(0), residentWith(memory/4); alone-beside < memory/8 {
		t.Errorf("records take %d KiB, and %d while erasures have %d", alone>>10, beside>>10, memory/4>>10)
	}
}
