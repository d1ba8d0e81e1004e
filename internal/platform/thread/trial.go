package thread

import (
	"runtime"
	"strings"
	"sync/atomic"
	"time"
)

var (
	wide, lock       atomic.Bool
	tieGate, jobGate atomic.Pointer[chan struct{}]
)

func pass(g *atomic.Pointer[chan struct{}]) {
	if c := g.Load(); c != nil {
		if g == &tieGate && lock.Load() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
		}
		<-*c
	}
}

// PassJob is a trial.
func PassJob() { pass(&jobGate) }

// CollectAs is a trial.
func CollectAs(way string) {
	if way == "none" {
		return
	}
	has := func(s string) bool { return strings.Contains(way, s) }
	gate := make(chan struct{})
	if has("J") {
		jobGate.Store(&gate)
	}
	wide.Store(has("W"))
	lock.Store(has("L"))
	tied.setCollecting(true)
	if has("T") {
		tieGate.Store(&gate)
	}
	procs := runtime.GOMAXPROCS(0)
	if has("6") {
		runtime.GOMAXPROCS(6)
	}
	before := collections()
	go runtime.GC()
	for collections() == before {
		time.Sleep(200 * time.Microsecond)
	}
	if has("6") {
		runtime.GOMAXPROCS(procs)
	}
	jobGate.Store(nil)
	tieGate.Store(nil)
	close(gate)
	wide.Store(false)
	tied.setCollecting(false)
}
