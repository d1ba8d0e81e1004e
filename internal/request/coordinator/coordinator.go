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
	"example.com/velocity/internal/machine/prefetch"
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
	config Config

	// These are read without the lock.
	hasUnsent  atomic.Bool
	ended      atomic.Int64 // endedCalls, as of the last unlock
	RoundTrips RoundTrips
	inbox      inbox

	mu         spin.Mutex
	closed     bool
	layout     *cluster.Map
	tuning     tuning
	nodes      []*node // by id
	unsent     []*node
	informant  *node // whom AskForMap asks
	shards     []shardView
	byNumber   []*Call // the active calls, by the low bits of their numbers; at most half full
	number     uint32  // the last one given out
	active     []*Call
	finished   *Call // a list of the calls whose Done is due
	endedCalls int64
	flushCost  time.Duration // of the latest calls to start together
	timerAt    time.Duration // of the one timer that counts, or zero

	// Scratch space.
	standing wire.Standing
	newest   reply
	warmed   []*Call
	merger   snapshot.Merger
	scored   feature.Fact
	touched  []*node
}

// New returns a coordinator that takes every node to be reachable until it hears otherwise.
func New(config Config) *Coordinator {
	c := &Coordinator{
		config: config, layout: config.Map, tuning: tuningFor(config.Map),
		shards: make([]shardView, len(config.Map.Shards)), byNumber: make([]*Call, 16),
	}
	c.merger.Follower.Name = config.Host.Rand()
	return c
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
	var lines prefetch.List
	for _, call := range calls {
		lines.WriteSpan(prefetch.Head(call, SendingBytes))
	}
	lines.Issue()
	now := c.config.Host.Now()
	c.mu.Lock()
	defer c.unlock()
	if len(calls) > 0 {
		c.flushCost = time.Duration(len(calls)) * costPerCall
	}
	for _, call := range calls {
		if c.closed || call.unresolved == 0 || c.wouldOverload(call, now) {
			for i := range call.parts {
				call.parts[i].refusal = wire.Overloaded
			}
			c.finish(call, now)
			continue
		}
		call.position, call.startedAt = len(c.active), now
		c.active = append(c.active, call)
		c.countInFlight(call, 1)
		c.assignNumber(call)
		c.ask(call, now)
		c.setTimer(min(call.deadline, call.retryAt), now)
	}
}

// Finished counts the started calls that have ended.
func (c *Coordinator) Finished() int64 { return c.ended.Load() }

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
	c.number++
	for *c.slot(c.number) != nil {
		c.number++
	}
	call.number = c.number
	*c.slot(c.number) = call
}

// renumber makes the answers that are on their way to a call miss it.
func (c *Coordinator) renumber(call *Call) {
	*c.slot(call.number) = nil
	c.assignNumber(call)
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
		if !p.resolved && p.refusal == wire.Overloaded && call.started() {
			c.shards[p.Shard].limit.refused(c.limitTuning(), now)
		}
	}
	switch {
	case !call.Write:
		call.Outcome = ""
	case stored && (call.unresolved == 0 || call.Duplicate): // otherwise a key that wasn't read may have had the id
		call.Outcome = answer.Stored
	case stored, call.mayBeStored > 0:
		call.Outcome = answer.Unknown
	default:
		call.Outcome = answer.Refused
	}
	if call.Write && stored {
		c.confirm(call, now)
	}
	if call.started() {
		c.deactivate(call)
		if call.unresolved == 0 {
			c.RoundTrips.note(now - call.startedAt)
		}
	}
	call.next, c.finished = c.finished, call
	c.endedCalls++
}

// deactivate moves the last active call into the place of this one.
func (c *Coordinator) deactivate(call *Call) {
	end := len(c.active) - 1
	last := c.active[end]
	last.position = call.position
	c.active[call.position] = last
	c.active[end] = nil
	c.active = c.active[:end]
	c.countInFlight(call, -1)
	*c.slot(call.number) = nil
}

// SetMap moves to a newer map.
func (c *Coordinator) SetMap(m *cluster.Map) {
	c.mu.Lock()
	defer c.unlock()
	if m.Follows(c.layout) {
		c.layout, c.tuning = m, tuningFor(m)
		c.retrySoon()
	}
}

// Close ends every call, with what is known of it.
func (c *Coordinator) Close() {
	c.mu.Lock()
	defer c.unlock()
	c.closed = true
	now := c.config.Host.Now()
	for len(c.active) > 0 {
		c.finish(c.active[0], now)
	}
	c.flushLocked(now + c.tuning.confirmWithin)
}
