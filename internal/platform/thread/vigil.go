package thread

import (
	"sync/atomic"
	"time"
)

// A Vigil has a thread poll for a moment before it sleeps, for as long as its waits are about that short.
// Waking an idle core takes 20 to 40 µs, and at times far more. See journal/loop.md.
type Vigil struct {
	longest time.Duration
	short   bool // the last wait was
	turn    int  // among the chores
}

// leastVigilCores leave one for whoever is waited for.
const leastVigilCores = 4

// NewVigil returns one that polls for so long at most.
func NewVigil(longest time.Duration) Vigil {
	if Cores() < leastVigilCores {
		return Vigil{}
	}
	return Vigil{longest: longest}
}

var polled atomic.Int64

// Polled returns how long the process's threads have polled with nothing to do.
func Polled() time.Duration { return time.Duration(polled.Load()) }

// Wait returns once poll has reported true, or else after sleep.
func (v *Vigil) Wait(poll func() bool, sleep func()) {
	began, helped := time.Now(), time.Duration(0)
	for v.short && time.Since(began) < v.longest {
		if poll() {
			polled.Add(int64(time.Since(began) - helped))
			return
		}
		helped += v.help()
	}
	if v.short {
		polled.Add(int64(max(v.longest-helped, 0)))
	}
	sleep()
	v.short = time.Since(began) < 2*v.longest
}

// help takes a step of some chore, and returns how long that took.
func (v *Vigil) help() time.Duration {
	all, began := allChores(), time.Now()
	for range all {
		v.turn++
		if all[v.turn%len(all)].Step() {
			return time.Since(began)
		}
	}
	Yield() // a thread of the same class that wakes on this core would otherwise wait
	return 0
}
