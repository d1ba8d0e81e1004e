package thread

import (
	"slices"
	"testing"
)

func TestNoCoreIsLeftIdleAfterAGoroutineHasRested(t *testing.T) {
	for _, reviewedMeanwhile := range []bool{false, true} {
		ts, a, c := &ties{byThread: map[int]*candidate{}}, &allotter{cores: []int{0, 1, 2}}, &candidate{wants: 1}
		ts.move(c, 7)
		ts.review(a, 0)
		own := ts.coresOf(7)
		ts.move(c, 0)
		if reviewedMeanwhile {
			ts.review(a, 0)
		}
		ts.move(c, 8)
		if now := ts.coresOf(8); len(own) != 1 || !slices.Contains(now, own[0]) || len(now) > 1 != reviewedMeanwhile {
			t.Errorf("it had %v, and now has %v", own, now)
		}
	}
}

func TestGoroutinesThatChangePlacesLeaveTheThreadsOnTheirCores(t *testing.T) {
	ts, candidates := &ties{byThread: map[int]*candidate{}}, []*candidate{{wants: 1}, {wants: 1}, {wants: 1}}
	for i, c := range candidates {
		ts.move(c, 1+i)
	}
	ts.review(&allotter{cores: []int{0, 1, 2, 3, 4}}, 0)
	coresOf := func(a, b, c int) []int { return slices.Concat(ts.coresOf(a), ts.coresOf(b), ts.coresOf(c)) }
	before := coresOf(1, 2, 3)
	for i, to := range []int{2, 3, 1} {
		freed, ready := ts.move(candidates[i], to)
		if freed != 0 || !ready || !slices.Equal(coresOf(1, 2, 3), before) {
			t.Fatalf("move %d freed thread %d, and the cores went from %v to %v", i, freed, before, coresOf(1, 2, 3))
		}
	}

	ts.move(candidates[0], 3)
	freed, ready := ts.move(candidates[1], 9) // which has lost its thread to the first, and got an ordinary one
	if freed != 2 || ready || !slices.Equal(coresOf(1, 9, 3), before) {
		t.Errorf("it freed thread %d, and the cores went from %v to %v", freed, before, coresOf(1, 9, 3))
	}
}

func TestOnlyTheCoreOfAGoroutineThatGivesWayIsLentAndNotDuringAPause(t *testing.T) {
	const loop, worker, borrower, other = 1, 2, 3, 4
	ts, a := &ties{byThread: map[int]*candidate{}}, &allotter{cores: []int{0, 1, 2, 3}}
	ts.move(&candidate{wants: 1}, loop)
	ts.move(&candidate{wants: 1, givesWay: true}, worker)
	ts.jobs.Store(borrower, Borrowing)
	ts.unlentFor.Store(1)
	mayUse := func(thread, owner int) bool { return slices.Contains(ts.coresOf(thread), ts.coresOf(owner)[0]) }
	for _, lent := range []bool{false, true} {
		changed := ts.review(a, 0)
		if !changed || mayUse(borrower, worker) != lent || mayUse(borrower, loop) || mayUse(other, worker) {
			t.Errorf("the borrower has %v, the worker %v and the loop %v", ts.coresOf(borrower), ts.coresOf(worker), ts.coresOf(loop))
		}
	}
}

func TestAWorkerOnOneOfTheJobsCoresSharesItWithThemAndWithNoOrdinaryThread(t *testing.T) {
	const loop, front, worker, stream, batch, ordinary = 1, 2, 3, 4, 5, 6
	ts, a := &ties{byThread: map[int]*candidate{}}, &allotter{cores: []int{0, 1, 2, 3}}
	ts.move(&candidate{wants: 0.5}, loop)
	ts.move(&candidate{wants: 0.5}, front)
	ts.move(&candidate{wants: 1, givesWay: true}, worker)
	ts.jobs.Store(stream, Low)
	ts.jobs.Store(batch, Borrowing)
	ts.unlentFor.Store(10)
	ts.review(a, 0)
	owned := slices.Concat(ts.coresOf(loop), ts.coresOf(front), ts.coresOf(worker), ts.coresOf(ordinary))
	if !slices.Equal(slices.Sorted(slices.Values(owned)), a.cores) {
		t.Fatalf("the loop, the front, the worker and ordinary threads have %v", owned)
	}
	want := slices.Sorted(slices.Values(owned[2:]))
	if !slices.Equal(ts.coresOf(stream), want) || !slices.Equal(ts.coresOf(batch), want) {
		t.Errorf("jobs have %v and %v, want %v", ts.coresOf(stream), ts.coresOf(batch), want)
	}
	if ts.review(a, 0) {
		t.Error("the cores changed hands under a steady load")
	}
	if ts.collecting.Store(true); !slices.Equal(ts.coresOf(ordinary), a.cores) {
		t.Errorf("garbage is collected on %v, want %v", ts.coresOf(ordinary), a.cores)
	}
}
