package pool

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/velocity/internal/transport/link"
)

// A coordinator's clock dates the arrival of its events, and replicas can't tell a slow clock from a call that has waited.
// So a client that is behind the nodes relays its calls, which a node then dates.

const (
	mostBehind = time.Second
	// How often a client reads a node's clock, in case its own drifts, or the last node's was wrong.
	readClockEvery, readClockWhileBehind = time.Minute, 5 * time.Second
)

// A clockReading is a node's time, and when it came by the pool's monotonic clock.
type clockReading struct {
	nodes int64
	at    time.Duration
}

func (p *Pool) noteClock(welcome *link.Welcome) {
	if welcome.Clock != 0 {
		p.reading.Store(&clockReading{welcome.Clock, p.host.Now()})
	}
}

// isBehind reports that the pool's clock is surely behind the node's that it read last.
func (p *Pool) isBehind(now time.Duration) bool {
	r := p.reading.Load()
	return r != nil && r.nodes+(now-r.at-mostBehind).Milliseconds() > p.host.Wall()
}

func (p *Pool) readClockIfDue(ctx context.Context) {
	now, every, nodes := p.host.Now(), readClockEvery, p.Map().Nodes
	if p.isBehind(now) {
		every = readClockWhileBehind
	}
	if now-p.clockReadAt < every || !p.MayHash() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, searchEvery)
	defer cancel()
	p.clockReadAt = now
	if conn, _, err := p.dial(ctx, nodes[rand.N(len(nodes))].ID, true); err == nil {
		conn.Close()
	}
}
