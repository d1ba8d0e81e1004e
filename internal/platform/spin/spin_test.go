package spin

import (
	"sync"
	"testing"
)

func TestTheLockExcludes(t *testing.T) {
	const rounds, lockers = 20_000, 4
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
