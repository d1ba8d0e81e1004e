package pool

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/wire"
)

// A coordinator's clock dates the arrival of its events, and replicas can't tell a slow clock from a call that has waited.
// So a client that is behind the nodes relays its calls, which a node then dates. It refuses events without a time,
// which its clock would put before others that they followed.

const (
	// keptReadings, of different nodes, let two outvote one whose clock is wrong.
	keptReadings = 3
	// How often a client reads a node's clock, in case its own drifts, and while it is behind any.
	readClockEvery, readClockWhileBehind = time.Minute, 5 * time.Second
)

// A clockReading is a node's time, and when it came by the pool's monotonic clock.
type clockReading struct {
	of   cluster.NodeID // zero for the node that introduced the cluster
	wall int64
	at   time.Duration
}

// offset is how far the node's clock is ahead of the pool's monotonic one, at least, in milliseconds.
func (r clockReading) offset() int64 { return r.wall - r.at.Milliseconds() }

// noteClock replaces a node's earlier reading, and the first one, which may be that node's too.
func (p *Pool) noteClock(of cluster.NodeID, welcome *link.Welcome) {
	p.noting.Lock()
	defer p.noting.Unlock()
	kept := slices.DeleteFunc(slices.Clone(p.clockReadings()), func(r clockReading) bool { return r.of == of || r.of == 0 })
	if welcome.Clock != 0 {
		kept = append(kept, clockReading{of, welcome.Clock, p.host.Now()})
	}
	kept = kept[max(len(kept)-keptReadings, 0):]
	p.readings.Store(&kept)
	if !p.inNode() && len(kept) > 0 {
		p.leastOffset.Store(agreedOffset(kept) - limits.RelayIfBehind.Milliseconds())
	}
}

// agreedOffset returns the greatest offset that half of the readings reach, but no more than the latest one's. So one new
// reading is enough after all clocks have stepped back.
func agreedOffset(readings []clockReading) int64 {
	var offsets []int64
	for _, r := range readings {
		offsets = append(offsets, r.offset())
	}
	latest := offsets[len(offsets)-1]
	slices.Sort(offsets)
	return min(offsets[len(offsets)/2], latest)
}

// NoteAgreedTime gives a node's own pool a time that a majority has just agreed with, in Unix milliseconds.
func (p *Pool) NoteAgreedTime(agreed int64) {
	p.leastOffset.Store(clockReading{wall: agreed, at: p.host.Now()}.offset() - limits.RelayIfBehind.Milliseconds())
}

// datesTooEarly reports that a call which has just begun would be dated by a clock that is behind the cluster's.
// The monotonic clock carries the cluster's time on, so the first call after a step of the wall clock shows that.
// A node dates the arrival of all its calls. Replicas refuse a clock that is ahead.
func (p *Pool) datesTooEarly(call *coordinator.Call, now time.Duration) bool {
	return call.AsOf-now.Milliseconds() < p.leastOffset.Load() && (call.Undated || p.inNode())
}

func (p *Pool) inNode() bool { return len(p.options.Fronts) > 0 }

func (p *Pool) clockReadings() []clockReading {
	if readings := p.readings.Load(); readings != nil {
		return *readings
	}
	return nil
}

// clocksAhead counts the readings that are surely ahead of the pool's clock, and all.
func (p *Pool) clocksAhead(now time.Duration) (ahead, of int) {
	readings := p.clockReadings()
	if len(readings) == 0 {
		return 0, 0
	}
	own := p.host.Wall()
	for _, r := range readings {
		if r.wall+(now-r.at-limits.RelayIfBehind).Milliseconds() > own {
			ahead++
		}
	}
	return ahead, len(readings)
}

// isBehind reports that the pool's clock is behind those of half the nodes that it read last. A tie counts as behind, since
// relaying is right whichever clock is wrong.
func (p *Pool) isBehind(now time.Duration) bool {
	ahead, of := p.clocksAhead(now)
	return ahead > 0 && 2*ahead >= of
}

// ClockWasOff reports that half of the nodes which the pool read last would have refused the time that its clock showed some time ago.
func (p *Pool) ClockWasOff(showed int64, ago time.Duration) bool {
	readings, then, against := p.clockReadings(), p.host.Now()-ago, 0
	for _, r := range readings {
		if !wire.InTime(showed, r.wall+(then-r.at).Milliseconds()) {
			against++
		}
	}
	return against > 0 && 2*against >= len(readings)
}

func (p *Pool) readClockIfDue(ctx context.Context) {
	now, every, nodes := p.host.Now(), readClockEvery, p.Map().Nodes
	if ahead, _ := p.clocksAhead(now); ahead > 0 {
		every = readClockWhileBehind
	}
	if now-p.clockReadAt < every {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, searchEvery)
	defer cancel()
	p.clockReadAt = now
	if conn, _, err := p.dial(ctx, nodes[rand.N(len(nodes))].ID, true); err == nil {
		conn.Close()
	}
}
