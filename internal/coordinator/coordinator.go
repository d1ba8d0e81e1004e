package coordinator

import (
	"math"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/platform/spin"
	"example.com/velocity/internal/transport/wire"
)

// Config says what a Coordinator runs on.
type Config struct {
	Host host.Host
	Map  *cluster.Map
	// Marker recognises the identifiers of the map's tombstones.
	Marker event.Marker
	// Send must copy the message, must not block, and may drop it. It is called with the coordinator's lock held.
	Send func(to cluster.NodeID, message []byte)
	// Wake asks for a call of Flush. Calls submitted until then share their frames.
	Wake       func()
	MapChanged func(*cluster.Map)
	// MapHeard, if set, is given the maps that nodes send. The coordinator then takes a later one only by SetMap.
	MapHeard func(from cluster.NodeID, m *cluster.Map)
	// Group, unless nil, is shared by the coordinators of one caller.
	Group *admission.Group
	// Zone is the caller's, if it is known. Its doors are preferred.
	Zone string
}

// A Coordinator is safe for concurrent use.
type Coordinator struct {
	config Config

	tombstones atomic.Pointer[tombstones] // the layout's; it is read without the lock

	mu       spin.Mutex
	closed   bool
	view     view
	outbox   outbox
	watch    watch
	gate     *admission.Gate[*Call]
	active   []*Call
	finished *Call         // a list of the calls whose Done is due
	timerAt  time.Duration // when the latest timer fires, or zero; earlier timers do nothing
}

// New returns a coordinator that takes every node to be reachable until it hears otherwise.
func New(config Config) *Coordinator {
	c := &Coordinator{config: config}
	c.view = view{layout: config.Map, busy: func() bool { return len(c.active) > manyCalls }}
	c.outbox = outbox{
		view: &c.view, config: &c.config, frames: frames{coordinator: config.Host.Rand() | 1, sent: map[uint64]*frame{}},
		left: c.frameLeft,
	}
	c.gate = admission.New[*Call](gateOwner{c}, config.Host, c.tickGate, config.Group)
	c.gate.SetShardsPerNode(shardsPerNode(config.Map))
	c.tombstones.Store(c.tombstonesOf(config.Map))
	return c
}

func (c *Coordinator) frameLeft(f *frame, now time.Duration) {
	if f.door != 0 {
		c.watchPassed(f, now)
	}
	c.checkHope(f, wire.NotRefused, now)
}

func (c *Coordinator) tickGate() {
	c.mu.Lock()
	defer c.unlock()
	c.gate.Tick(c.config.Host.Now())
}

// unlock starts the calls that have got room, releases the lock, and then tells callers of the calls that have finished.
func (c *Coordinator) unlock() {
	if c.gate.IsDue() {
		c.gate.Advance(c.config.Host.Now())
	}
	call := c.finished
	c.finished = nil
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
	checked := c.tombstones.Load()
	checked.beginRecalls(calls)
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
		call.checked = checked
		call.Ration = c.gate.Offer(call, call.Ticket(), now)
	}
}

// finish flags whatever isn't resolved, and ends the call.
func (c *Coordinator) finish(call *Call, now time.Duration) {
	stored := len(call.parts) > 0 && call.stores()
	for i := range call.parts {
		p := &call.parts[i]
		if stored = stored && p.stored; !p.resolved && !call.standsIn {
			c.view.salvage(call, p, now)
		}
	}
	if !call.standsIn {
		call.flagLacking(c.view.layout, now)
		call.flagDoubt(now)
	}
	switch {
	case !call.Write:
		call.Outcome = ""
	case stored && (call.unresolved == 0 || call.Duplicate): // an unanswered shard might have known the id, so Duplicate would be unsure
		call.Outcome = answer.Stored
	case stored, call.mayBeStored > 0:
		call.Outcome = answer.Unknown
	default:
		call.Outcome = answer.Refused
	}
	call.next, c.finished = c.finished, call
	if call.started() && !call.standsIn {
		call.noteTimeouts(now)
		if c.linger(call, now) {
			return
		}
	}
	call.leaveFlows()
	c.leaveFrames(call, now)
	if call.started() {
		c.deactivate(call)
	}
}

// deactivate moves the last active call into the place of this one.
func (c *Coordinator) deactivate(call *Call) {
	end := len(c.active) - 1
	last := c.active[end]
	last.position = call.position
	c.active[call.position] = last
	c.active[end] = nil
	c.active = c.active[:end]
}

// SetMap moves to a newer map.
func (c *Coordinator) SetMap(m *cluster.Map) {
	c.mu.Lock()
	defer c.unlock()
	m = m.Inheriting(c.view.layout)
	if m.Follows(c.view.layout) {
		tombstones := c.tombstonesOf(m)
		if m.HasTombstones() {
			c.outbox.gathering = gathering{}
		}
		if tombstones != c.tombstones.Load() { // a request says which ones its rows were checked against
			c.outbox.flush(c.config.Host.Now(), math.MaxInt64)
		}
		c.view.layout = m
		c.tombstones.Store(tombstones)
		c.gate.SetShardsPerNode(shardsPerNode(m))
		c.retrySoon()
	}
}

// Close ends every call, with what is known of it.
func (c *Coordinator) Close() {
	c.mu.Lock()
	defer c.unlock()
	c.closed = true
	now := c.config.Host.Now()
	c.gate.RefuseAll(now)
	for len(c.active) > 0 {
		c.finish(c.active[0], now)
	}
	c.outbox.flush(now, now+confirmWithin)
}
