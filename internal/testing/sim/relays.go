package sim

import (
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/relay"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/transport/wire"
)

// A front coordinates the calls that are relayed to one process of a node. It is paused and killed with that process.
type front struct {
	*caller
	desk *relay.Desk
}

// openFront returns the front of the machine's present process.
func (m *machine) openFront() *front {
	if m.front != nil && m.front.host == m.host {
		return m.front
	}
	w, own := m.w, m.node
	c := &caller{w: w, beside: m.id, layout: own.Map(), host: m.host, connections: make([]*connection, len(w.machines))}
	c.coordinate()
	m.front = &front{c, relay.NewDesk(m.host, w.hasher, func() *cluster.Map {
		c.mapChanged(own.Map())
		c.coordinator.SetMap(c.layout)
		return c.layout
	})}
	return m.front
}

// newRelayer returns a caller that relays its calls, and hedges them.
func newRelayer(w *world) *caller {
	c, alarmAt := placeCaller(w), relay.Never
	var r *relay.Relay
	r = relay.New(relay.Config{
		Host: c.host, Map: w.layout, Send: c.send, MapChanged: c.mapChanged,
		Connect: func(cluster.NodeID) {}, // it has links to all
		SetAlarm: func(at time.Duration) {
			alarmAt = at
			if at == relay.Never {
				return
			}
			c.host.After(at-c.host.Now(), func() {
				if alarmAt == at {
					r.Ring()
				}
			})
		},
	})
	r.Open()
	c.end, c.submit = r, func(call *coordinator.Call) {
		call.Begin(c.host)
		r.Start(call)
	}
	c.openSession = func(m *machine, send func([]byte)) session {
		f, memory := m.openFront(), quota.New(1<<20, false).For("")
		return f.desk.NewSession(relay.Caller{MayWrite: true, MayHash: true, Submit: f.submit, Memory: memory, Load: w.someLoad}, send)
	}
	c.checkLinks()
	return c
}

// someLoad changes with the time, so that relayers gather and spread again, though no node here is ever busy.
func (w *world) someLoad() wire.Load {
	if w.Now()%(4*time.Second) < time.Second/2 {
		return wire.FullGateway
	}
	return wire.RoomyGateway
}

// someCaller picks the sender of a request.
func (w *world) someCaller() *caller {
	if len(w.relayers) > 0 && w.chance(0.8) {
		return pick(w, w.relayers...)
	}
	return pick(w, w.callers...)
}
