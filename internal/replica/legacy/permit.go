package legacy

import (
	"time"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/request/wire"
)

const (
	permitLasts = 150 * time.Millisecond
	renewAfter  = permitLasts / 3
)

// A permit says that a replica has just stored events, and expects to go on. While it holds, the node logs a batch
// before serving it, so that the disk and the replica work at the same time.
type permit struct {
	issuedAt    time.Duration
	clockOffset int64 // wall minus monotonic milliseconds
	definitions uint32
	applied     uint64
	erasures    *event.Erasures
}

// Permits reports whether a batch's events may be logged ahead of Serve, and if so fills in what the log needs.
// It takes no lock.
func (r *Path) Permits(b *Batch) bool {
	p := r.permit.Load()
	if p == nil || !p.covers(b.Frame) {
		return false
	}
	b.Applied = p.applied
	for i := range b.Asks {
		ask := &b.Asks[i]
		if ask.skewed(b.Wall) {
			return false
		}
		ask.Scrubbed = p.erasures.Scrubbed(&ask.Call.Event)
	}
	return true
}

func (p *permit) covers(f *Frame) bool {
	const mostDrift = 10 // milliseconds
	drift := f.clockOffset() - p.clockOffset
	return f.Now-p.issuedAt < permitLasts && f.Definitions == p.definitions && max(drift, -drift) <= mostDrift
}

func (f *Frame) clockOffset() int64 { return f.Wall - f.Now.Milliseconds() }

// updatePermit follows the replica's decision on a batch.
func (r *Path) updatePermit(b *Batch, refusal wire.Refusal, majorityLasts bool) {
	switch p := r.permit.Load(); {
	case refusal != wire.NotRefused || !majorityLasts:
		r.permit.Store(nil)
	case p == nil || b.Now-p.issuedAt > renewAfter:
		r.permit.Store(&permit{b.Now, b.clockOffset(), b.Definitions, r.Applied, r.Erasures})
	}
}
