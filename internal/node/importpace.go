package node

import (
	"cmp"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/delivery"
)

// While a node serves requests, it lets its imports' offers out one at a time, at a rate that follows what requests
// leave over. Priorities alone don't protect them: an import at full speed fills every core's queue, and the disk's.

const (
	leastImportRate = 2 << 20 // bytes a second, which is about 13,000 events
	reviewEvery     = 500 * time.Millisecond
	speedUp         = 1.25
	slowDown        = 0.7
	// mostSlowed is how many times longer than before the import a request may take on average.
	mostSlowed = 2
)

// An importPace queues offers.
type importPace struct {
	loop       host.Loop
	rest, home []pacedOffer // what has been begun goes first
	running    bool
	rate       importRate
}

type pacedOffer struct {
	bytes int
	send  func()
}

// An importRate is the control loop.
type importRate struct {
	bytesPerSecond float64 // zero for no limit
	reviewedAt     time.Duration
	calls          uint64 // the node's totals at that time
	waited         time.Duration
	usualWait      time.Duration // zero if unknown
	importing      bool          // an offer has gone out since
}

// review takes the node's totals. The rate rises only while it is what holds offers back.
func (r *importRate) review(t *Traffic, busy, holdingBack bool) {
	calls, waited, importing := t.Latencies.Calls()-r.calls, t.Waited-r.waited, r.importing
	r.calls, r.waited, r.importing = r.calls+calls, t.Waited, false
	if calls == 0 {
		r.bytesPerSecond = 0
		return
	}
	switch wait := waited / time.Duration(calls); {
	case !importing:
		// It falls at once and rises slowly, so that a bad moment doesn't become the standard.
		r.usualWait = min(wait, cmp.Or(r.usualWait+r.usualWait/16, wait))
		r.bytesPerSecond *= slowDown
	case busy || r.usualWait != 0 && wait > mostSlowed*r.usualWait:
		r.bytesPerSecond *= slowDown
	case holdingBack:
		r.bytesPerSecond *= speedUp
	}
	r.bytesPerSecond = max(r.bytesPerSecond, leastImportRate)
}

// spend returns how long to wait after an offer.
func (r *importRate) spend(bytes int) time.Duration {
	r.importing = true
	if r.bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / r.bytesPerSecond * float64(time.Second))
}

func (p *importPace) tick(traffic *Traffic, busy bool) {
	if now := p.loop.Now(); now-p.rate.reviewedAt >= reviewEvery {
		p.rate.reviewedAt = now
		p.rate.review(traffic, busy, p.running)
	}
}

// add calls send in the offer's turn.
func (p *importPace) add(offer delivery.Offer, send func()) {
	queue := &p.home
	if offer.Kind == delivery.ImportRest {
		queue = &p.rest
	}
	*queue = append(*queue, pacedOffer{len(offer.Rows), send})
	if !p.running {
		p.running = true
		p.loop.After(0, p.sendNext)
	}
}

func (p *importPace) sendNext() {
	queue := &p.rest
	if len(*queue) == 0 {
		queue = &p.home
	}
	if p.running = len(*queue) > 0; !p.running {
		return
	}
	next := (*queue)[0]
	(*queue)[0], *queue = pacedOffer{}, (*queue)[1:]
	p.loop.After(p.rate.spend(next.bytes), p.sendNext)
	next.send()
}
