package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
)

// On a costlyHost the loop does the workers' part, and time passes whenever a worker looks at the clock, as it does for each command.
type costlyHost struct {
	host.Loop
	cost, spent, longestTurn time.Duration
	rested                   time.Duration
	working                  bool
}

func (*costlyHost) WorkersOnLoop() bool { return true }

func (h *costlyHost) Now() time.Duration {
	if h.working {
		h.spent += h.cost
	}
	return h.Loop.Now() + h.spent + h.rested
}

func (h *costlyHost) NewTask(thread int, run func()) host.Task {
	return h.Loop.NewTask(thread, func() {
		before := h.spent
		h.working = thread == 0
		run()
		h.working, h.longestTurn = false, max(h.longestTurn, h.spent-before)
	})
}

// admitAtOnce offers many frames in one round, after a few that came singly. It returns how many the store takes before it is busy.
func admitAtOnce(t *testing.T, cost time.Duration, offered int) (admitted int, _ *costlyHost) {
	return admitAfterRests(t, cost, cost, [5]time.Duration{}, offered)
}

// admitAfterRests lets the workers rest after each of the single frames, which have a cost of their own.
func admitAfterRests(t *testing.T, singleCost, cost time.Duration, rests [5]time.Duration, offered int) (admitted int, _ *costlyHost) {
	s := newStory(t, withoutOracle)
	s.cutPower()
	s.process = s.sim.NewHost()
	h := &costlyHost{Loop: s.process}
	must.Succeed(t, s.open(h, s.disk))
	id := 0
	count := func() *reply {
		copies := make([]auth, 100)
		for i := range copies {
			id++
			copies[i] = auth{id: id, device: id, time: s.now}
		}
		return s.count(s.frameOf(copies), inline.ScoredValues, s.now)
	}
	h.cost = singleCost
	var last *reply
	for _, rest := range rests {
		last = s.answer(count())
		h.rested += rest
	}
	h.cost, h.rested = cost, h.rested+h.spent // the clock goes on from here
	for h.spent = 0; admitted < offered && !s.Busy(); admitted++ {
		last = count()
	}
	if s.answer(last); s.Busy() {
		t.Error("it is still busy with nothing to do")
	}
	return admitted, h
}

func TestCostlyRowsAreAdmittedByTheirTime(t *testing.T) {
	const offered = 300
	if admitted, _ := admitAtOnce(t, 100*time.Microsecond, offered); admitted < offered {
		t.Errorf("it took only %d of %d cheap frames", admitted, offered)
	}
	admitted, h := admitAtOnce(t, 10*time.Millisecond, offered)
	if h.spent > 2*time.Second {
		t.Errorf("it took %d costly frames, the last of which waited for %v", admitted, h.spent)
	}
	if h.longestTurn > 150*time.Millisecond {
		t.Errorf("the loop did nothing else for %v", h.longestTurn)
	}
}

func TestABurstOnRestedWorkersIsNotJudgedByEarlierCostlyRows(t *testing.T) {
	const offered, short = 300, 8 * time.Millisecond
	for name, rests := range map[string][5]time.Duration{
		"after the last": {4: time.Second},
		"between them":   {short, short, short, short, 0},
	} {
		if admitted, _ := admitAfterRests(t, 3*time.Millisecond, time.Microsecond, rests, offered); admitted < offered {
			t.Errorf("with rest %s, it took only %d of %d cheap frames", name, admitted, offered)
		}
	}
}
