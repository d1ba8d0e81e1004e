package relay

import (
	"slices"
	"time"

	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/transport/wire"
)

// appendRation appends a RationMessage.
func appendRation(dst []byte, r admission.Ration) []byte {
	return append(codec.AppendUvarints(append(dst, wire.RationMessage), uint64(r.Shard)), r.Share)
}

func readRation(in *codec.Reader) admission.Ration {
	return admission.Ration{Shard: cluster.ShardID(in.Uvarint()), Share: in.Byte()}
}

func (e *errand) kind(now time.Duration) admission.Kind {
	ticket := e.call.Ticket()
	return ticket.Kind(now)
}

// heedRation takes the ration that came with the answer to a send, or the lack of one.
func (n *node) heedRation(s *send, a *wire.Answer, now time.Duration) {
	if n.overdue = 0; s.errand == nil {
		n.overdue = now - s.at
	}
	switch {
	case n.ration.Share != 0:
		n.throttle.Note(s.kind, n.ration, now)
	case n.throttle.IsOn() && s.errand != nil && a.Refusal == wire.NotRefused:
		n.throttle.Lift(s.kind, s.errand.call.Needs)
	}
	n.ration = admission.Ration{}
}

// takes reports whether a node has room for a call. It gets no second copies of the calls that it rations.
//
// A ration comes only with an answer, and so is slow to arrive from behind a long queue. So a node whose last answer came after its
// call's end, and which is late again, gets no call that its queue would outlast.
func (r *Relay) takes(n *node, e *errand, now time.Duration) bool {
	switch {
	case n.overdue > e.call.Timeout && n.owes() && now-n.sends[n.head].at > r.tail.Usual():
		return false
	case !n.throttle.IsOn():
		return true
	case len(e.tried) > 0 && !e.waitsInVain():
		return !n.throttle.Rations(e.kind(now), e.call.Needs, now)
	}
	return !n.throttle.Refuses(e.kind(now), e.call.Needs, now)
}

// chooseWithinRations returns the node for a call's next send, or nil.
// A call that is beyond its ration may go to another node that is sound and rations nothing, since the first may be alone in its overload.
func (r *Relay) chooseWithinRations(e *errand, now time.Duration) *node {
	n := r.choose(e.tried, now)
	if n == nil || r.takes(n, e, now) {
		return n
	}
	if len(e.pending) == 0 {
		e.refusal = wire.Overloaded
	}
	for _, other := range r.nodes {
		if other.link == up && !slices.Contains(e.tried, other) && other.penalty(r.tail.Usual(), now) == 0 && !other.throttle.Rations(e.kind(now), e.call.Needs, now) {
			return other
		}
	}
	return nil
}
