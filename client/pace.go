package client

import (
	"math"
	"time"
)

// Rates are in events a second.
const (
	// leastRate finds out whether a failing cluster is back.
	leastRate = 4
	// idleRate is the most that a client without live calls resends.
	idleRate = 1000

	// paceEvery is the least time between two changes of the rate.
	paceEvery   = 100 * time.Millisecond
	averageOver = 200 * time.Millisecond // for the rates of live events
	// A change raises the rate by one of these factors: see pace.known.
	quickGrowth, slowGrowth = 1.5, 1.02
)

// A pace says how fast a client may resend.
//
// A thousand clients may have backlogs at once, and none knows of the others. So none takes any rate for granted. As in TCP, each
// begins slowly, speeds up while the cluster keeps up, and halves its rate as soon as it doesn't.
type pace struct {
	rate float64
	// known is half of the rate at which the cluster last fell behind. The rate grows quickly only up to there.
	known float64
	// The recent rates of live events.
	liveStored, liveFailed float64
}

// A period is what a client has seen since its pace last changed.
type period struct {
	length                 time.Duration
	liveStored, liveFailed int64
	// A resend is late if it has failed, or has been slow enough to show a queue.
	prompt, late int64
}

func newPace() pace { return pace{rate: leastRate, known: math.Inf(1)} }

func (p *pace) update(seen period) {
	seconds := seen.length.Seconds()
	weight := min(seconds/averageOver.Seconds(), 1)
	p.liveStored += weight * (float64(seen.liveStored)/seconds - p.liveStored)
	p.liveFailed += weight * (float64(seen.liveFailed)/seconds - p.liveFailed)
	switch {
	case 100*seen.liveFailed > seen.liveStored || 4*seen.late > seen.prompt:
		if p.rate > 4*p.least() { // a lesser rate is hardly to blame
			p.known = p.rate / 2
		}
		p.rate /= 2
	case seen.prompt == 0: // nothing has tried this rate yet
	case p.rate < p.known:
		p.rate = min(p.rate*quickGrowth, p.known)
	default:
		p.rate *= slowGrowth
	}
	p.rate = min(max(p.rate, p.least()), idleRate+p.liveStored/2)
}

// least keeps up with a few failures that have some other cause, such as a tight timeout. It adds an eighth to the load at most.
func (p *pace) least() float64 { return max(leastRate, p.liveStored/8-p.liveFailed) }

// restart follows a round of which nothing was stored.
func (p *pace) restart() { p.rate = leastRate }
