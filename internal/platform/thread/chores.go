package thread

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A Chore is work that a polling thread can take off a busy one. Its owner must not count on that.
type Chore interface {
	// Step does a few microseconds of it without waiting, and reports false if there was none. Several threads may call it at once.
	Step() bool
}

var chores struct {
	changing sync.Mutex
	all      atomic.Value // of []Chore
}

// OfferChore has each thread that keeps a Vigil try a step between its polls, until withdraw.
func OfferChore(c Chore) (withdraw func()) {
	chores.changing.Lock()
	defer chores.changing.Unlock()
	chores.all.Store(append(slices.Clone(allChores()), c))
	return func() {
		chores.changing.Lock()
		defer chores.changing.Unlock()
		chores.all.Store(slices.DeleteFunc(slices.Clone(allChores()), func(other Chore) bool { return other == c }))
	}
}

func allChores() []Chore {
	all, _ := chores.all.Load().([]Chore)
	return all
}
