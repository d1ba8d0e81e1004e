package relay

import "time"

// A tail tells how long an answer may take before it is late.
type tail struct {
	mean, deviation time.Duration
	samples         time.Duration // up to tailMemory
	doublings       int           // of the patience, since the last prompt answer
	shortStallAt    time.Duration // when a late answer last came soon after all, as in a short stall of every disk
}

const (
	tailMemory = 64
	// One hedge from each of a thousand callers adds about 5 ms to the next calls, so patience must grow by more than that.
	doublingsAtOnce, mostDoublings = 2, 5
	stallMemory                    = time.Minute
	// A node that has answered within aliveFor is more likely slow than gone.
	aliveFor = 200 * time.Millisecond
	// firstPatience is for a caller that has had no answer yet. Sooner than leastPatience, a hedge would seldom win.
	firstPatience = 5 * time.Millisecond
	leastPatience = 2 * time.Millisecond
)

// doublingsFor returns how often to double the usual patience of a send to a node. After a late send the whole cluster may be slow,
// and a crowd's hedges would keep it so. With a third of the nodes away, the rest have no time for even one from each caller.
// See journal/hedging.md.
func (r *Relay) doublingsFor(e *errand, to *node, now time.Duration) int {
	away := 0
	for _, n := range r.nodes {
		if n.link == down || n.missed > 0 && now-n.sends[n.head].at > leastAvoidance {
			away++
		}
	}
	stallsBriefly := r.tail.shortStallAt != 0 && now-r.tail.shortStallAt < stallMemory
	switch {
	case 3*away >= len(r.nodes):
		return max(r.tail.doublings, doublingsAtOnce)
	case now-to.heardAt > aliveFor:
		return min(r.tail.doublings, len(e.pending))
	case stallsBriefly && e.call.Timeout >= r.tail.usual()<<doublingsAtOnce: // it has time to see whether this is such a stall too
		return max(r.tail.doublings, 1)
	}
	return r.tail.doublings
}

// noteLate takes the doublings with which a send was made. Sends that are late together count once.
func (t *tail) noteLate(doublings int) {
	t.doublings = max(t.doublings, min(doublings+doublingsAtOnce, mostDoublings))
}

// usual is how long a prompt answer may take.
func (t *tail) usual() time.Duration {
	if t.samples == 0 {
		return firstPatience
	}
	return max(2*t.mean+4*t.deviation, leastPatience)
}

// note takes an answer's time, and what was usual when it was asked for.
// A late one counts as just late, so that one pause doesn't make the caller slow to notice the next.
func (t *tail) note(took, usual, now time.Duration) {
	if took < usual {
		t.doublings = 0
	} else if took < usual<<doublingsAtOnce {
		t.shortStallAt = now
	}
	t.samples = min(t.samples+1, tailMemory)
	off := min(took, usual) - t.mean
	t.mean += off / t.samples
	if t.samples > 1 {
		t.deviation += (off.Abs() - t.deviation) / t.samples
	}
}

// An allowance caps the hedges that gain nothing, so that callers don't double the load of a cluster that is slow all over.
type allowance struct {
	calls, hedges int // both halve every second
	second        time.Duration
}

const (
	callsPerHedge = 10
	freeHedges    = 4
)

func (a *allowance) earn(calls int, now time.Duration) {
	if passed := now/time.Second - a.second; passed > 0 {
		a.calls, a.hedges, a.second = a.calls>>passed, a.hedges>>passed, a.second+passed
	}
	a.calls += calls
}

// spend reports whether a call that has tried so many nodes may be hedged.
// The last hedge is kept for a third node, or a burst could spend them all on a second that is silent too.
func (a *allowance) spend(tried int, now time.Duration) bool {
	a.earn(0, now)
	if left := freeHedges + a.calls/callsPerHedge - a.hedges; left <= 0 || left == 1 && tried < 2 {
		return false
	}
	a.hedges++
	return true
}

// refund follows a hedge that has won, or that added no load since its node was silent.
func (a *allowance) refund() { a.hedges = max(a.hedges-1, 0) }
