package spin

import (
	"runtime"
	"sync"
	"testing"

	"example.com/velocity/internal/platform/thread"
)

func TestTheLockExcludes(t *testing.T) {
	const rounds, lockers = 20_000, 4
	thread.Reserve(1) // so that they poll
	defer thread.Reserve(-1)
	var m Mutex
	var group sync.WaitGroup
	count := 0
	for range lockers {
		group.Go(func() {
			for range rounds {
				m.Lock()
				count++
				m.Unlock()
			}
		})
	}
	group.Wait()
	if count != rounds*lockers {
		t.Errorf("counted %d", count)
	}
}

func TestAnApplicationsGoroutinesNeverPoll(t *testing.T) {
	if new(Mutex).poll() {
		t.Error("a process with no threads of Velocity's own has polled")
	}
	thread.Reserve(1)
	defer thread.Reserve(-1)
	if got, want := new(Mutex).poll(), runtime.NumCPU() >= leastCores; got != want {
		t.Errorf("with such a thread, polling is %v", got)
	}
}
