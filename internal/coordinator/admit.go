package coordinator

import (
	"time"

	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
)

type flow = admission.Flow[*Call]

// A gateOwner is the coordinator as its gate sees it.
type gateOwner struct{ *Coordinator }

func (c gateOwner) AppendFlows(flows []*flow, call *Call) []*flow {
	return call.AppendFlows(flows, c.gate)
}

func (c gateOwner) Start(call *Call, now time.Duration) {
	if c.tombstones.Load() != call.checked { // new tombstones came while the call waited
		c.reviewRecall(call, now)
	}
	call.position, call.startedAt, call.retryAt = len(c.active), now, now+askSilentAfter
	c.active = append(c.active, call)
	c.renewIfDue(call, now)
	c.ask(call, now)
	c.setTimer(min(call.deadline, call.retryAt), now)
}

func (c gateOwner) Refuse(call *Call, _ time.Duration) {
	call.flagRefused(answer.Overloaded)
	call.next, c.finished = c.finished, call
}

func shardsPerNode(m *cluster.Map) (seats int) {
	for i := range m.Shards {
		seats += len(m.Shards[i].Seats)
	}
	return seats / max(len(m.Nodes), 1)
}

func (c *Coordinator) flowOf(call *Call, p *part) *flow { return c.gate.Flow(call.flowRoute(p)) }

func (c *Call) flowRoute(p *part) admission.Route {
	return admission.Route{Caller: c.Caller, Shard: p.Shard, Writes: c.Write}
}

// InFlight returns how many of a caller's started calls wait for a shard.
func (c *Coordinator) InFlight(caller int, shard cluster.ShardID) (calls int) {
	c.mu.Lock()
	defer c.unlock()
	for _, writes := range [...]bool{false, true} {
		calls += c.gate.Flow(admission.Route{Caller: caller, Shard: shard, Writes: writes}).InFlight()
	}
	return calls
}

// leaveFlow gives up the part's place in its shard's window, if it has one.
func (p *part) leaveFlow() {
	if p.flow != nil {
		p.flow.Leave()
		p.flow = nil
	}
}

func (c *Call) leaveFlows() {
	for i := range c.parts {
		c.parts[i].leaveFlow()
	}
}

// noteTimeouts tells the window of each shard that still owes an answer, if the call is ending because its time has run out.
func (c *Call) noteTimeouts(now time.Duration) {
	for i := range c.parts {
		if p := &c.parts[i]; p.flow != nil && p.askedAt != 0 && now >= c.deadline {
			p.flow.NoteTimeout(now-p.askedAt, now)
		}
	}
}

func (c *Call) hurried(now time.Duration) bool { return c.deadline-now <= admission.Hurry }
