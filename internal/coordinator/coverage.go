package coordinator

import (
	"cmp"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

// Replicas know nothing of other clusters. The cluster map says which events this cluster lacks of another region's, and the
// coordinator flags the values that may miss them.
// An outdated map is safe for this, since it only makes values seem older than they are. The exceptions are the changes that a
// region.Fence follows.

// onStandby reports that the call is a write which must only be scored.
func (c *Call) onStandby() bool { return c.Write && c.Map.Coverage.Standby != nil }

// stores reports that the call is to store its event.
func (c *Call) stores() bool { return c.Write && c.Map.Coverage.Standby == nil }

// flagLacking flags the values whose windows may lack another cluster's events, or lost ones.
// Replicas take the coordinator to know of the losses in its latest map, which may have come since the call began.
func (c *Call) flagLacking(latest *cluster.Map, now time.Duration) {
	t := &c.Map.Coverage
	if t.Standby == nil && len(t.Gaps) == 0 && len(latest.Losses) == 0 {
		return
	}
	reason, wall := answer.Backfilling, c.AsOf+(now-c.asOfAt).Milliseconds()
	if t.Standby != nil {
		reason = answer.Standby
	}
	for i, f := range c.Map.Features.Features {
		v := c.Values.At(i)
		if v.Status == "" || v.Status == answer.Unavailable {
			continue
		}
		route := func() uint64 { return c.routeOf(f.Group) }
		until := c.Map.HasUntil(f, c.AsOf, route)
		if latest != c.Map && latest.Risks() != c.Map.Risks() {
			until = min(until, latest.HasUntil(f, c.AsOf, route))
		}
		if until == region.Whole && !c.Unanswered() {
			continue
		}
		switch {
		case until == 0:
			c.Values.Set(i, answer.Value{Status: answer.Unavailable, Reason: reason})
		case v.Status == answer.Stale && wall-v.Age.Milliseconds() < t.LoadedAt+region.ClocksAgree: // its replica may lack the last restore
			c.Values.Set(i, answer.Value{Status: answer.Unavailable, Reason: v.Reason})
		case until != region.Whole:
			v.Status, v.Reason, v.Age = answer.Stale, reason, max(v.Age, region.Age(until, wall))
			c.Values.Set(i, v)
		}
	}
}

// flagDoubt flags the values of a cluster whose standby may have been promoted while it was down.
func (c *Call) flagDoubt(now time.Duration) {
	for i := 0; c.doubt != 0 && i < len(c.Map.Features.Features); i++ {
		if v := c.Values.At(i); v.Status == answer.OK || v.Status == answer.Stale {
			v.Status, v.Reason, v.Age = answer.Stale, cmp.Or(v.Reason, answer.CatchingUp), max(v.Age, c.doubt+now-c.began)
			c.Values.Set(i, v)
		}
	}
}

// routeOf returns the hash that places the call's key in a group that has given it a value.
func (c *Call) routeOf(f *feature.Group) uint64 {
	var e event.Event
	if e.Decode(c.Event) != nil || !f.HasKey(&e) { // an erasure has taken it, and all its events
		return 0
	}
	return f.Route(&e).Hi
}
