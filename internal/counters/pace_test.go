package counters_test

import (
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
