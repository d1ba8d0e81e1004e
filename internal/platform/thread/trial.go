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
	var over atomic.Bool
	if has("P") { // goroutines that sleep in idle slots, so that no thread marks there
		for range 6 {
			go func() {
				for !over.Load() {
					var state atomic.Uint32
					state.Store(dozing)
					doze(&state)
				}
			}()
		}
		time.Sleep(300 * time.Microsecond)
	}
	before := collections()
	go runtime.GC()
	for collections() == before {
		time.Sleep(200 * time.Microsecond)
	}
	if has("6") {
		runtime.GOMAXPROCS(procs)
	}
	over.Store(true)
	if has("R") {
		wide.Store(false)
		tied.setCollecting(false)
	}
	jobGate.Store(nil)
	tieGate.Store(nil)
	close(gate)
	wide.Store(false)
	tied.setCollecting(false)
}
