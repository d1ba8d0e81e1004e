package counters_test

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
)

// A stepCounter counts its jobs' steps.
type stepCounter struct {
	host.Loop
	steps map[host.Priority]int
}

func (h stepCounter) Pace(p host.Priority) {
	h.steps[p]++
	h.Loop.Pace(p)
}

func newPacedStory(t *testing.T, memory int64) (_ *story, steps map[host.Priority]int) {
	s, steps := newStory(t, withoutOracle, func(r *replica) { r.memory = memory }), map[host.Priority]int{}
	s.cutPower()
	s.process = s.sim.NewHost()
	must.Succeed(t, s.open(stepCounter{s.process, steps}, s.disk))
	return s, steps
}

func TestAFoldTakesStepsThroughOlderCopies(t *testing.T) {
	const ids = 2000
	s, steps := newPacedStory(t, roomy)
	for amount := range int64(2) {
		copies := make([]auth, ids)
		for id := range copies {
			copies[id] = auth{id: id, device: 1, card: 1, time: s.now, amount: 1 + amount}
		}
		s.load(copies)
		clear(steps)
		s.streamAtOnce()
	}
	if steps[host.Stream] < ids/64 {
		t.Errorf("%d further copies took %d steps", ids, steps[host.Stream])
	}
}

func TestAStreamThatIsLateDoesNotGiveWay(t *testing.T) {
	s, steps := newPacedStory(t, 1<<20)
	s.fillByLog(false)
	s.sync()
	if s.sim.Run(time.Second); steps[host.Pressing] == 0 || steps[host.Stream] > 0 {
		t.Errorf("its steps by priority were %v", steps)
	}
}

func TestAMergeForAStarvedRecomputeDoesNotGiveWay(t *testing.T) {
	s, steps := newPacedStory(t, roomy)
	s.process.Hold(host.Batch)
	for step := range 30 {
		copies := make([]auth, 200)
		for i := range copies {
			id := step*len(copies) + i
			copies[i] = auth{id: id, device: id, card: id, time: s.now}
		}
		s.load(copies)
		s.streamAtOnce()
	}
	if steps[host.Pressing] == 0 {
		t.Errorf("the steps by priority were %v", steps)
	}
}

func TestARecomputeThatIsBehindTakesNoRests(t *testing.T) {
	s, steps := newPacedStory(t, roomy)
	stream := func(id int) {
		s.load([]auth{{id: id, device: id, time: s.now}})
		s.streamAtOnce()
	}
	s.process.Hold(host.Batch)
	for id := range 8 {
		stream(1 + id)
	}
	clear(steps)
	s.process.Release(host.Batch)
	s.await("the first job", func() bool { return s.Recomputed() > 0 })
	if steps[host.Stream] == 0 || steps[host.Batch] > 0 {
		t.Errorf("with two jobs to do, its steps by priority were %v", steps)
	}
	s.recompute()
	if steps[host.Batch] == 0 {
		t.Errorf("with one job left, its steps by priority were %v", steps)
	}
}

// On crowded cores each step costs milliseconds, and the stream waits for an erasure's.
func TestJobsTakeNoStepForEachSmallWrite(t *testing.T) {
	const writes = 1000
	erase := func(s *story) {
		s.erase(erasure{"card", 1, s.now})
		s.sync()
		s.sweep()
		s.await("the sweep", func() bool { return !s.rebuilding })
	}
	for name, job := range map[string]func(*story){
		"an erasure of rows that no run has": erase,
		"an erasure in the exact runs":       func(s *story) { s.recompute(); erase(s) },
		"the recount of an extreme":          func(s *story) { s.recompute(); s.lower(writes, writes-1, writes-2); s.recompute() },
	} {
		t.Run(name, func(t *testing.T) {
			stepsWith := func(inFrame int) int {
				s, steps := newPacedStory(t, 1<<20)
				var copies []auth
				for id := 1; id <= writes; id++ {
					one := auth{id: id, device: 1, card: 1, time: start, amount: int64(id)}
					copies = append(copies, one, one)
				}
				var frames []*frame
				for some := range slices.Chunk(copies, inFrame) {
					frames = append(frames, s.frameOf(some))
				}
				s.apply(frames...)
				job(s)
				return steps[host.Pressing] + steps[host.Stream] + steps[host.Batch]
			}
			if small, large := stepsWith(1), stepsWith(250); small > 2*large {
				t.Errorf("it took %d steps for writes of one event, and %d for the same events in large writes", small, large)
			}
		})
	}
}
