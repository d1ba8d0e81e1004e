package thread

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestCollectReturnsAfterACollection(t *testing.T) {
	before := collections()
	if Collect(); collections() == before || tied.collecting.Load() {
		t.Errorf("there were %d collections, and now %d; it is still collecting: %v", before, collections(), tied.collecting.Load())
	}
}

func TestCollectHaltsOnlyWhereCoresAreGivenOut(t *testing.T) {
	const noSuchCore = 1023 // so that no thread of this process is moved
	shared, all := tied.shared, tied.all
	defer func() { tied.shared, tied.all = shared, all }()
	defer halt.Store(nil)
	mark := make(chan struct{}) // which only a halt replaces, and only the end of one clears
	close(mark)

	halt.Store(&mark)
	tied.shared, tied.all = nil, nil
	if Collect(); halt.Load() != &mark {
		t.Error("there was a halt, though no core is given out")
	}
	tied.all = []int{noSuchCore}
	if Collect(); halt.Load() != nil {
		t.Error("a core is given out, and a halt didn't both start and end")
	}
}

func TestAHaltHoldsAGoroutineUntilItEnds(t *testing.T) {
	var resumed atomic.Bool
	resume, went := startHalt(), make(chan bool)
	go func() {
		AwaitCollection()
		went <- resumed.Load()
	}()
	runtime.GC() // which needs no help from it
	resumed.Store(true)
	if resume(); !<-went {
		t.Error("it went on during the halt")
	}
}
