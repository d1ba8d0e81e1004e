package counts

import (
	"testing"
	"time"

	"example.com/velocity/internal/host"
)

// A steppingHost takes 100 µs for each step of a job, and counts how often the job gives way.
type steppingHost struct {
	host.Host
	now     time.Duration
	gaveWay int
}

func (h *steppingHost) Now() time.Duration { return h.now }

func (h *steppingHost) Pace(p host.Priority) {
	h.now += 100 * time.Microsecond
	if p != host.Urgent {
		h.gaveWay++
	}
}

func TestARecomputeKeepsItsCoreForATurnOnlyWhileMemoryIsTight(t *testing.T) {
	const steps = 800
	for percentUsed, want := range map[int64]int{50: steps, 70: 10} {
		h, budget := new(steppingHost), NewBudget(1<<30)
		budget.live.Store(budget.liveBytes() / 100 * percentUsed)
		pace := (&Store{cfg: Config{Host: h, Budget: budget}}).recomputePace()
		for range steps {
			pace()
		}
		if h.gaveWay != want {
			t.Errorf("with %d%% used it gave way %d times, want %d", percentUsed, h.gaveWay, want)
		}
	}
}
