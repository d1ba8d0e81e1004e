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
