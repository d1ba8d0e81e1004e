// Package coordinator turns an event or a read into one frame for each node involved, and the replicas' replies into an answer.
//
// The Go client and every node's HTTP and gRPC servers use it. It has no goroutines, sockets or clocks of its own.
package coordinator

import (
	"sync/atomic"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/request/answer"
	"example.com/velocity/internal/request/snapshot"
	"example.com/velocity/internal/request/wire"
	"example.com/velocity/internal/spin"
)

// Config says what a Coordinator runs on.
type Config struct {
	Host host.Host
	Map  *cluster.Map
	// Send must copy the frame, must not block, and may drop it. It is called with the coordinator's lock held.
	Send func(to cluster.NodeID, frame []byte)
	// Wake asks for a call of Flush. Calls submitted until then share their frames.
	Wake       func()
	MapChanged func(*cluster.Map)
}

// A Coordinator is safe for concurrent use.
type Coordinator struct {
	config          Config
	hasUnsent       atomic.Bool
	ended, quickest atomic.Int64

	mu         spin.Mutex
	closed     bool
	layout     *cluster.Map
	nodes      []*node // by id
	unsent     []*node
	informant  *node // whom AskForMap asks
	shards     []shardView
	byNumber   []*Call
	number     uint32
	active     []*Call
	finished   *Call // a list of the calls whose Done is due
	endedCalls int64
	timerAt    time.Duration

	standing wire.Standing
	merger   snapshot.Merger
	scored   feature.Fact
	touched  []*node
}

// New returns a coordinator that takes every node to be reachable until it hears otherwise.
func New(config Config) *Coordinator {
	return &Coordinator{
		config: config, layout: config.Map, shards: make([]shardView, len(config.Map.Shards)), byNumber: make([]*Call, 16),
	}
}

// unlock releases the lock, and then tells callers of the calls that have finished.
func (c *Coordinator) unlock() {
	call := c.finished
	c.finished = nil
	if call != nil {
		c.ended.Store(c.endedCalls)
	}
	c.mu.Unlock()
	for call != nil {
		next := call.next
		call.Done()
		call = next
	}
}

// Submit starts a call.
func (c *Coordinator) Submit(call *Call) {
	call.Begin(c.config.Host)
	c.Start(call)
}

// Start starts calls that have begun on this coordinator's Host.
func (c *Coordinator) Start(calls ...*Call) {
	now := c.config.Host.Now()
	c.mu.Lock()
	defer c.unlock()
	for _, call := range calls {
		if c.closed || call.unresolved == 0 {
			for i := range call.parts {
				call.parts[i].refusal = wire.Overloaded
			}
			c.finish(call, now)
			continue
		}
		call.position, call.startedAt, c.active = len(c.active), now, append(c.active, call)
		c.assignNumber(call)
		c.ask(call, now)
		c.setTimer(min(call.deadline, call.retryAt), now)
	}
}

// Finished counts the started calls that have ended.
func (c *Coordinator) Finished() int64 { return c.ended.Load() }

// TakeQuickest returns the shortest round trip of a call since it was last called, or zero.
func (c *Coordinator) TakeQuickest() time.Duration { return time.Duration(c.quickest.Swap(0)) }

func (c *Coordinator) slot(number uint32) **Call {
	return &c.byNumber[number&uint32(len(c.byNumber)-1)]
}

func (c *Coordinator) assignNumber(call *Call) {
	if 2*len(c.active) > len(c.byNumber) {
		old := c.byNumber
		c.byNumber = make([]*Call, 2*len(old))
		for _, other := range old {
			if other != nil {
				*c.slot(other.number) = other
			}
		}
	}
	for c.number++; *c.slot(c.number) != nil; {
		c.number++
	}
	call.number, *c.slot(c.number) = c.number, call
}

// finish flags whatever isn't resolved, and ends the call.
func (c *Coordinator) finish(call *Call, now time.Duration) {
	stored := len(call.parts) > 0
	for i := range call.parts {
		p := &call.parts[i]
		stored = stored && p.stored
		if !p.resolved {
			c.salvage(call, p, now)
		}
	}
	switch {
	case !call.Write:
		call.Outcome = ""
	case stored:
		call.Outcome = answer.Stored
		c.confirm(call, now)
	case call.mayBeStored > 0:
		call.Outcome = answer.Unknown
	default:
		call.Outcome = answer.Refused
	}
	if call.position >= 0 {
		last := c.active[len(c.active)-1]
		last.position, c.active[call.position] = call.position, last
		c.active[len(c.active)-1], c.active = nil, c.active[:len(c.active)-1]
		*c.slot(call.number) = nil
	}
	if took, quickest := int64(now-call.startedAt), c.quickest.Load(); call.position >= 0 && call.unresolved == 0 && (quickest == 0 || took < quickest) {
		c.quickest.Store(took)
	}
	call.next, c.finished = c.finished, call
	c.endedCalls++
}

// SetMap moves to a newer map.
func (c *Coordinator) SetMap(m *cluster.Map) {
	c.mu.Lock()
	defer c.unlock()
	if m.Version > c.layout.Version && len(m.Shards) == len(c.shards) {
		c.layout = m
		c.retrySoon()
	}
}

// Close ends every call, with what is known of it.
func (c *Coordinator) Close() {
	c.mu.Lock()
	defer c.unlock()
	c.closed = true
	for now := c.config.Host.Now(); len(c.active) > 0; {
		c.finish(c.active[0], now)
	}
	c.flushLocked(true)
}
