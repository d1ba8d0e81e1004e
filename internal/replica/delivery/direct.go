package delivery

import (
	"slices"
	"time"

	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/message"
)

// The node that takes an import has every event at hand, so it offers the other shards their rows itself, once the home
// shard's log has the whole event. The Forwarder steps in only if that node doesn't report back, or the leader changes.

// DirectFor is how long that node has.
const DirectFor = repeatImportAfter

// A directDelivery is a leader's note of entries whose Forward rows their origin delivers.
type directDelivery struct {
	Delivered
	term, first, last uint64
	expires           time.Duration
	arrived           bool
}

// Delivered tells the leader who took an ImportHome that all the other shards have its events.
type Delivered ticket

// Append implements Message.
func (m Delivered) Append(dst []byte) []byte {
	return message.Append(dst, message.DeliveredKind, uint64(m.Origin), m.Token)
}

// NoteDelivered takes the message.
func (f *Forwarder) NoteDelivered(m Delivered) {
	for _, e := range f.progress.direct {
		e.arrived = e.arrived || e.Delivered == m
	}
}

func (f *Forwarder) expectDirect(m Offer, first, last uint64) *directDelivery {
	e := &directDelivery{
		Delivered: Delivered{m.Origin, m.Token}, term: f.Raft.Term(), first: first, last: last,
		expires: f.Host.Now() + DirectFor,
	}
	f.progress.direct = append(f.progress.direct, e)
	return e
}

// abandon leaves the entries to the Forwarder.
func (e *directDelivery) abandon() { e.Delivered, e.expires = Delivered{}, 0 }

// beforeDirect forgets the direct deliveries that no longer matter, and returns the last entry before any that is under way.
func (c *progress) beforeDirect(now time.Duration) uint64 {
	delivered, _ := c.span()
	c.direct = slices.DeleteFunc(c.direct, func(e *directDelivery) bool {
		return e.term != c.term || e.last <= delivered || !e.arrived && e.expires < now
	})
	if i := slices.IndexFunc(c.direct, func(e *directDelivery) bool { return !e.arrived }); i >= 0 {
		return c.direct[i].first - 1
	}
	return entry.NoIndex
}

// A stretch is the entries from one index to another, inclusive.
type stretch struct{ from, to uint64 }

// undelivered returns the parts of a stretch that the Forwarder must read.
func (c *progress) undelivered(s stretch) []stretch {
	parts := []stretch{s}
	for _, e := range c.direct {
		if e.arrived {
			parts = without(parts, stretch{e.first, e.last})
		}
	}
	return parts
}

// without cuts one stretch out of some others.
func without(stretches []stretch, gone stretch) (rest []stretch) {
	for _, s := range stretches {
		if s.from < gone.from {
			rest = append(rest, stretch{s.from, min(s.to, gone.from-1)})
		}
		if s.to > gone.to {
			rest = append(rest, stretch{max(s.from, gone.to+1), s.to})
		}
	}
	return rest
}
