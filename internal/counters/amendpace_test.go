package counters_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// On a crowdedHost, a Batch job ends later by a rest for each step at which it gives way.
type crowdedHost struct {
	host.Loop
	rest   time.Duration
	rested *time.Duration // by the job that is running, or nil
}

func (h *crowdedHost) Go(p host.Priority, f func()) {
	h.Loop.Go(p, func() {
		if p == host.Batch {
			h.rested = new(time.Duration)
		}
		f()
		h.rested = nil
	})
}

func (h *crowdedHost) Pace(p host.Priority) {
	if h.rested != nil && (p == host.Batch || p == host.Stream) {
		*h.rested += h.rest
	}
}

func (h *crowdedHost) After(d time.Duration, f func()) {
	if h.rested != nil {
		d += *h.rested
	}
	h.Loop.After(d, f)
}

// A crowdedStory has a steady load, each step of which brings the first device a new card.
type crowdedStory struct {
	*story
	cores *crowdedHost
	cards int
}

func newCrowdedStory(t *testing.T) *crowdedStory {
	s := &crowdedStory{story: newStory(t, withoutOracle, func(r *replica) { r.memory = 1 << 20 })}
	s.cutPower()
	s.process = s.sim.NewHost()
	s.cores = &crowdedHost{Loop: s.process}
	must.Succeed(t, s.open(s.cores, s.disk))
	s.loadUntil(func() bool { return s.cards == 2 })
	s.recompute()
	return s
}

// loadUntil reports false if it gives up.
func (s *crowdedStory) loadUntil(done func() bool) bool {
	const steps, devices = 100, 100
	for step := 0; step < steps && !done(); step++ {
		s.cards++
		copies := make([]auth, devices)
		for i := range copies {
			id := s.cards*devices + i
			copies[i] = auth{id: id, device: id, card: s.cards, time: s.now}
		}
		copies[0].device = 1
		s.load(copies)
		s.sync()
		s.RecomputeEvery = 3 * time.Second
		s.sim.Run(2 * time.Second)
	}
	return done()
}

func TestAnAmendmentEndsUnderALoadThatLasts(t *testing.T) {
	s := newCrowdedStory(t)
	s.cores.rest = 2 * time.Second
	s.erase(erasure{"card", 1, s.now})
	s.sweep()
	if !s.loadUntil(func() bool { return !s.rebuilding }) {
		t.Fatalf("it hadn't caught up with the stream after %d steps", s.cards)
	}
	s.everywhere(longSlot, distinctBit, int64(s.cards-1))
}

const backlogCards = 18

// amendBehindABacklog erases a card after the recompute has been starved, as under overload. It returns numbers of entries.
func amendBehindABacklog(t *testing.T, card int) (recounted, applied uint64) {
	s := newCrowdedStory(t)
	s.process.Hold(host.Batch)
	s.loadUntil(func() bool { return s.cards == backlogCards })
	s.erase(erasure{"card", card, s.now})
	s.sweep()
	s.process.Release(host.Batch)
	s.await("the amendment", func() bool { return !s.rebuilding })
	stats := s.Stats()
	s.everywhere(longSlot, distinctBit, backlogCards-1)
	return stats.Batch, stats.Applied
}

func TestAnAmendmentSparesTheProvisionalRunsThatItDoesNotConcern(t *testing.T) {
	if recounted, applied := amendBehindABacklog(t, 1); recounted >= applied/2 {
		t.Errorf("%d of %d entries have been recounted", recounted, applied)
	}
}

// recountsBesideErasures keeps erasures coming on crowded cores. It returns an error if the amendments count many rows twice.
// card picks the one to erase, from the number of the erasure and that of the latest card.
func recountsBesideErasures(t *testing.T, card func(erasure, latest int) int) error {
	s := newCrowdedStory(t)
	s.loadUntil(func() bool { return s.cards == 50 })
	s.recompute()
	s.cores.rest = 200 * time.Millisecond
	before, erasures := s.Stats(), 0
	s.loadUntil(func() bool {
		if erasures >= 40 && !s.rebuilding {
			return true
		}
		erasures++
		s.erase(erasure{"card", card(erasures, s.cards), s.now})
		s.sweep()
		return false
	})
	if s.rebuilds < 3 {
		t.Fatalf("only %d amendments began", s.rebuilds)
	}
	if rows, loaded := s.Stats().RecomputedCopies-before.RecomputedCopies, int64(erasures*100); rows > loaded*5/4 {
		return fmt.Errorf("the amendments counted %d rows while %d came", rows, loaded)
	}
	return nil
}

func TestAmendmentsThatFollowEachOtherCountEachRowOnce(t *testing.T) {
	must.Succeed(t, recountsBesideErasures(t, func(erasure, _ int) int { return erasure }))
}

func TestKnownBugSteadyErasuresOfCardsInUseHaveRowsCountedTwice(t *testing.T) {
	broken := recountsBesideErasures(t, func(_, latest int) int { return latest })
	knownbug.Shows(t, "A steady stream of erasures slows busy nodes", broken, "the amendments counted")
}

func TestKnownBugAnErasureOfACardInUseHasTheWholeBacklogCounted(t *testing.T) {
	var broken error
	if recounted, applied := amendBehindABacklog(t, backlogCards); recounted >= applied/2 {
		broken = fmt.Errorf("for one card of %d, %d of %d entries were recounted", backlogCards, recounted, applied)
	}
	knownbug.Shows(t, "Under an overload, an erasure can take as long as the overload has lasted", broken, "were recounted")
}
