package spin

import (
	"sync"
	"testing"
)

func TestEveryWayOfLockingExcludesTheOthers(t *testing.T) {
	const rounds = 20_000
	var m Mutex
	var group sync.WaitGroup
	count := 0
	tryThenLock := func() {
		if !m.TryLock() {
			m.Lock()
		}
	}
	locks := []func(){m.Lock, m.Lock, m.LockBehind, tryThenLock}
	for _, lock := range locks {
		group.Go(func() {
			for range rounds {
				lock()
				count++
				m.Unlock()
			}
		})
	}
	group.Wait()
	if count != rounds*len(locks) {
		t.Errorf("counted %d", count)
	}
}
