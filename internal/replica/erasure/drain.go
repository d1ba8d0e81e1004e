package erasure

import (
	"time"

	"example.com/velocity/internal/model/event"
)

// A drain follows the writes that a replica took before its node knew of some tombstones. Any of them may be a replay with a
// new time, which no search finds while this replica alone holds it.
type drain struct {
	known, done event.Sequence
	knownAt     time.Duration
}

// followDrain ends one drain before it begins the next, so that a stream of erasures holds none up.
func (r *Eraser) followDrain() {
	d := &r.drain
	if d.done.Place() == d.known.Place() {
		d.known, d.knownAt = r.Node.Map().Tombstones, r.Host.Now()
	}
	if oldest, holds := r.Unlogged.Oldest(); !holds || oldest > d.knownAt {
		d.done = d.known
	}
}
