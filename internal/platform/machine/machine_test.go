package machine

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestParseCPUs(t *testing.T) {
	for list, want := range map[string][]int{
		"3": {3}, "0-2,8": {0, 1, 2, 8}, "": nil, "2-1": nil, "-1": nil, "a": nil, "0-99999999": nil,
	} {
		if got, err := ParseCPUs(list); !slices.Equal(got, want) || (err != nil) != (want == nil) {
			t.Errorf("%q: got %v, %v", list, got, err)
		}
	}
}

func TestMemoryIsPlausible(t *testing.T) {
	if got := Memory(); got < LeastMemory || got > 1<<50 {
		t.Errorf("this machine has %d bytes", got)
	}
}

func TestTheLimitMakesRoomForLiveDataAndComesBack(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	<-LimitMemory(LeastMemory, LeastMemory)
	collectUntil := func(wanted func(limit int64) bool) {
		for range 10_000 {
			runtime.GC()
			if wanted(debug.SetMemoryLimit(-1)) {
				return
			}
		}
		t.Fatalf("the limit stays at %d", debug.SetMemoryLimit(-1))
	}
	live := make([]byte, 2*LeastMemory)
	collectUntil(func(limit int64) bool { return limit > 2*LeastMemory })
	runtime.KeepAlive(live)
	collectUntil(func(limit int64) bool { return limit < LeastMemory })
}

func TestStacksLeaveTheHeapRoomForGarbage(t *testing.T) {
	var stacks sync.WaitGroup
	defer stacks.Wait()
	release := make(chan struct{})
	defer close(release)
	for range 30_000 {
		stacks.Go(func() { <-release })
	}
	runtime.GC()
	fitHeap(LeastMemory)
	goal := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	if metrics.Read(goal); int64(goal[0].Value.Uint64()-goal[1].Value.Uint64()) < liveHeap()/100*limitPercent {
		t.Errorf("the limit is %d bytes, with %d of stacks and %d of live data", goal[0].Value.Uint64(), goal[1].Value.Uint64(), liveHeap())
	}
}

func TestTheHeapsRoomStaysUntilLiveDataFillsHalf(t *testing.T) {
	r := room{least: 100 << 20, most: 1 << 30}
	if added := r.resize(1<<20, 0, time.Minute); added != 0 || r.bytes != r.least {
		t.Errorf("a new process touched %d bytes of %d", added, r.bytes)
	}
	if added := r.resize(60<<20, 0, time.Minute); added <= 0 || r.bytes < 180<<20 {
		t.Errorf("a growing one touched %d bytes of %d", added, r.bytes)
	}
	grown := r.bytes
	for _, live := range []int64{10 << 20, 90 << 20} {
		if added := r.resize(live, 0, time.Minute); added != 0 || r.bytes != grown {
			t.Errorf("with %d bytes live, the room went from %d to %d", live, grown, r.bytes)
		}
	}
	if added := r.resize(10<<20, 200<<20, time.Second); added <= 0 || r.bytes != r.most {
		t.Errorf("one that fills its room every second touched %d bytes of %d", added, r.bytes)
	}
	if added := r.resize(10<<20, r.bytes/4, 2*time.Minute); added != 0 || r.bytes != r.most {
		t.Errorf("one that had used a quarter of its room by Go's own collection touched %d bytes of %d", added, r.bytes)
	}
	if r.resize(1<<20, 0, 2*quietAfter); r.bytes != r.least {
		t.Errorf("a quiet process keeps %d bytes", r.bytes)
	}
}

func TestReplicasWithTheMostRoomCollectAtDifferentMoments(t *testing.T) {
	const live, most = 100 << 20, 1 << 30
	moments := map[int64]bool{}
	for range 100 {
		r := room{least: 1 << 20, most: most}
		r.resize(0, 0, 0)
		r.resize(live, most, time.Second)
		spare := r.spare(live)
		moments[spare>>24] = true
		if live+spare > most || (live+spare)/10*11 < most { // below that, Go would give pages back
			t.Fatalf("it collects after %d bytes", spare)
		}
	}
	if len(moments) < 5 {
		t.Errorf("they collect at only %d moments", len(moments))
	}
}

func TestTheFirstRoomIsTouchedAndKeepsWithinTheMost(t *testing.T) {
	for first, want := range map[int64]int64{300 << 20: 300 << 20, 8 << 30: 1 << 30} {
		r := room{least: 100 << 20, first: first, most: 1 << 30}
		if added := r.resize(1<<20, 0, 0); added != want || r.bytes != want {
			t.Errorf("asked for %d bytes, it touched %d of %d", first, added, r.bytes)
		}
		if added := r.resize(20<<20, 30<<20, 5*time.Second); added != 0 || r.bytes != want {
			t.Errorf("the first collection changed the room from %d to %d bytes", want, r.bytes)
		}
	}
}

func TestTheRoomGivesWayToTheTables(t *testing.T) {
	const bound, live = 3 << 30, 100 << 20
	r := room{least: 100 << 20, first: bound}
	for _, left := range []int64{2 << 30, 1 << 30, 300 << 20, 2 << 30} {
		r.most = mostRoom(bound, left)
		r.resize(live, 1<<30, time.Second)
		if r.bytes > left || r.bytes > bound/3 || r.bytes < min(left/4*3, bound/3) {
			t.Errorf("with %d bytes left by the tables, the room has %d", left, r.bytes)
		}
	}
}

func TestARoomThatFollowsTheTablesByALittleIsNotTouchedAgain(t *testing.T) {
	r := room{least: 100 << 20, first: 1 << 30, most: 600 << 20}
	r.resize(0, 0, 0)
	r.most += 10 << 20
	if added := r.resize(100<<20, 500<<20, time.Second); added != 0 || r.bytes != r.most {
		t.Errorf("it touched %d bytes of %d", added, r.bytes)
	}
}

func TestARestartedNodeTouchesNoMoreRoomForGarbageUnderLoad(t *testing.T) {
	r := room{least: 100 << 20, first: mostGarbage, most: 20 << 30}
	r.resize(0, 0, 0)
	if added := r.resize(300<<20, mostGarbage, 10*time.Second); added != 0 || r.bytes != mostGarbage {
		t.Errorf("it touched %d bytes of %d", added, r.bytes)
	}
}

func TestACollectionStartsBeforeGosOwnAtAnyUsualRateOfGarbage(t *testing.T) {
	for _, perSecond := range []int64{0, 1 << 20, 60 << 20, 250 << 20} {
		var since time.Duration
		made := func() int64 { return perSecond * since.Milliseconds() / 1000 }
		for wait := shortestGap; wait > 0; wait = nextLook(mostGarbage-mostGarbage/aheadShare-made(), since) {
			since += wait
		}
		if made() >= mostGarbage || since >= 2*time.Minute || made() < mostGarbage/10*8 && since < longestGap {
			t.Errorf("at %d MiB a second it starts after %v, with %d MiB", perSecond>>20, since, made()>>20)
		}
	}
}
