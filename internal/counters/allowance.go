package counters

import "time"

const (
	// leastAllowed bytes a second are too few to disturb a disk.
	leastAllowed = 16 << 20
	// allowedAhead spares small work any rest.
	allowedAhead = time.Second
	// The stream's rate is averaged over about so many steps.
	averagedSteps = 8
)

// An allowance spreads laps and the merges of merged runs: together they write no faster than the stream makes runs.
// All replicas have such work at the same time, so no majority would hide a burst of it.
type allowance struct {
	least          float64 // bytes a second
	bytes, seconds float64 // of the stream's latest steps
	spentUntil     time.Duration
}

// noteStep takes the size of a run of the stream, and the time in which its rows came.
func (a *allowance) noteStep(bytes int64, gathered time.Duration) {
	const kept = 1 - 1.0/averagedSteps
	a.bytes, a.seconds = a.bytes*kept+float64(bytes), a.seconds*kept+gathered.Seconds()
}

func (a *allowance) isSpent(now time.Duration) bool { return a.spentUntil > now+allowedAhead }

// spend takes what some work has written since it began. Work that couldn't wait leaves no debt but its own.
func (a *allowance) spend(bytes int64, began time.Duration) {
	rate := max(a.bytes/max(a.seconds, 1), a.least)
	if a.isSpent(began) {
		a.spentUntil = min(a.spentUntil, began+2*allowedAhead)
	}
	a.spentUntil = max(a.spentUntil, began) + time.Duration(float64(bytes)/rate*float64(time.Second))
}
