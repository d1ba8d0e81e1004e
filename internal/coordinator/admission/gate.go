package admission

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

const (
	tickEvery = time.Millisecond
	// mostWaiting bounds the calls in all lines. Past it, the longer ones are cut.
	mostWaiting = 1 << 17
	// A call that has had its turn in one flow may fill overdraft times the window of another. Otherwise two full flows could
	// pass it back and forth for good. So may one that would otherwise wait for a flood's answers.
	overdraft = 2
)

// A Route is one caller's reads of a shard, or its writes.
type Route struct {
	Caller int
	Shard  cluster.ShardID
	Writes bool
}

// An Owner has the calls. It must not call the Gate from these methods, but for Flow and a Flow's.
type Owner[C any] interface {
	// AppendFlows appends the flows that a call needs.
	AppendFlows(flows []*Flow[C], call C) []*Flow[C]
	// Start sends a call, which must Enter those flows.
	Start(call C, now time.Duration)
	// Refuse ends a call that was never started.
	Refuse(call C, now time.Duration)
}

// A Gate holds calls back until there is room for them.
type Gate[C any] struct {
	owner         Owner[C]
	host          host.Host
	tick          func()
	ticking       bool
	group         *Group
	shardsPerNode int
	timeouts      timeouts    // of all callers
	grown         recentShare // the share of its latest calls whose kinds had grown
	callers       []*caller[C]
	listed        []*Flow[C] // those that may have waiting calls
	due           []*Flow[C] // those of them that may have room
	needed        []*Flow[C] // scratch
}

type caller[C any] struct {
	demand   demand
	timeouts timeouts
	flows    []*[2]*Flow[C] // by shard: its reads and its writes
}

// A Group is the gates of one caller. They share its windows, and its bound on waiting calls.
type Group struct {
	waiting atomic.Int64
	others  atomic.Int32
	extra   atomic.Int32 // windows
	refused [causes]atomic.Uint64
}

// Widen gives the caller some times the usual windows.
func (g *Group) Widen(times int) { g.extra.Store(int32(times - 1)) }

// SetBusy says how many of the gates are in use. At first one is.
func (g *Group) SetBusy(gates int) { g.others.Store(int32(gates - 1)) }

// New returns a gate, which is alone if its group is nil. While any calls wait, the host calls tick, which must call Tick.
func New[C any](owner Owner[C], h host.Host, tick func(), group *Group) *Gate[C] {
	return &Gate[C]{owner: owner, host: h, tick: tick, group: cmp.Or(group, new(Group)), timeouts: timeouts{shortest: Hurry}}
}

// SetShardsPerNode says how many shards share each node's cores.
func (g *Gate[C]) SetShardsPerNode(shards int) { g.shardsPerNode = shards }

func (g *Gate[C]) usualWindow() int {
	whole := usualWindow * int(1+g.group.extra.Load())
	return max(whole*shardsPerCall/max(g.shardsPerNode, shardsPerCall)/int(1+g.group.others.Load()), leastWindow)
}

func (g *Gate[C]) caller(number int) *caller[C] {
	for number >= len(g.callers) {
		g.callers = append(g.callers, &caller[C]{timeouts: timeouts{shortest: Hurry}})
	}
	return g.callers[number]
}

// Flow returns a route's flow, and makes it on first use.
func (g *Gate[C]) Flow(r Route) *Flow[C] {
	c := g.caller(r.Caller)
	byShard := &c.flows
	for int(r.Shard) >= len(*byShard) {
		*byShard = append(*byShard, new([2]*Flow[C]))
	}
	flow := &(*byShard)[r.Shard][0]
	if r.Writes {
		flow = &(*byShard)[r.Shard][1]
	}
	if *flow == nil {
		*flow = &Flow[C]{window: newWindow(g.usualWindow, &c.timeouts.shortest, &g.timeouts.shortest), gate: g, shard: r.Shard, demand: &c.demand}
	}
	return *flow
}

