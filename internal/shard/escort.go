package shard

import (
	"slices"
	"time"

	"example.com/velocity/internal/cluster"
)

// The node that takes an import has every event at hand, so it offers the other shards their rows itself, once the home
// shard's log has the whole event. The courier steps in only if that node doesn't report back, or the leader changes.

// An escort is a leader's note of entries whose Forward rows their origin delivers.
type escort struct {
	Escorted
	term, first, last uint64
	expires           time.Duration
	arrived           bool
}

// Escorted tells the leader who took an ImportHome that all the other shards have its events.
type Escorted struct {
	Origin cluster.NodeID
	Token  uint64
}

// Append implements Message.
func (m Escorted) Append(dst []byte) []byte {
	return appendMessage(dst, escortedKind, uint64(m.Origin), m.Token)
}

func (m Escorted) receive(r *Replica, _ cluster.NodeID) {
	for _, e := range r.courier.escorts {
		e.arrived = e.arrived || e.Escorted == m
	}
}

func (r *Replica) expectEscort(m Offer, first, last uint64) *escort {
	e := &escort{
		Escorted: Escorted{m.Origin, m.Token}, term: r.group.Term(), first: first, last: last,
		expires: r.Host.Now() + ImportRest.Timeout(),
	}
	r.courier.escorts = append(r.courier.escorts, e)
	return e
}

// abandon leaves the entries to the courier.
func (e *escort) abandon() { e.Escorted, e.expires = Escorted{}, 0 }

// beforeEscorts forgets the escorts that no longer matter, and returns the last entry before any that is under way.
func (c *courier) beforeEscorts(now time.Duration) uint64 {
	delivered := slices.Min(c.cursors)
	c.escorts = slices.DeleteFunc(c.escorts, func(e *escort) bool {
		return e.term != c.term || e.last <= delivered || !e.arrived && e.expires < now
	})
	if i := slices.IndexFunc(c.escorts, func(e *escort) bool { return !e.arrived }); i >= 0 {
		return c.escorts[i].first - 1
	}
	return noIndex
}

// A stretch is the entries from one index to another, inclusive.
type stretch struct{ from, to uint64 }

// unescorted returns the parts of a stretch that the courier must read.
func (c *courier) unescorted(s stretch) (parts []stretch) {
	for _, e := range c.escorts {
		if e.arrived && e.last >= s.from && e.first <= s.to {
			parts = append(parts, stretch{s.from, e.first - 1})
			s.from = e.last + 1
		}
	}
	return slices.DeleteFunc(append(parts, s), func(s stretch) bool { return s.from > s.to })
}
