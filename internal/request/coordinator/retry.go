package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/wire"
)

const (
	// A replica that refused is asked again after a pause that doubles, and one that is silent after askSilentAfter.
	firstPause     = 4 * time.Millisecond
	longestPause   = 128 * time.Millisecond
	askSilentAfter = 400 * time.Millisecond
	// hopefulPause is the least pause while the others may still make a majority. Sooner, a node that is catching up
	// would have every slow call sent again, which slows the caller further.
	hopefulPause = 32 * time.Millisecond
	// No write is sent this close to the deadline: unanswered, it would turn a refusal into an unknown outcome.
	lastRetryBefore = 20 * time.Millisecond

	// Once a shard has been in trouble for outageAfter, a call waits only outagePatience for it.
	outageAfter    = 2 * time.Second
	outagePatience = 250 * time.Millisecond
	// With more calls than this in flight, none waits for a shard that has been in trouble for outagePatience.
	crowded = 96

	// renewAfter is when a call takes a new as_of, before replicas refuse it as too old.
	renewAfter = 3 * time.Second
	timerGrain = time.Millisecond
	// mostRemerges is how many times, a timerGrain apart, a part looks whether a hot key's tapes have made its replies fit.
	mostRemerges = 8
)

// retryLater follows a refusal, or finding that too few nodes are reachable.
func (c *Coordinator) retryLater(call *Call, p *part, now time.Duration) {
	retryAt := now + call.pause
	if c.expectsMajority(p, now) {
		retryAt = now + max(call.pause, c.patience(hopefulPause))
	}
	if !c.awaitsAnswer(p, now) {
		if view := &c.shards[p.Shard]; view.troubleSince == 0 {
			view.troubleSince = now
		}
		if c.hopeless(call, p, now) {
			retryAt = now
		}
	}
	c.retryBy(call, retryAt, now)
}

func (c *Coordinator) retryBy(call *Call, at, now time.Duration) {
	call.retryAt = min(call.retryAt, at)
	c.setTimer(call.retryAt, now)
}

func (c *Coordinator) awaitsAnswer(p *part, now time.Duration) bool {
	for _, asked := range p.asked {
		if asked.waiting && c.node(asked.node).reachable(now) {
			return true
		}
	}
	return false
}

// patience returns how long to wait before a part is sent again, given the least.
func (c *Coordinator) patience(least time.Duration) time.Duration {
	return least + time.Duration(c.tuning.extraRoundTrips)*c.RoundTrips.Median()
}

// expectsMajority reports whether enough nodes have answered a part, or are about to.
func (c *Coordinator) expectsMajority(p *part, now time.Duration) bool {
	expected := 0
	for _, asked := range p.asked {
		if asked.firm || asked.waiting && now-c.node(asked.node).heardAt < c.patience(hopefulPause) {
			expected++
		}
	}
	return !p.misfit && expected >= cluster.Majority(len(c.layout.Shard(p.Shard).Seats))
}

// hopeless reports that waiting for a part would only hold up its caller, or crowd out calls to other shards.
func (c *Coordinator) hopeless(call *Call, p *part, now time.Duration) bool {
	if c.awaitsAnswer(p, now) || p.misfit && !p.settling {
		return false
	}
	trouble := c.shards[p.Shard].troubleFor(now)
	crowdsOut := len(c.active) > crowded && trouble > outagePatience
	outage := trouble > outageAfter && now-call.began > outagePatience
	return p.refusal == wire.Overloaded || crowdsOut || outage
}

func (c *Coordinator) retrySoon() {
	now := c.config.Host.Now()
	for _, call := range c.active {
		c.retryBy(call, now+timerGrain, now)
	}
}

func (c *Coordinator) setTimer(at, now time.Duration) {
	if c.timerAt != 0 && c.timerAt <= at {
		return
	}
	c.timerAt = at
	c.config.Host.After(at-now, func() {
		c.mu.Lock()
		defer c.unlock()
		if c.timerAt == at {
			c.checkCalls()
		}
	})
}

// checkCalls ends the calls that are out of time, and repeats what the others still need.
func (c *Coordinator) checkCalls() {
	now := c.config.Host.Now()
	c.timerAt = now // holds back new timers until the earliest is known
	var earliest time.Duration
	for _, call := range slices.Backward(c.active) { // finishing a call moves the last one into its place
		goesOn := now < call.deadline
		if goesOn && now >= call.retryAt {
			goesOn = c.retry(call, now)
		}
		if !goesOn {
			c.finish(call, now)
		} else if due := min(call.deadline, call.retryAt); earliest == 0 || due < earliest {
			earliest = due
		}
	}
	c.flushLocked(now + c.tuning.confirmWithin/2)
	c.timerAt = 0
	for _, n := range c.unsent {
		c.setTimer(n.confirmBy, now)
	}
	if earliest != 0 {
		c.setTimer(max(earliest, now+timerGrain), now)
	}
}

func (c *Coordinator) worthWaiting(call *Call, now time.Duration) bool {
	for i := range call.parts {
		if p := &call.parts[i]; !p.resolved && !c.hopeless(call, p, now) {
			return true
		}
	}
	return false
}

// retry reports false if the call should end instead.
func (c *Coordinator) retry(call *Call, now time.Duration) bool {
	if waits := c.remerge(call, now); waits || call.unresolved == 0 {
		call.retryAt = now + timerGrain
		return waits
	}
	c.upgradeIfOutdated(call)
	if !c.worthWaiting(call, now) {
		return false
	}
	if call.deadline-now < min(lastRetryBefore, call.Timeout/4) {
		call.retryAt = call.deadline
		return true
	}
	if now-call.asOfAt > renewAfter && call.deadline-now > time.Second {
		c.renew(call, now)
	}
	if now-call.askedAt >= askSilentAfter {
		call.askedAt = now
		for i := range call.parts {
			call.parts[i].askAfresh()
		}
	}
	for i := range call.parts {
		if p := &call.parts[i]; p.misfit {
			p.fallBack()
		}
	}
	call.retryAt, call.pause = call.askedAt+askSilentAfter, min(2*call.pause, longestPause)
	c.ask(call, now)
	return true
}

// remerge tries again the replies of the parts that await pieces, and reports whether any should wait longer.
func (c *Coordinator) remerge(call *Call, now time.Duration) (waits bool) {
	for i := range call.parts {
		p := &call.parts[i]
		if !p.awaitsPieces || !p.misfit || p.resolved || p.settling || p.remerges == mostRemerges {
			continue
		}
		p.remerges++
		if c.resolveKept(call, p) {
			c.markResolved(call, p, now)
		} else {
			waits = waits || p.remerges < mostRemerges
		}
	}
	return waits
}

// renew starts the call's reads again.
// The new as_of follows the monotonic clock, so a wall clock that was wrong stays refused.
func (c *Coordinator) renew(call *Call, now time.Duration) {
	call.AsOf += (now - call.asOfAt).Milliseconds()
	call.asOfAt = now
	c.renumber(call)
	call.replies, call.snapshots, call.unresolved = call.replies[:0], call.snapshots[:0], len(call.parts)
	for i := range call.parts {
		call.parts[i].resolved = false
		call.parts[i].askAfresh()
	}
}
