package machine

import (
	"sync/atomic"
	"time"

	"example.com/velocity/internal/platform/thread"
)

const (
	// The process starts a collection a share of the room ahead of Go, or else after longestGap. It leaves those to Go that come
	// within shortestGap, since it would often start a second beside Go's.
	aheadShare              = 8
	shortestGap, longestGap = 3 * time.Second, 115 * time.Second
	// After shortestGap, Go waits for this share of the room more, or a job's burst between two looks would start one.
	burstShare = 4
	// It makes at most mostPerLook bytes of garbage in lookEvery.
	lookEvery, mostPerLook = 250 * time.Millisecond, 64 << 20
	// A collection starts in the first startWithin of a turn. The rest is for the halt, its backlog, and clocks that differ.
	turnLength, startWithin = 200 * time.Millisecond, 40 * time.Millisecond
	// Each halt slows the calls that come through the node. So while there is room to wait, peers keep at least this many turns apart.
	leastApart = 6
)

// A Turn says when the process should halt for a collection. The zero one allows any time. See journal/collecting-in-turn.md.
type Turn struct {
	// Turns follow the wall clock, and the process has one in each round. Its peers must have other numbers.
	Number, Of int
	// Needed says that callers would wait for the halt now, and may not later.
	Needed bool
}

var askTurn atomic.Pointer[func() Turn]

// TakeTurns has the process ask for its turn while a collection is due, until stop.
func TakeTurns(ask func() Turn) (stop func()) {
	askTurn.Store(&ask)
	return func() { askTurn.CompareAndSwap(&ask, nil) }
}

func currentTurn() Turn {
	if ask := askTurn.Load(); ask != nil {
		return (*ask)()
	}
	return Turn{}
}

// until returns zero if a collection may start now. Every node passes over so many rounds after the one before it.
func (t Turn) until(now time.Time, skipped int) time.Duration {
	if t.Of < 2 {
		return 0
	}
	apart := time.Duration(1+skipped*t.Of) * turnLength
	round := time.Duration(t.Of) * apart
	into := (time.Duration(now.UnixNano())%round - time.Duration(t.Number)*apart + 2*round) % round
	if into < startWithin {
		return 0
	}
	return round - into
}

// A cycle is the time from one collection to the next.
type cycle struct {
	turn       func() Turn
	setPercent func(int) int // debug.SetGCPercent
	// The heap has size, and should keep to most. Past ceiling, Go's limit is about to start a collection. Both fall as the tables grow.
	size, most, ceiling func() int64

	began time.Time
	room  room  // as the last collection left it
	live  int64 // with the ballast
	spare int64 // the room for garbage
	quiet int64 // a process that makes less garbage has no load that a collection would disturb
}

// garbage is as Go counts it toward its goal, which is about a tenth more than its objects' sizes.
func (c cycle) garbage() int64 { return max(c.size()-c.live, 0) / 10 * 11 }

// allow has Go collect by itself at so much garbage.
func (c cycle) allow(garbage int64) { c.setPercent(int(100 * garbage / c.live)) }

// await returns after the next collection. It starts that shortly before Go would, which gives no warning and knows no turns.
func (c cycle) await(collected <-chan struct{}) {
	ends := func(wait time.Duration) bool {
		select {
		case <-collected:
			return true
		case <-time.After(wait):
			return false
		}
	}
	untilDue := func() time.Duration {
		spare := min(c.spare, c.ceiling()-c.live)
		return nextLook(spare-spare/aheadShare-c.garbage(), time.Since(c.began))
	}
	untilTurn := func() time.Duration {
		most := min(max(c.spare, c.most()-c.live), c.ceiling()-c.live)
		return c.putOff(c.turn(), c.garbage(), most, time.Now())
	}
	if ends(shortestGap - time.Since(c.began)) {
		return
	}
	c.allow(c.spare + c.spare/burstShare)
	for wait := untilDue(); wait > 0; wait = untilDue() {
		if ends(wait) {
			return
		}
	}
	for wait := untilTurn(); wait > 0; wait = untilTurn() {
		c.setPercent(-1) // which leaves Go only its limit, and no collection every two minutes
		if ends(wait) {
			return
		}
	}
	// Go keeps as large a share of the next goal as was used of this one, and gives the rest back to the system. So the goal must fit.
	c.allow(max(c.garbage()/(aheadShare-1)*aheadShare, c.spare/quietShare))
	thread.Collect()
	ends(longestGap)
}

// nextLook takes the bytes that are left until a collection is due, and the time since the last. It returns zero once one is due.
func nextLook(left int64, since time.Duration) time.Duration {
	if left <= 0 || since >= longestGap {
		return 0
	}
	return min(time.Duration(1+min(left, mostGarbage)/mostPerLook)*lookEvery, longestGap-since)
}

// putOff returns how long a collection that is due should wait before the next look, or zero if it should start.
// It takes the garbage so far, and the most that the bound has room for.
func (c cycle) putOff(turn Turn, garbage, most int64, now time.Time) time.Duration {
	switch {
	case garbage >= most:
		return 0
	case garbage >= most-most/aheadShare:
		return min(turn.until(now, 0), lookEvery)
	case turn.Needed && garbage >= c.quiet && !c.wouldGrow(garbage, now):
		return lookEvery
	}
	return min(turn.until(now, 1+(leastApart-2)/max(turn.Of, 1)), lookEvery)
}

// wouldGrow reports that a collection would have more room touched in the background. If it were put off, requests would
// fault those pages in themselves.
func (c cycle) wouldGrow(garbage int64, now time.Time) bool {
	trial := c.room
	return trial.resize(c.live-int64(len(ballast)), garbage, now.Sub(c.began)) > 0
}
