package files

import (
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/platform/host"
)

const (
	// A claim that hasn't asked for so long no longer waits. Every replica ticks several times within it.
	claimLasts = 300 * time.Millisecond
	// leastCharge stands for the wait for the next tick, during which a job of many short steps keeps the others out too.
	leastCharge = 50 * time.Millisecond
)

// A Lease lets one of a node's long jobs run at a time, such as an amendment, a step of a sweep, or an audit.
// It goes to the waiting job that has had it for the least time, so that no job can starve another. It belongs to the node's loop.
type Lease struct {
	Held bool // tests set it to keep all jobs waiting

	waiting []*Claim
	level   time.Duration // what the last holder had used when it took the lease. A claim that begins to wait starts there
}

// A Claim is one job's place in the queue for a Lease. Its job asks on every tick for as long as it waits.
type Claim struct{ used, askedAt time.Duration }

// Take gives a claim the lease if its turn has come. Only the first call of release gives it back.
func (l *Lease) Take(h host.Host, c *Claim) (release func(), ok bool) {
	began := h.Now()
	l.waiting = slices.DeleteFunc(l.waiting, func(w *Claim) bool { return began-w.askedAt > claimLasts })
	l.wait(c, began)
	if l.Held || slices.ContainsFunc(l.waiting, func(w *Claim) bool { return w.used < c.used }) {
		return nil, false
	}
	l.Held, l.level = true, c.used
	return sync.OnceFunc(func() {
		l.Held = false
		c.used += max(h.Now()-began, leastCharge)
		l.wait(c, h.Now()) // it may have another step
	}), true
}

func (l *Lease) wait(c *Claim, now time.Duration) {
	c.askedAt = now
	if !slices.Contains(l.waiting, c) {
		c.used, l.waiting = max(c.used, l.level), append(l.waiting, c)
	}
}
