package pool

import "time"

const (
	// Gap is the least time from one flush to the next. A frame costs both ends a system call and a wake-up, however few
	// calls it carries, so those that come meanwhile share one. A lone call doesn't wait.
	Gap = 100 * time.Microsecond
	// A quiet client may save up gaps, so that a call which comes close behind another by chance doesn't wait either.
	savedGaps = 3
	// nodeGap is a node's. Several nodes coordinate at once, on cores that their replicas need too.
	nodeGap = 2 * Gap
	// restPerNode is more than a write to one takes, unless the thread has lost its core.
	restPerNode = 20 * time.Microsecond

	// A full batch leaves as soon as the window has room. Its size is what makes frames worth their cost on any network.
	leastBatch   = 256
	batchPerNode = 12

	// Each lane has links of its own, which multiply a node's writes, so no more are used than the rate needs.
	callsPerLane = 80_000
)

// restAfter returns how long calls gather after a flush that took some time. One that writes to many nodes outlasts the gap,
// so its caller would find the next due at once, and send each of its calls alone however far behind it fell.
func (p *Pool) restAfter(took time.Duration) time.Duration {
	return min(took, restPerNode*time.Duration(len(p.Map().Nodes)))
}

func (p *Pool) fullBatch() int { return max(leastBatch, batchPerNode*len(p.Map().Nodes)) }

// passTurn has lanes take turns, so that replies are read side by side.
func (p *Pool) passTurn() {
	q := &p.queue
	q.turn = (q.turn + 1) % min(len(p.lanes), 1+q.window.rate/callsPerLane)
}
