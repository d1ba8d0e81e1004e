package counters_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A steadyLoad is new events on a fixed number of devices and cards.
type steadyLoad struct {
	*story
	random    *rand.Rand
	keys, ids int
}

func newSteadyLoad(t *testing.T, memory int64, keys int) *steadyLoad {
	return &steadyLoad{story: newStory(t, withoutOracle, func(r *replica) { r.memory = memory }), random: rand.New(rand.NewPCG(1, 1)), keys: keys}
}

// send returns how often the runs' files were read meanwhile.
func (l *steadyLoad) send(events int) (reads int64) {
	before, batch := l.files.reads.Load(), make([]auth, 500)
	for range events / len(batch) {
		for i := range batch {
			l.ids++
			batch[i] = auth{id: l.ids, device: 1 + l.random.IntN(l.keys), card: 1 + l.random.IntN(l.keys), time: l.now}
		}
		l.record(batch...)
		l.streamAtOnce()
	}
	return l.files.reads.Load() - before
}

// A restart leaves nothing in RAM but the runs' block indexes, and the filters that have room.
func TestTheRunsIndexesStayWithinTheMemory(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	const memory = 32 << 10
	l := newSteadyLoad(t, memory, 1<<30)
	fits := func(events int) error {
		l.send(events)
		l.recompute()
		l.restart()
		if s := l.Stats(); s.MemoryBytes-s.ResidentBytes-counters.FilterRoom(memory) > memory {
			return fmt.Errorf("an idle store with %d bytes of runs takes %d of its %d bytes", s.DiskBytes, s.MemoryBytes, memory)
		}
		return nil
	}
	if err := fits(5000); err != nil {
		t.Fatal(err)
	}
	if err := fits(55_000); err != nil {
		t.Fatal(err)
	}
}

// readsAsALoadLasts counts the reads of runs in an early stretch of a load, and in four later ones.
// They rise from one lap to the next, as keys get into more runs, and an overloaded node then serves fewer events.
func readsAsALoadLasts(t *testing.T, memory int64) (early int64, late []int64) {
	t.Helper()
	l := newSteadyLoad(t, memory, 2*steadyStretch)
	l.send(steadyStretch) // which fills a little memory
	early = l.send(steadyStretch)
	l.send(5 * steadyStretch)
	for range 4 {
		late = append(late, l.send(steadyStretch))
	}
	return early, late
}

const steadyStretch = 5000 // events

func checkReads(early, late, times int64) error {
	if late > max(times*early, steadyStretch) {
		return fmt.Errorf("%d events took %d reads of runs at first, and %d later", steadyStretch, early, late)
	}
	return nil
}

func TestWithRoomForEveryKeyAnEventsReadsDoNotDouble(t *testing.T) {
	t.Parallel()
	early, late := readsAsALoadLasts(t, roomy)
	must.Succeed(t, checkReads(early, slices.Max(late), 2))
}

func TestKnownBugWithLittleMemoryAnEventsReadsDoubleBetweenLaps(t *testing.T) {
	t.Parallel()
	early, late := readsAsALoadLasts(t, 1<<20)
	must.Succeed(t, checkReads(early, slices.Min(late), 2))
	must.Succeed(t, checkReads(early, slices.Max(late), 4))
	knownbug.Shows(t, "with little memory, each event takes more reads as a load lasts", checkReads(early, slices.Max(late), 2), "reads of runs at first")
}

func TestRecordsThatWereOnlyReadGoWhileAWriteCannotBeLogged(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	const memory, keys, together = 1 << 20, 40_000, 500
	s := newStory(t, withoutOracle)
	batch := func(first int) (copies []auth) {
		for n := first; n < first+together; n++ {
			copies = append(copies, auth{id: n, device: n, card: n, time: s.now, amount: 2})
		}
		return copies
	}
	for first := 1; first < keys; first += together {
		s.load(batch(first))
	}
	s.recompute()
	s.memory = memory
	s.restart()

	s.score(auth{id: -1, device: -1, time: s.now})
	for first := 1; first < keys; first += together {
		s.want(s.answer(s.read(s.frameOf(batch(first)), inline.ScoredValues, s.now)), longSlot, sumBit, 2)
	}
	if stats := s.Stats(); stats.LiveKeys > stats.Loads/4 {
		t.Errorf("%d of the %d records that reads loaded are still in RAM, in %d bytes", stats.LiveKeys, stats.Loads, stats.ResidentBytes)
	}
	s.want(s.readDevice(-1), longSlot, countBit, 1)
}
