package pool

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/coordinator/relay"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

// relaying is a Relay as a lane's engine. Its gate keeps a flood from waiting in the node's sockets, where no call can be refused.
type relaying struct {
	*relay.Relay
	host      host.Host
	holdsBack atomic.Bool

	mu sync.Mutex
	verdicts
}

// verdicts gather what a gate decides, for when its lock is released.
type verdicts struct {
	gate             *admission.Gate[*coordinator.Call]
	started, refused []*coordinator.Call
}

func (v *verdicts) AppendFlows(flows []*admission.Flow[*coordinator.Call], call *coordinator.Call) []*admission.Flow[*coordinator.Call] {
	return call.AppendFlows(flows, v.gate)
}

func (v *verdicts) Start(call *coordinator.Call, now time.Duration) {
	var room [8]*admission.Flow[*coordinator.Call]
	for _, flow := range v.AppendFlows(room[:0], call) {
		call.Places = append(call.Places, flow.Take(now))
	}
	v.started = append(v.started, call)
}

func (v *verdicts) Refuse(call *coordinator.Call, _ time.Duration) {
	v.refused = append(v.refused, call)
}

func newRelayLane(p *Pool) *lane {
	l := newLane(p)
	var r *relaying
	ring := func() { r.Ring() }
	var setAlarm func(at time.Duration)
	if len(p.options.Threads) == 0 {
		setAlarm = newTimerAlarm(p.host, ring)
	} else {
		own := p.options.Threads[0]
		setAlarm = (&threadAlarm{thread: own, ring: ring, timerAt: relay.Never}).set
		l.runOn(own)
	}
	r = newRelaying(relay.Config{
		Host: p.host, Map: p.Map(), Zone: p.options.Zone, Send: l.send, MapChanged: p.Adopt,
		Connect: func(id cluster.NodeID) { l.connect(id) }, Disconnect: func(id cluster.NodeID) { go l.drop(id) },
		SetAlarm: setAlarm, Unauthenticated: p.unauthenticated.Load,
	})
	l.engine = r
	return l
}

func newRelaying(config relay.Config) *relaying {
	r := &relaying{host: config.Host}
	config.Ended = r.leaveFlows
	r.Relay, r.gate = relay.New(config), admission.New[*coordinator.Call](&r.verdicts, r.host, func() { r.admit(r.gate.Tick) }, nil)
	return r
}

func (r *relaying) SetMap(m *cluster.Map) {
	// All shards' calls go through one node, and so divide a window. A hot shard still needs a fair part of it.
	const mostSharing = 16
	r.mu.Lock()
	r.gate.SetShardsPerNode(min(len(m.Shards), mostSharing))
	r.mu.Unlock()
	r.Relay.SetMap(m)
}

func (r *relaying) leaveFlows(call *coordinator.Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, place := range call.Places {
		place.Leave(!call.Unanswered())
	}
	clear(call.Places)
	call.Places = call.Places[:0]
}

func (r *relaying) Start(calls ...*coordinator.Call) {
	if len(calls) > 0 {
		r.admit(func(now time.Duration) {
			for _, call := range calls {
				r.gate.Offer(call, call.Ticket(), now)
			}
		})
	}
}

func (r *relaying) Receive(from cluster.NodeID, message []byte) error {
	err := r.Relay.Receive(from, message)
	if r.holdsBack.Load() {
		r.admit(r.gate.Advance)
	}
	return err
}

func (r *relaying) Close() {
	r.admit(r.gate.RefuseAll)
	r.Relay.Close()
}

// admit has the gate do something, and carries out its verdicts.
func (r *relaying) admit(do func(now time.Duration)) {
	var room [16]*coordinator.Call
	v, now := &r.verdicts, r.host.Now()
	r.mu.Lock()
	do(now)
	r.holdsBack.Store(r.gate.HoldsBack())
	started, refused := append(room[:0], v.started...), v.refused
	clear(v.started)
	v.started, v.refused = v.started[:0], nil
	r.mu.Unlock()
	if len(started) > 0 {
		r.Relay.Start(started...)
	}
	for _, call := range refused {
		call.Refuse(answer.Overloaded)
	}
}

// Flush has nothing to do, since a relay queues each call as it starts.
func (*relaying) Flush()          {}
func (*relaying) HasUnsent() bool { return false }
