package thread

import (
	"slices"
	"testing"
	"time"
)

func owned(candidates []*candidate) (cores []int) {
	for _, c := range candidates {
		cores = append(cores, c.own...)
	}
	slices.Sort(cores)
	return cores
}

func TestTheBusiestGetCoresAndTwoAreLeftToTheRest(t *testing.T) {
	a := allotter{cores: []int{4, 5, 6, 7}}
	light, busy, busier, busiest := &candidate{wants: 0.2}, &candidate{wants: 0.5}, &candidate{wants: 0.8}, &candidate{wants: 1}
	busier.ranOn.Store(6)
	busiest.ranOn.Store(6)
	candidates := []*candidate{light, busy, busier, busiest}
	a.allot(candidates, time.Second)
	if !slices.Equal(busiest.own, []int{6}) || !slices.Equal(busier.own, []int{4}) || !slices.Equal(a.shared(candidates), []int{5, 7}) {
		t.Fatalf("they have %v and %v, and %v are left", busiest.own, busier.own, a.shared(candidates))
	}
	if busier.wants = 0.2; a.allot(candidates, 2*time.Second) {
		t.Error("a core changed hands while it was in use")
	}
	busier.wants, busiest.wants = 0, 0
	if !a.allot(candidates, 3*time.Second) || busy.own == nil || len(owned(candidates)) != 1 {
		t.Errorf("%v are owned, and the one that is busy has %v", owned(candidates), busy.own)
	}
}

func TestCoresThatAnotherProgramUsesAreGivenUpForEverLonger(t *testing.T) {
	a := allotter{cores: []int{0, 1, 2, 3}}
	candidates := []*candidate{{wants: 1, waited: 0.5}, {wants: 1}}
	var held, heldLate time.Duration
	for now := reviewEvery; now <= 5*time.Minute; now += reviewEvery {
		if a.allot(candidates, now); owned(candidates) != nil {
			held += reviewEvery
			if now > 2*time.Minute {
				heldLate += reviewEvery
			}
		}
	}
	if held > 3*time.Second || heldLate == 0 {
		t.Errorf("they were held for %v, of which %v in the last three minutes", held, heldLate)
	}
}

func TestACandidateThatGivesWayLosesItsCoreToOneThatDoesNot(t *testing.T) {
	a := allotter{cores: []int{0, 1, 2, 3}}
	first, extra, later, laterExtra := &candidate{wants: 0.3}, &candidate{wants: 1, givesWay: true}, &candidate{wants: 0.5}, &candidate{wants: 1, givesWay: true}
	a.allot([]*candidate{first, extra}, 0)
	all := []*candidate{first, extra, laterExtra, {wants: 1, givesWay: true}}
	if a.allot(all, 0); extra.own == nil || len(a.shared(all)) != 1 {
		t.Fatalf("beside its own kind it has %v, and %v are left", extra.own, a.shared(all))
	}
	all = append(all, later)
	if a.allot(all, 0); first.own == nil || later.own == nil || len(a.shared(all)) != 1 || a.lodger(all) == nil {
		t.Errorf("the first has %v, the later %v, and %v are left", first.own, later.own, a.shared(all))
	}
	all = append(all, &candidate{wants: 0.4}) // for which there is no core
	if a.allot(all, 0); !slices.Equal(owned(all), owned([]*candidate{first, later})) || len(a.shared(all)) != 2 {
		t.Errorf("the first has %v, the later %v, and %v are owned", first.own, later.own, owned(all))
	}
}

func TestSpareCoresAreThoseThatOnlyCandidatesWhoGiveWayWant(t *testing.T) {
	a := allotter{cores: []int{0, 1, 2, 3, 4, 5}}
	candidates := []*candidate{{wants: 1, givesWay: true}, {wants: 0.01}}
	for want := 3; want >= -1; want-- {
		candidates = append(candidates, &candidate{wants: 0.5})
		if a.allot(candidates, 0); a.spare(candidates, 0) != want {
			t.Errorf("with %d candidates, %d cores are spare, want %d", len(candidates), a.spare(candidates, 0), want)
		}
	}
	if a.pausedUntil = time.Second; a.spare(candidates, 0) != plenty {
		t.Error("cores count as scarce while none is given out")
	}
}
