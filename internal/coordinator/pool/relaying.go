package pool

import (
	"slices"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/relay"
	"example.com/velocity/internal/model/cluster"
)

// A client relays its calls through a node, where they share frames with other callers'. It goes straight to the replicas
// only while it fills frames by itself.
const (
	// A stretch of calls is brisk if it came at callsPerFrame for each Gap.
	stretch       = 512
	callsPerFrame = 3
	// directFor is how long a brisk stretch counts.
	directFor = time.Second
)

// briskness tells whether a client fills frames.
type briskness struct {
	calls              int
	since              time.Duration
	latest, beforeThat time.Duration // when the last two brisk stretches ended
}

func (b *briskness) note(calls int, now time.Duration) {
	if b.calls == 0 {
		b.since = now
	}
	b.calls += calls
	if b.calls < stretch {
		return
	}
	if now-b.since <= time.Duration(b.calls)*Gap/callsPerFrame {
		b.latest, b.beforeThat = now, b.latest
	}
	b.calls = 0
}

// fillsFrames waits for a second stretch, by when the links to the replicas are up.
func (b *briskness) fillsFrames(now time.Duration) bool {
	return b.beforeThat != 0 && now-b.beforeThat < directFor
}

// laneFor chooses a client's way for some calls. The queue's lock is held.
func (p *Pool) laneFor(calls []*coordinator.Call, now time.Duration) *lane {
	q := &p.queue
	if p.relay == nil {
		return p.lanes[q.turn]
	}
	if !p.MayHash() || slices.ContainsFunc(calls, func(c *coordinator.Call) bool { return len(c.Plain) > 0 }) {
		return p.relay
	}
	q.briskness.note(len(calls), now)
	if q.briskness.latest != 0 && len(q.inUse) == 1 {
		q.inUse = append(q.inUse, p.lanes...)
		for _, l := range p.lanes {
			l.start()
		}
	}
	if q.briskness.fillsFrames(now) {
		return p.lanes[q.turn]
	}
	return p.relay
}

// relaying is a Relay as a lane's engine.
type relaying struct{ *relay.Relay }

func newRelayLane(p *Pool) *lane {
	l := newLane(p)
	ring := func() { l.engine.(relaying).Ring() }
	var setAlarm func(at time.Duration)
	if p.options.Thread == nil {
		setAlarm = newTimerAlarm(p.host, ring)
	} else {
		setAlarm = (&threadAlarm{thread: p.options.Thread, ring: ring, timerAt: relay.Never}).set
	}
	l.engine = relaying{relay.New(relay.Config{
		Host: p.host, Map: p.Map(), Zone: p.options.Zone, Send: l.send, MapChanged: p.Adopt,
		Connect: func(id cluster.NodeID) { l.connect(id) }, SetAlarm: setAlarm,
	})}
	return l
}

// Flush has nothing to do, since a relay queues each call as it starts.
func (relaying) Flush()          {}
func (relaying) HasUnsent() bool { return false }

// Waiting counts every call against every shard. The node divides its own window among them.
func (r relaying) Waiting(int, cluster.ShardID) int { return r.InFlight() }
