package counters_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"
)

// A returning replica can't skim during an erasure, so all that it has missed passes its own unlogged write in the id index.
func TestAnUnloggedWriteKeepsNoLaterRowsInTheIDIndex(t *testing.T) {
	s := newStory(t)
	own := auth{id: -1, device: 1, time: start}
	s.score(own)
	missed := auth{id: 1, device: 2, time: start}
	logged := s.frameOf([]auth{missed}).Rows
	rows, index := slices.Clone(logged), s.log.append(entry{pieces: [][]byte{logged}, newest: start})
	counted := weak.Make(&rows[0])
	s.CountBulk(index, rows, false)
	s.Applied(index, s.now)
	s.streamAtOnce()
	until := s.sim.Now() + 20*time.Second
	s.await("the end of the rows' stay in RAM", func() bool { return s.sim.Now() > until })
	for range 3 { // these take the places that the workers' queues had given it
		s.readDevice(1)
	}
	runtime.GC()
	if counted.Value() != nil {
		t.Error("rows that the runs have are still in memory")
	}
	s.want(s.score(own), longSlot, countBit, 1)
}
