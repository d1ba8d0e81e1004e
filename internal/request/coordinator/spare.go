package coordinator

import (
	"math"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/request/wire"
)

// A majority's snapshots make an answer, so the slowest replica's are nearly always thrown away. A write tells that
// replica that it is spare, and if its node is busy it then only stores the event. That saves a third of the reading,
// on the node that most needs the time. If the others fail or dawdle after all, it is asked again.

const (
	// leastRecall is the least time that the others get, once the spare has answered.
	leastRecall       = 4 * time.Millisecond
	recallsPerTimeout = 4
	// A node that has refused a part stays the spare for doubtedFor, since it may answer quickly and never usefully.
	doubtedFor = time.Second
)

// A stopwatch times a node's replies, one frame at a time.
type stopwatch struct {
	number    uint32        // of the frame's first call
	sentAt    time.Duration // zero while no frame is timed
	usual     time.Duration
	refusedAt time.Duration
}

func (w *stopwatch) start(number uint32, now time.Duration) {
	if w.sentAt == 0 {
		w.number, w.sentAt = number, now
	}
}

// heard takes a later frame's reply too, as the timed one may be lost.
func (w *stopwatch) heard(answers []wire.Answer, now time.Duration) {
	if w.sentAt != 0 && len(answers) > 0 && int32(answers[0].Number-w.number) >= 0 {
		w.usual, w.sentAt = (w.usual+now-w.sentAt)/2, 0
	}
}

func (w *stopwatch) noteRefusal(refusal wire.Refusal, now time.Duration) {
	if refusal != wire.NotRefused && refusal != wire.TooHot {
		w.refusedAt = now
	}
}

// slowness estimates how long the node would take over a useful answer.
func (n *node) slowness(now time.Duration) time.Duration {
	switch w := &n.stopwatch; {
	case n.down || n.lagging(now) || w.refusedAt != 0 && now-w.refusedAt < doubtedFor:
		return math.MaxInt64
	case w.sentAt != 0:
		return max(w.usual, now-w.sentAt)
	default:
		return w.usual
	}
}

// spareOf returns the slowest of a shard's replicas, or 0 if the call can't do without one or has no time to recall it.
func (c *Coordinator) spareOf(call *Call, placement *cluster.Shard, now time.Duration) (spare cluster.NodeID) {
	seats := len(placement.Seats)
	if !call.Write || call.Strict || seats == cluster.Majority(seats) || call.Timeout < recallsPerTimeout*c.recallAfter() {
		return 0
	}
	var longest time.Duration
	for _, id := range placement.Seats {
		if slowness := c.node(id).slowness(now); slowness > longest {
			spare, longest = id, slowness
		}
	}
	return spare
}

// recallAfter grows with the round trip, since asking again too soon would add to the load that made the others slow.
func (c *Coordinator) recallAfter() time.Duration { return max(leastRecall, 2*c.RoundTrips.Median()) }

func onlyStored(a *wire.Answer) bool { return a.Flags == wire.Stored && a.Refusal == wire.NotRefused }

// recallSpare follows an answer that is onlyStored.
func (c *Coordinator) recallSpare(call *Call, asked *askedNode, now time.Duration) {
	if asked.spare { // or else it has been asked again already
		asked.waiting, asked.spare = false, false
		c.retryBy(call, now+c.recallAfter(), now)
	}
}
