package simhost

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
)

func TestASeedDecidesTheOrderOfJobs(t *testing.T) {
	run := func(seed uint64) (order []int) {
		s := New(seed)
		h := s.NewHost()
		for i := range 20 {
			h.Go(host.Urgent, func() { order = append(order, i) })
		}
		s.Run(time.Second)
		return order
	}
	if first := run(1); len(first) != 20 || !slices.Equal(first, run(1)) || slices.Equal(first, run(2)) {
		t.Errorf("seed 1 gave %v and %v; seed 2 gave %v", first, run(1), run(2))
	}
}

func TestJobsWaitUntilLetGo(t *testing.T) {
	for name, c := range map[string]struct{ stop, start func(*Host) }{
		"paused":  {(*Host).Pause, (*Host).Resume},
		"held":    {func(h *Host) { h.Hold(host.Stream) }, func(h *Host) { h.Release(host.Stream) }},
		"delayed": {func(h *Host) { h.Delay(host.Stream, 90*time.Second) }, func(*Host) {}},
	} {
		s := New(1)
		h, ran := s.NewHost(), false
		c.stop(h)
		h.Go(host.Stream, func() { ran = true })
		early := s.RunUntil(func() bool { return ran }, time.Minute)
		c.start(h)
		s.Run(time.Minute)
		if early || !ran {
			t.Errorf("%s: ran early: %v; ran: %v", name, early, ran)
		}
	}
}

func TestAKillEndsAJobInsidePace(t *testing.T) {
	s := New(1)
	h, steps, unwound := s.NewHost(), 0, false
	h.Go(host.Batch, func() {
		defer func() { unwound = true }()
		for ; steps < 1000; steps++ {
			h.Pace(host.Batch)
		}
	})
	h.After(time.Second, func() { t.Error("a dead host's timer ran") })
	s.After(5*time.Millisecond, h.Kill)
	s.Run(time.Minute)
	if !unwound || steps == 0 || steps == 1000 {
		t.Errorf("%d steps; unwound: %v", steps, unwound)
	}
}

func TestAClockOffsetMovesOnlyOneWallClock(t *testing.T) {
	s := New(1)
	right, wrong := s.NewHost(), s.NewHost()
	wrong.SetClockOffset(-time.Hour)
	s.Run(time.Hour)
	if wrong.Wall() != StartWall || right.Wall() != StartWall+3_600_000 || wrong.Now() != right.Now() {
		t.Errorf("walls %d and %d", right.Wall(), wrong.Wall())
	}
}
