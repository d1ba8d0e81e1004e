package serve

import (
	"time"

	"example.com/velocity/internal/replica/core"
)

// On starved cores the log falls seconds behind long before its writes fill the budget. Those are then pushed, delivered and proposed
// by one leader after another, and that work leaves no time for requests. So a replica warns its callers once its log and its loop
// are both late. A late log alone may be a slow disk's doing, and a late loop alone does no harm.

// lateLoop is by how much the ticks of a late loop are usually late. From tightLoop on, the node has no processor time to spare.
// One stall doesn't reach that.
const lateLoop, tightLoop = 15 * time.Millisecond, 8 * time.Millisecond

// A strain follows the loop's ticks, while there are unlogged writes.
type strain struct {
	tickedAt, delay time.Duration
	warns           bool
}

func (s *strain) tick(now time.Duration, logIsLate bool) {
	if s.tickedAt != 0 { // one stall counts for little
		s.delay += (min(now-s.tickedAt-core.TickEvery, 2*lateLoop) - s.delay) / 4
	}
	s.tickedAt, s.warns = now, logIsLate && s.delay > lateLoop
}

// Strained reports that the replica warns its callers because its log and its loop are both late.
func (p *Path) Strained() bool { return p.strain.warns && p.IsRunning() }

// Overworked reports that the replica's loop or its workers are far behind.
func (p *Path) Overworked() bool { return p.strain.delay > lateLoop || p.HasCounters() && p.busy() }

// ShortOfCPU reports that the replica's loop is on its way to being late, so that work which can be put off should be.
func (p *Path) ShortOfCPU() bool { return p.strain.delay > tightLoop }

func (p *Path) reviewStrain() {
	if p.orderer.Rows() == 0 { // its ticks may be rarer
		p.strain = strain{}
	} else {
		p.strain.tick(p.Host.Now(), p.orderer.Late())
	}
}
