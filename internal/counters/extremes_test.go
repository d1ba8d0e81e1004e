package counters_test

import (
	"runtime"
	"testing"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/platform/host"
)

// lower sends the copies that displace some events, each of whose amounts was its id.
func (s *story) lower(ids ...int) (last *reply) {
	s.t.Helper()
	for _, id := range ids {
		last = s.record(auth{id: id, device: 1, time: start, amount: -1})
	}
	return last
}

func TestAnExtremeThatHasLostAllItsRankedCopiesIsUnsureUntilTheRecompute(t *testing.T) {
	for name, between := range map[string]func(*story){
		"while they are in no run": func(*story) {},
		"in a resident record":     (*story).recompute,
		"in a provisional run":     func(s *story) { s.recompute(); s.lower(6, 5, 4); s.streamAtOnce(); s.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			for id := 1; id <= 6; id++ {
				s.record(auth{id: id, device: 1, time: start, amount: int64(id)})
			}
			between(s)
			x := s.lower(6, 5, 4)
			if s.want(x, longSlot, sumBit, 3); x.got[place{0, longSlot}].Unsure != 1<<maxBit {
				t.Fatalf("got %+v", x.got)
			}
			s.score(auth{id: 7, device: 1, time: start, amount: 2}) // in no run, and neither lost nor doubled
			s.recompute()
			s.want(s.readDevice(1), longSlot, maxBit, 3)
			s.want(s.lower(3), longSlot, maxBit, 2)
			s.everywhere(longSlot, sumBit, 1)
		})
	}
}

// Each retry is dated a little earlier, in the same bucket and with the same amount, so it changes no figure.
func TestEarlierRetriesUseUpNoPlaceInAnExtremesRanking(t *testing.T) {
	nothing, reload := func(*story) {}, func(s *story) { s.streamAtOnce(); s.restart() }
	for name, steps := range map[string][2]func(*story){
		"in a resident record": {nothing, nothing},
		"in a provisional run": {(*story).recompute, reload},
		"in an exact run":      {(*story).recompute, func(s *story) { s.recompute(); s.restart() }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			for id := 1; id <= 5; id++ {
				s.record(auth{id: id, device: 1, time: start + 2, amount: int64(id)})
			}
			steps[0](s)
			for _, at := range []int64{start + 1, start} {
				s.record(auth{id: 3, device: 1, time: at, amount: 3}, auth{id: 4, device: 1, time: at, amount: 4})
			}
			steps[1](s)
			s.want(s.lower(5), longSlot, maxBit, 4)
			s.want(s.lower(4), longSlot, maxBit, 3)
			s.lower(3)
			s.recompute()
			s.everywhere(longSlot, maxBit, 2)
		})
	}
}

// busyKey has a device with so many events in one bucket, whose amounts are their ids.
func busyKey(t *testing.T, events int) *story {
	s := newStory(t, withoutOracle)
	for id := 0; id < events; {
		copies := make([]auth, 1000)
		for i := range copies {
			id++
			copies[i] = auth{id: id, device: 1, time: start, amount: int64(id)}
		}
		s.answer(s.count(s.frameOf(copies), inline.NoValues, s.now))
		s.apply(s.unlogged[0])
	}
	s.recompute()
	return s
}

func TestOneCorrectedAmountReadsNoMoreOfABusyKeyThanItsOwnEntry(t *testing.T) {
	const events = 20_000
	s := busyKey(t, events)
	whole := s.log.read.Swap(0)
	s.want(s.lower(events), longSlot, maxBit, events-1)
	s.everywhere(longSlot, maxBit, events-1)
	if read := s.log.read.Load(); read > whole/4 {
		t.Errorf("it read %d bytes of a log of %d", read, whole)
	}
}

// A pacedHost tells a test whenever a job pauses.
type pacedHost struct {
	host.Loop
	paced func()
}

func (h pacedHost) Pace(p host.Priority) {
	h.paced()
	h.Loop.Pace(p)
}

// This test measures the heap, so it runs alone.
func TestRecountingABusyKeysExtremeHoldsFewOfItsEvents(t *testing.T) {
	const events = 300_000
	s := busyKey(t, events)
	s.lower(events, events-1, events-2)
	s.streamAtOnce()
	s.cutPower()
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, most, pauses := live(), int64(0), 0
	s.process = s.sim.NewHost()
	if err := s.open(pacedHost{s.process, func() {
		if pauses++; pauses%32 == 0 {
			most = max(most, live()-before)
		}
	}}, s.disk); err != nil {
		t.Fatal(err)
	}
	s.recompute()
	s.want(s.readDevice(1), longSlot, maxBit, events-3)
	if pauses < 32 || most > 16<<20 {
		t.Errorf("in %d pauses, the heap grew by up to %d MiB", pauses, most>>20)
	}
}
