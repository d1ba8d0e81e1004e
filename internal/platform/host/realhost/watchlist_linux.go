package realhost

import (
	"sync"
	"sync/atomic"
)

// A watchList has a function for each watched descriptor. Reading it takes no lock, and one cache miss.
type watchList struct {
	changing sync.Mutex
	byFD     atomic.Pointer[[]atomic.Value]
}

func (l *watchList) all() []atomic.Value {
	if all := l.byFD.Load(); all != nil {
		return *all
	}
	return nil
}

// get returns nil for a descriptor that isn't watched.
func (l *watchList) get(fd int) (ready func()) {
	if all := l.all(); fd < len(all) {
		ready, _ = all[fd].Load().(func())
	}
	return ready
}

func (l *watchList) set(fd int, ready func()) {
	l.changing.Lock()
	defer l.changing.Unlock()
	if old := l.all(); fd >= len(old) {
		larger := make([]atomic.Value, 2*fd+1)
		for i := range old {
			larger[i].Store(l.get(i))
		}
		l.byFD.Store(&larger)
	}
	l.all()[fd].Store(ready)
}
