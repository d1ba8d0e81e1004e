package coordinator

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/wire"
)

// A node that answers long after the others of its shards has more than it can do, and would set their pace: what it
// leads is ordered late. So it is left out of calls to the shards that it only follows, and learns of those events from
// their logs. It still gets those that it leads, since the followers would have to push it every one.

const (
	// trailAfter is how long a node may owe an answer that a majority has given.
	trailAfter = 20 * time.Millisecond
	// askTrailerAfter is the least time that the others get, before a node that was left out is asked after all.
	askTrailerAfter = 150 * time.Millisecond
)

// A trail times one answer that a node owes, from when the call no longer needed it.
type trail struct {
	number uint32
	since  time.Duration // zero if it owes none
}

// length is zero again after forgiveAfter, as the answer may be lost.
func (t *trail) length(now time.Duration) time.Duration {
	if t.since == 0 || now-t.since > forgiveAfter {
		return 0
	}
	return now - t.since
}

// heard takes the answer to a later call too.
func (t *trail) heard(answers []wire.Answer) {
	if len(answers) > 0 && int32(answers[len(answers)-1].Number-t.number) >= 0 {
		t.since = 0
	}
}

// noteTrailers follows the resolving of a part.
func (c *Coordinator) noteTrailers(call *Call, p *part, now time.Duration) {
	for i := range p.asked {
		if asked := &p.asked[i]; asked.waiting {
			if t := &c.node(asked.node).trail; t.since == 0 || now-t.since > forgiveAfter {
				*t = trail{call.number, now}
			}
		}
	}
}

// trailerOf returns the node to leave out of a part, or 0. There is one only while the shard has no other trouble.
func (c *Coordinator) trailerOf(call *Call, p *part, now time.Duration) (trailer cluster.NodeID) {
	seats := c.layout.Shard(p.Shard).Seats
	if call.pause != firstPause || call.Strict || p.settling || len(seats) == cluster.Majority(len(seats)) {
		return 0
	}
	longest := trailAfter
	for _, id := range seats {
		n := c.node(id)
		if !n.reachable(now) || n.unneeded >= mostUnneeded {
			return 0
		}
		if length := n.trail.length(now); length > longest {
			trailer, longest = id, length
		}
	}
	if trailer == c.shards[p.Shard].leader {
		return 0
	}
	return trailer
}
