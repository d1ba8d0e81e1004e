package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
)

const (
	// probeKeys is how many made-up keys the probes read: enough to spread over the shards, and too few to fill their memory.
	probeKeys = 1024
	// probeAgainAfter is the pause while the request's names are declared, and the shards are still taking them in.
	probeAgainAfter = 20 * time.Millisecond
)

// A recheck confirms a mistake before the caller is told of it. A request may look wrong only because this client's map is old
// or its clock is off, and a caller who is told of a mistake drops the event.
// So the client first sends a probe, which reads a made-up key. Replicas answer that only if the client's definitions and
// clock are right. The client then checks the request again.
// A read that needs no shard is rechecked too, since newer definitions may have features for its fields.
type recheck struct {
	client *Client
	call   *Call
	event  *Event // nil for a query
	query  *Query

	probe intake.Request
	sent  coordinator.Call
}

func (r *recheck) start() {
	r.sent = coordinator.Call{Map: r.call.sent.Map, Timeout: r.timeLeft(), Done: r.judge, Upgrade: r.prepareProbe}
	r.prepareProbe()
	r.call.cluster.Submit(&r.sent)
}

func (r *recheck) timeLeft() time.Duration {
	return max(clusterTimeout(r.call.Timeout)-time.Since(r.call.started), 1)
}

func (r *recheck) prepareProbe() {
	r.probe.Probe(r.sent.Map.Features, r.call.cluster.Hasher(), rand.IntN(probeKeys))
	r.sent.Event, r.sent.Groups = r.probe.Encoded, r.probe.Groups
}

// judge checks the request again once the probe has ended. The probe's answer may have brought a newer map.
func (r *recheck) judge() {
	call := r.call
	call.sent.Map = newer(r.sent.Map, r.call.cluster.Map())
	if r.sent.Unanswered() && !r.needsNoShard() {
		r.refuse(r.whyUnanswered())
		return
	}
	switch err, upcoming := r.prepare(call.sent.Map.Features), call.sent.Map.Upcoming; {
	case err == nil:
		if r.sent.Unanswered() && call.request.AnswerCount() == 0 {
			call.request.Warnings = append(call.request.Warnings, intake.MayLackFeatures(r.whyUnanswered()))
		}
		r.client.submit(call, r.event != nil, r.timeLeft())
	case upcoming == nil || r.prepare(upcoming) != nil:
		call.Reply = Reply{Features: call.Reply.Features[:0], Mistake: err}
		r.client.totals.noteMistake()
		call.Done(call)
	case r.timeLeft() > 2*probeAgainAfter:
		time.AfterFunc(probeAgainAfter, r.start)
	default:
		r.refuse(answer.CatchingUp)
	}
}

func (r *recheck) whyUnanswered() answer.Reason {
	return r.sent.Values.At(r.sent.Map.Features.Features[0].Index).Reason
}

// needsNoShard reports a sound read whose features, if it has any, are all flagged for its own fields.
func (r *recheck) needsNoShard() bool {
	return r.query != nil && r.prepare(r.call.sent.Map.Features) == nil && r.call.request.Groups == 0
}

func (r *recheck) prepare(defs *feature.Set) error {
	if r.event != nil {
		return r.client.prepareEvent(r.call, defs, r.event, r.sent.AsOf)
	}
	return r.client.prepareQuery(r.call, defs, r.query, r.sent.AsOf)
}

func newer(a, b *cluster.Map) *cluster.Map {
	if b.Version > a.Version {
		return b
	}
	return a
}

// refuse gives a reason for every feature that the request is known to concern.
func (r *recheck) refuse(reason answer.Reason) {
	call, reply := r.call, &r.call.Reply
	*reply = Reply{AsOf: time.UnixMilli(r.sent.AsOf), Features: reply.Features[:0]}
	if r.event != nil {
		reply.Outcome, reply.Time = Refused, time.UnixMilli(cmp.Or(r.event.Time, reply.AsOf).UnixMilli())
		call.withholdWrongTime(&r.sent)
	}
	for _, name := range r.features(call.sent.Map.Features) {
		reply.Features = append(reply.Features, Feature{Name: name, Status: answer.Unavailable, Reason: reason})
	}
	for _, w := range r.windows() {
		reply.Windows = append(reply.Windows, WindowValue{Feature: Feature{Name: w.Name, Status: answer.Unavailable, Reason: reason}})
	}
	if r.query != nil && len(reply.Features) == 0 {
		reply.Warnings = []Warning{intake.MayLackFeatures(reason)}
	}
	call.end()
}

func (r *recheck) windows() []Window {
	if r.event != nil {
		return r.event.Windows
	}
	return r.query.Windows
}

func (r *recheck) features(defs *feature.Set) (names []string) {
	var fields []Field
	switch {
	case r.event != nil:
		fields = r.event.Fields
	case len(r.query.Features) > 0:
		return slices.Compact(slices.Sorted(slices.Values(r.query.Features)))
	default:
		fields = r.query.Fields
	}
	lacks := func(name string) bool {
		number, _ := defs.FieldNumber(name)
		name = cmp.Or(defs.Fields[number].From, name)
		return !slices.ContainsFunc(fields, func(f Field) bool { return f.Name() == name })
	}
	for _, f := range defs.Features {
		if (r.event == nil || wants(r.event, f)) && !slices.ContainsFunc(f.By, lacks) {
			names = append(names, f.Name)
		}
	}
	return names
}

func wants(e *Event, f *feature.Feature) bool {
	return (slices.Contains(f.Events, e.Type) || slices.Contains(f.ReplyTo, e.Type)) && (len(e.Features) == 0 || slices.Contains(e.Features, f.Name))
}
