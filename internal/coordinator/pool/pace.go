package pool

import (
	"math"
	"time"
)

// A frame costs both ends a system call and a wake-up, and the node perhaps a sync, however few calls it carries.
// So calls gather for a gap between flushes. A lone call doesn't wait.
const (
	shortestGap     = 150 * time.Microsecond
	longestGap      = 50 * time.Millisecond
	longestLargeGap = 100 * time.Millisecond // in a large cluster
	gapPerFrame     = 15 * time.Microsecond
	// gapShare of a round trip is the gap after one frame. It grows with the root of the number of frames.
	gapShare = 0.125
	// framesPerCall is what a lone call is taken to need: five keys on three replicas.
	framesPerCall = 15

	// A full batch leaves as soon as the window has room. Its size is what makes frames worth their cost on any network.
	leastBatch   = 256
	batchPerNode = 12

	// Lanes multiply links, so a large cluster is reached through no more of them than the rate needs.
	callsPerLane = 40_000
)

// gapAfter returns how long to gather after a flush. Frames that come too fast for the network or the nodes lengthen
// the round trip, which lengthens the gap, so the rate of frames settles at what they can take.
func gapAfter(frames int, roundTrip, longest time.Duration) time.Duration {
	share := time.Duration(gapShare * math.Sqrt(float64(frames)) * float64(roundTrip))
	return min(max(shortestGap, time.Duration(frames)*gapPerFrame, share), longest)
}

func (p *Pool) longestGap() time.Duration {
	if p.Map().Large() {
		return longestLargeGap
	}
	return longestGap
}

// Gap returns how long calls gather at present.
func (p *Pool) Gap() time.Duration { return time.Duration(p.queue.gap.Load()) }

func (p *Pool) fullBatch() int { return max(leastBatch, batchPerNode*len(p.Map().Nodes)) }

// nextLane has lanes take turns, so that a node can serve one frame while it is still on the one before.
func (p *Pool) nextLane() *lane {
	q, lanes := &p.queue, len(p.lanes)
	if p.Map().Large() {
		lanes = min(lanes, 1+q.window.rate/callsPerLane)
	}
	q.turn = (q.turn + 1) % lanes
	return p.lanes[q.turn]
}
