package counters

import (
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/judge"
	"example.com/velocity/internal/counters/stream"
)

const (
	// leastWaiting is room for a few frames whose keys are all cold.
	leastWaiting = 2 << 20
	// A request isn't put behind rows that take longestWait, unless they are under fewRows bytes.
	longestWait, fewRows = 500 * time.Millisecond, 64 << 10
	// pressedFor outlasts the ups and downs of the stream's lag under a load that it can't keep up with.
	pressedFor = 10 * time.Second
)

// A gauge tells how far a store's workers are behind, and keeps its replica's budget: an eighth of the memory, for all
// that the runs lack. A row takes its part from when it is held, and rows that are offered in bulk leave a third to live writes.
type gauge struct {
	memory   func() int64
	unlogged func(budget int64) int64
	workers  *inline.WorkerPool
	judge    *judge.Judge
	recent   *recent
	stream   *stream.Stream
	// Until then the stream doesn't give way to requests, or they would keep it from making room for them.
	pressedUntil time.Duration
}

// workersBehind reports that the workers' unfinished rows take more than 1/parts of their bounds.
// A row that waits for the disk takes many times its own size.
func (g *gauge) workersBehind(parts int64) bool {
	waiting := parts * (g.workers.Waiting() + g.judge.Waiting())
	return parts*int64(g.workers.Unfinished()) > mostUnfinished || waiting > leastWaiting && waiting > g.memory()/4
}

// workersLate reports that a request would wait too long for the workers, however little memory their rows take.
func (g *gauge) workersLate() bool {
	return g.workers.Unpassed() >= fewRows && g.workers.TimeToPass() > longestWait
}

// backlog returns the memory that only the stream's steps can free: its rows, their ids' histories, and the records
// that have no room, but can't be evicted yet.
func (g *gauge) backlog() int64 {
	rows := g.stream.Lag(0).Bytes
	if rows == 0 {
		return 0
	}
	return rows + g.recent.extra.bytes + g.workers.Excess()
}

func (g *gauge) streamIsFull() bool { return g.backlog() > g.budget() }

func (g *gauge) budget() int64    { return g.memory() / 8 }
func (g *gauge) bulkShare() int64 { return g.memory() / 12 }
func (g *gauge) used() int64      { return g.backlog() + g.unlogged(g.budget()) }

// fill returns the share of the budget that is in use. It leaves out what offered rows take beyond their own share. Only the
// leader can hold those back, and it hears late of a follower's backlog, so they could otherwise take all the room from live
// writes.
func (g *gauge) fill() float64 {
	return float64(g.used()-max(g.recent.offered.bytes-g.bulkShare(), 0)) / float64(g.budget()+1)
}

func (g *gauge) roomForBulk() int64 { return g.bulkShare() - g.used() }

// pressed reports that the stream doesn't give way to requests.
func (g *gauge) pressed(now time.Duration) bool { return now < g.pressedUntil }

// pressIfFilling stops the stream from giving way once its backlog takes a tenth of the memory. Rows in bulk alone never take
// that much.
func (g *gauge) pressIfFilling(now time.Duration) {
	if g.backlog() > g.memory()/10 {
		g.pressedUntil = now + pressedFor
	}
}

// pressIfSlow stops the stream from giving way if its last step took longer than the rows of the next took to gather. So a
// burst is met before the memory fills.
func (g *gauge) pressIfSlow(now, took, gathered time.Duration) {
	const quickerIfPressed = 2
	if took > gathered || g.pressed(now) && quickerIfPressed*took > gathered {
		g.pressedUntil = now + pressedFor
	}
}
