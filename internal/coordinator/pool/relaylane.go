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

// relaying is a Relay as a lane's engine. All its calls are one flow, since the node's coordinator tells the shards apart.
// That keeps a flood from waiting in the node's sockets, where no call can be refused.
type relaying struct {
	*relay.Relay
	host      host.Host
	holdsBack atomic.Bool

	mu       sync.Mutex
	gate     *admission.Gate[*coordinator.Call]
	verdicts verdicts
	finished int64 // the calls that have left the flow
}

// verdicts gather what a gate decides, for when its lock is released.
type verdicts struct {
	flow             *admission.Flow[*coordinator.Call]
	started, refused []*coordinator.Call
}

func (v *verdicts) AppendFlows(flows []*admission.Flow[*coordinator.Call], _ *coordinator.Call) []*admission.Flow[*coordinator.Call] {
	return append(flows, v.flow)
}

func (v *verdicts) Start(call *coordinator.Call, now time.Duration) {
	v.flow.Enter(now)
	v.started = append(v.started, call)
}

func (v *verdicts) Refuse(call *coordinator.Call, _ time.Duration) {
	v.refused = append(v.refused, call)
}

func newRelayLane(p *Pool) *lane {
	l, r := newLane(p), &relaying{host: p.host}
	ring := func() { r.Ring() }
	var setAlarm func(at time.Duration)
	if own := p.options.Thread; own == nil {
		setAlarm = newTimerAlarm(p.host, ring)
	} else {
		setAlarm = (&threadAlarm{thread: own, ring: ring, timerAt: relay.Never}).set
		l.runOn(own)
	}
	r.Relay = relay.New(relay.Config{
		Host: p.host, Map: p.Map(), Zone: p.options.Zone, Send: l.send, MapChanged: p.Adopt,
		Connect: func(id cluster.NodeID) { l.connect(id) }, SetAlarm: setAlarm,
	})
	r.gate = admission.New[*coordinator.Call](&r.verdicts, p.host, func() { r.admit(r.gate.Tick) }, nil)
	r.verdicts.flow, l.engine = r.gate.Flow(admission.Route{}), r
	return l
}

func (r *relaying) Start(calls ...*coordinator.Call) {
	if len(calls) > 0 {
		r.admit(func(now time.Duration) {
			for _, call := range calls {
				r.gate.Offer(call, call.Deadline(), now)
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
	for ended := r.Finished(); r.finished < ended; r.finished++ {
		v.flow.Leave()
	}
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
