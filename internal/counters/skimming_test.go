package counters_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"
)

func TestAReplicaThatIsFarBehindTouchesNoKeyAndThenDropsOnlyThoseThatHaveChanged(t *testing.T) {
	const changed, untouched, missed = 1, 2, 50
	s := newStory(t)
	s.record(auth{id: -1, device: changed, time: start}, auth{id: -2, device: untouched, time: start})
	s.recompute()
	before := s.Stats()

	s.Behind(time.Minute)
	for id := range missed {
		s.await("room for rows", s.TakesBulk)
		s.apply(s.frameOf([]auth{{id: id, device: changed, time: start}}))
	}
	s.sync()
	s.Behind(0)
	if !s.Skimming() || !s.Warming() {
		t.Error("it would take requests before the stream has caught up")
	}
	s.await("the end of skimming", func() bool { return s.TakesBulk() && !s.Warming() })
	if hits := s.Stats().Hits - before.Hits; hits != 0 {
		t.Errorf("the workers did %d touches", hits)
	}

	s.want(s.readDevice(untouched), longSlot, countBit, 1)
	if loads := s.Stats().Loads - before.Loads; loads != 0 {
		t.Errorf("a key that hadn't changed took %d loads", loads)
	}
	s.want(s.score(auth{id: missed - 1, device: changed, time: start}), longSlot, countBit, 1+missed)
}

// A write that only this replica had when it went away is logged after all that it has missed.
func TestAnUnloggedWriteKeepsNoSkimmedRowsInMemory(t *testing.T) {
	s := newStory(t)
	s.score(auth{id: -1, device: 1, time: start})
	s.Behind(time.Minute)
	s.await("room for rows", s.TakesBulk)
	logged := s.frameOf([]auth{{id: 1, device: 2, time: start}}).Rows
	rows, index := slices.Clone(logged), s.log.append(entry{pieces: [][]byte{logged}, newest: start})
	skimmed := weak.Make(&rows[0])
	s.CountBulk(index, rows, false)
	s.Applied(index, s.now)
	s.streamAtOnce()
	runtime.GC()
	if skimmed.Value() != nil {
		t.Error("rows that the runs have are still in memory")
	}
	s.apply(s.unlogged[0])
	s.want(s.readDevice(1), longSlot, countBit, 1)
}

func TestAReplicaSkimsOnceItHasLongFailedToGain(t *testing.T) {
	const lag, step = 5 * time.Second, 500 * time.Millisecond
	for _, gain := range []time.Duration{0, step} {
		s := newStory(t)
		s.record(auth{id: -1, device: 1, time: start})
		for id := range 14 {
			s.Behind(max(lag-time.Duration(id)*gain, step))
			s.await("room for rows", s.TakesBulk)
			s.apply(s.frameOf([]auth{{id: id, device: 1, time: start}}))
			s.sim.Run(step)
		}
		if s.Skimming() != (gain == 0) {
			t.Errorf("gaining %v in each %v, it skims: %v", gain, step, s.Skimming())
		}
	}
}

func TestASkimHoldsRowsBackOnceTheStreamGainsNoMoreOnThem(t *testing.T) {
	s := newStory(t)
	s.Behind(time.Minute)
	s.await("room for rows", s.TakesBulk)
	taken := 0
	for ; s.TakesBulk(); taken++ {
		s.apply(s.frameOf([]auth{{id: taken, device: 1, time: start}}))
		s.sync()
		if s.Behind(0); !s.Skimming() || taken > 1000 {
			t.Fatalf("%d rows were taken without a pause; it skims: %v", taken+1, s.Skimming())
		}
		steps := 0
		s.sim.RunUntil(func() bool { steps++; return steps > 1 }, time.Second) // so that rows come during each of the stream's jobs
	}
	s.await("the end of skimming", func() bool { return s.TakesBulk() && !s.Skimming() })
	s.want(s.readDevice(1), longSlot, countBit, int64(taken))
}
