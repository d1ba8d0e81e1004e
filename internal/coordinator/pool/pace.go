package pool

import (
	"time"

	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/transport/wire"
)

const (
	// Gap is the least time from one flush to the next. A frame costs both ends a system call and a wake-up, however few
	// calls it carries, so those that come meanwhile share one. A lone call doesn't wait.
	Gap = 100 * time.Microsecond
	// A quiet client may save up gaps, so that a call which comes close behind another by chance doesn't wait either.
	savedGaps = 3
	// writeGap is a busy client's while it has no read to send, and fewer than ampleWrites. A write waits for a sync in any case.
	writeGap, ampleWrites = 5 * Gap / 2, 32

	// A full batch leaves at once. Its size is what makes frames worth their cost on any network.
	leastBatch   = 256
	batchPerNode = 12

	// Each lane has links of its own, which multiply a node's writes, so another is used only once they work for this share of the time.
	laneShare = 0.3
)

func (p *Pool) fullBatch() int { return max(leastBatch, batchPerNode*len(p.Map().Nodes)) }

// turns has a client's lanes take turns, so that replies are read side by side. One that is busy, or has lost its core, is passed over.
type turns struct {
	last, extra int // the lanes in use besides the first
	since       time.Duration
}

func (t *turns) next(lanes []*lane, now time.Duration, gates *admission.Group) *lane {
	const countFor = 100 * time.Millisecond
	if now-t.since >= countFor {
		var worked time.Duration
		for _, l := range lanes {
			if l.guest != nil {
				worked += l.guest.TakeWorked()
			}
		}
		t.extra = min(int(float64(worked)/float64(now-t.since)/laneShare), len(lanes)-1)
		gates.SetBusy(1 + t.extra)
		t.since = now
	}
	for range 2 + t.extra { // if all are busy, that ends on the next
		t.last = (t.last + 1) % (1 + t.extra)
		if t.extra == 0 || lanes[t.last].guest.Asleep() {
			break
		}
	}
	return lanes[t.last]
}

// Load returns what a node should tell the relays whose calls it takes.
func (p *Pool) Load() wire.Load { return p.queue.meter.Load() }

// Refusals counts the calls that the pool's coordinators have turned away.
func (p *Pool) Refusals() admission.Refusals { return p.gates.Refusals() }
