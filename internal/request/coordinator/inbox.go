package coordinator

import (
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/spin"
)

// An inbox takes the reply frames that come while another is being taken in. A frame's three replies come close together.
// Their readers would only wait for the lock, and the first one's core has the calls in its cache.
type inbox struct {
	attended atomic.Bool // changed only under mu

	mu          spin.Mutex
	left, taken []leftFrame
}

type leftFrame struct {
	from     cluster.NodeID
	sections []byte
}

// leave keeps a copy of a frame if somebody attends to the inbox. If it reports false, the caller now does.
func (in *inbox) leave(from cluster.NodeID, sections []byte) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.attended.Swap(true) {
		return false
	}
	in.left = slices.Grow(in.left, 1)[:len(in.left)+1]
	last := &in.left[len(in.left)-1]
	last.from, last.sections = from, append(last.sections[:0], sections...)
	return true
}

// take returns the frames that were left, which are valid until the next call. If there are none, the attendance ends.
func (in *inbox) take() []leftFrame {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.taken, in.left = in.left, in.taken[:0]
	in.attended.Store(len(in.taken) > 0)
	return in.taken
}

// Receiving reports whether the coordinator is busy with replies at this moment.
func (c *Coordinator) Receiving() bool { return c.inbox.attended.Load() }