// Offer starts a call, has it wait, or refuses it. It returns the least ration that calls like it have.
func (g *Gate[C]) Offer(call C, t Ticket, now time.Duration) Ration {
	c := g.caller(t.Caller)
	c.demand.advance(now)
	k := c.demand.kindOf(&t, now)
	c.timeouts.note(t.budget(), now)
	g.timeouts.note(t.budget(), now)
	g.needed = g.owner.AppendFlows(g.needed[:0], call)
	tooLate := g.isTooLate(&t, now)
	if t.Overrun { // otherwise the queue in the sockets would settle where calls are only just too late
		c.demand.overrun, tooLate = true, tooLate || !g.excuses(k)
	}
	var ration Ration
	var full *Flow[C]
	for _, f := range g.needed {
		ration = ration.orLess(f.noteOffer(k, &t, tooLate, now))
		if full == nil && !f.admits(k, now) {
			full = f
		}
	}
	k.offered += t.standsFor(ration)
	g.grown.note(k.hasGrown())
	switch {
	case tooLate:
		g.refuse(call, TooLate, now)
	case full == nil:
		g.start(call, k, now)
	default:
		g.group.waiting.Add(1)
		g.hold(full, waiting[C]{call: call, Ticket: t}, now)
	}
	return ration
}

// excuses reports that any queue in the sockets is the doing of other kinds.
func (g *Gate[C]) excuses(k *kind) bool { return g.grown > floodShare && !k.hasGrown() }

// isTooLate reports that one of the needed flows wouldn't answer a call in time.
func (g *Gate[C]) isTooLate(t *Ticket, now time.Duration) bool {
	return now > t.Deadline || slices.ContainsFunc(g.needed, func(f *Flow[C]) bool { return now > f.lastStart(t) })
}

func (g *Gate[C]) start(call C, k *kind, now time.Duration) {
	k.sent++
	for _, f := range g.needed {
		f.grown.note(k.hasGrown())
	}
	g.owner.Start(call, now)
}

func (g *Gate[C]) refuse(call C, cause Cause, now time.Duration) {
	g.group.refused[cause].Add(1)
	g.owner.Refuse(call, now)
}

func (g *Gate[C]) hold(f *Flow[C], w waiting[C], now time.Duration) {
	f.add(w, now)
	if !f.listed {
		f.listed, g.listed = true, append(g.listed, f)
		g.keepTicking()
	}
}

func (g *Gate[C]) keepTicking() {
	if !g.ticking && len(g.listed) > 0 {
		g.ticking = true
		g.host.After(tickEvery, g.tick)
	}
}

// Advance starts the calls for which others have left room.
func (g *Gate[C]) Advance(now time.Duration) {
	for g.IsDue() {
		last := len(g.due) - 1
		f := g.due[last]
		f.due, g.due = false, g.due[:last]
		g.release(f, now)
	}
}

// IsDue reports whether Advance may start any.
func (g *Gate[C]) IsDue() bool { return len(g.due) > 0 }

func (g *Gate[C]) release(f *Flow[C], now time.Duration) {
	lacksRoom := func(other *Flow[C]) bool { return !other.hasRoom(overdraft, now) }
	for f.length > 0 && f.hasRoom(1, now) {
		w := f.takeNext(now)
		g.needed = g.owner.AppendFlows(g.needed[:0], w.call)
		if i := slices.IndexFunc(g.needed, lacksRoom); i >= 0 { // it waits there, and holds up none that can go
			g.hold(g.needed[i], w, now)
			continue
		}
		g.group.waiting.Add(-1)
		if k := f.demand.kindOf(&w.Ticket, now); g.isTooLate(&w.Ticket, now) {
			f.lineOf(k).noteShed(now)
			g.refuse(w.call, TooLate, now)
		} else {
			g.start(w.call, k, now)
		}
	}
}

// HoldsBack reports whether any call may be waiting.
func (g *Gate[C]) HoldsBack() bool { return len(g.listed) > 0 }

// Tick starts the calls that time has made room for, and refuses those that have waited too long.
func (g *Gate[C]) Tick(now time.Duration) {
	length := 0
	for _, f := range g.listed {
		g.release(f, now)
		f.expire(now)
		if length += f.length; f.length > 0 {
			f.noteHeld(now)
		}
	}
	tooMany := g.group.waiting.Load() > mostWaiting
	for _, f := range g.listed {
		f.shed(tooMany && f.length >= length/len(g.listed), now)
	}
	g.listed = slices.DeleteFunc(g.listed, func(f *Flow[C]) bool {
		f.listed = f.length > 0
		return !f.listed
	})
	g.ticking = false
	g.keepTicking()
}

// RefuseAll refuses the calls that wait.
func (g *Gate[C]) RefuseAll(now time.Duration) {
	for _, f := range g.listed {
		for f.length > 0 {
			g.group.waiting.Add(-1)
			g.owner.Refuse(f.takeNext(now).call, now)
		}
	}
}
