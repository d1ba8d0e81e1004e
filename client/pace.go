package client

import (
	"math"
	"time"
)

// Rates are in events a second.
const (
	// leastRate finds out whether a failing cluster is back.
	leastRate = 4
	// idleRate is the most that a client without live calls resends, unless its events would expire.
	idleRate = 1000
	// sweeps is how many times a backlog could be sent, at its needed rate, in the time for which an event is kept.
	sweeps = 3

	// paceEvery is the least time between two changes of the rate.
	paceEvery   = 100 * time.Millisecond
	averageOver = 200 * time.Millisecond // for the rates of live events
	// A change raises the rate by one of these factors: see pace.known.
	quickGrowth, slowGrowth = 1.5, 1.02
	// meanOver is how many periods make a mean time of resends.
	meanOver = 50
)

// A pace says how fast a client may resend.
//
// A thousand clients may have backlogs at once, and none knows of the others. So none takes any rate for granted. As in TCP, each
// begins slowly, speeds up while the cluster keeps up, and halves its rate at a sign of load.
// Such a sign may have another cause, and a lost event is worse than a late call. So only the nodes' refusal of the resends themselves
// takes the rate below what the backlog needs.
type pace struct {
	keepFor time.Duration
	rate    float64
	// known is half of the rate at which the cluster last fell behind. The rate grows quickly only up to there.
	known float64
	// needed gets the largest backlog so far sent well before it expires. It is at most sweeps times the client's own rate of events.
	needed float64
	// mean is the recent mean time of a resend, and usual the least that it has been. So jitter raises usual, but a queue never does.
	mean, usual time.Duration
	timed       int // periods
	// The recent rates of live events.
	liveStored, liveFailed float64
}

// A period is what a client has seen since its pace last changed.
type period struct {
	length time.Duration
	held   int64 // at its end
	// Only the failures that load could explain are counted.
	liveStored, liveFailed int64
	// A resend has ended in good time, was slow enough to show a queue, was shed by the nodes, or has failed in some other way.
	prompt, slow, shed, failed int64
	took                       time.Duration // by the prompt and the slow together
}

func newPace(keepFor time.Duration) pace {
	return pace{keepFor: keepFor, rate: leastRate, known: math.Inf(1)}
}

// noteEnded judges a resend. Live calls are about to fail if it has taken half of its first call's timeout, unless that is usual.
func (p *pace) noteEnded(seen *period, took, timeout time.Duration) {
	if seen.took += took; p.timed > 0 && took > max(timeout/2, 4*p.usual) {
		seen.slow++
	} else {
		seen.prompt++
	}
}

func (p *pace) noteMean(took time.Duration) {
	p.timed++
	p.mean += (took - p.mean) / time.Duration(min(p.timed, meanOver))
	if p.timed <= meanOver || p.mean < p.usual {
		p.usual = p.mean
	}
}

func (p *pace) update(seen period) {
	seconds := seen.length.Seconds()
	weight := min(seconds/averageOver.Seconds(), 1)
	p.liveStored += weight * (float64(seen.liveStored)/seconds - p.liveStored)
	p.liveFailed += weight * (float64(seen.liveFailed)/seconds - p.liveFailed)
	p.needed = max(p.needed, sweeps*float64(seen.held)/p.keepFor.Seconds())
	if seen.took > 0 {
		p.noteMean(seen.took / time.Duration(seen.prompt+seen.slow))
	}

	floor := p.least()
	if 4*seen.shed <= seen.prompt+seen.slow {
		floor = max(floor, min(p.needed, p.rate*quickGrowth))
	}
	switch harmful := 100*seen.liveFailed > seen.liveStored || 4*(seen.shed+seen.failed) > seen.prompt; {
	case harmful || 4*seen.slow > seen.prompt:
		if p.rate > 4*floor || harmful && p.rate > 4*p.least() { // a lesser rate is hardly to blame
			p.known = p.rate / 2
		} else if !harmful { // this is jitter, and so the earlier trouble may have been
			p.known *= quickGrowth
		}
		p.rate /= 2
	case seen.prompt == 0: // nothing has tried this rate yet
	case p.rate < p.known:
		p.rate = min(p.rate*quickGrowth, p.known)
	default:
		p.rate *= slowGrowth
	}
	p.rate = max(min(p.rate, idleRate+p.liveStored/2), floor)
}

// least keeps up with a few failures that have some other cause, such as a tight timeout. It adds an eighth to the load at most.
func (p *pace) least() float64 { return max(leastRate, p.liveStored/8-p.liveFailed) }

// allows returns how many events a round has earned by the time that it took. Only a backlog's needs make up for a long one.
func (p *pace) allows(took time.Duration) float64 {
	return max(p.rate*min(took, resendPause).Seconds(), min(p.rate, p.needed)*min(took, DefaultTimeout).Seconds())
}

// restart is for a cluster that stores no resend.
func (p *pace) restart() { p.rate = leastRate }
