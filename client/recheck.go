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
	"example.com/velocity/internal/transport/wire"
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
// So is a stamp that the nodes may not judge, since the probe's answer has their time.
type recheck struct {
	client   *Client
	call     *Call
	event    *Event // nil for a query
	query    *Query
	ownStamp bool // the event's time is from this machine's clock

	probe      intake.Request
	sent       coordinator.Call
	stampClock int64 // when the probe left
}

// newRecheck copies an event, and stamps it if it has no time.
func newRecheck(call *Call, e *Event) *recheck {
	r := &recheck{client: call.client, call: call, event: e.Clone(), ownStamp: e.Time.IsZero()}
	if r.ownStamp {
		intake.Stamp(r.event, time.UnixMilli(call.started.wall))
	}
	return r
}

func (r *recheck) start() {
	r.sent = coordinator.Call{Map: r.call.sent.Map, Timeout: r.timeLeft(), Done: r.judge, Upgrade: r.prepareProbe, NeedsRelay: r.call.isInDoubt()}
	r.stampClock = r.call.stampedAt.later()
	r.prepareProbe()
	r.call.cluster.Submit(&r.sent)
}

func (r *recheck) timeLeft() time.Duration {
	return max(clusterTimeout(r.call.Timeout)-time.Since(r.call.started.time), 1)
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
		why := r.whyUnanswered()
		call.hopeless = why.Reason == Unauthenticated
		r.refuse(why.Reason, why.Age)
		return
	}
	if r.event != nil && call.mustJudgeStamp() && !wire.StampInTime(r.stampClock, r.sent.AsOf, 0) {
		call.hopeless = wire.ProvesWrongStamp(time.Since(call.started.time))
		r.refuse(answer.ClockSkew, 0)
		return
	}
	switch err, upcoming := r.prepare(call.sent.Map.Features), call.sent.Map.Upcoming; {
	case err == nil:
		if r.sent.Unanswered() && call.request.AnswerCount() == 0 {
			call.request.Warnings = append(call.request.Warnings, intake.MayLackFeatures(r.whyUnanswered().Reason))
		}
		r.client.submit(call, r.event != nil, r.timeLeft(), call.stampedAt.later())
	case upcoming == nil || r.prepare(upcoming) != nil:
		call.Reply = Reply{Features: call.Reply.Features[:0], Mistake: err}
		if r.event != nil {
			r.client.totals.noteRejectedEvent()
		}
		call.Done(call)
	case r.timeLeft() > 2*probeAgainAfter:
		time.AfterFunc(probeAgainAfter, r.start)
	default:
		r.refuse(answer.CatchingUp, time.Since(call.started.time))
	}
}

func (r *recheck) whyUnanswered() answer.Value {
	return r.sent.Values.At(r.sent.Map.Features.Features[0].Index)
}

// needsNoShard reports a sound read whose features, if it has any, are all flagged for its own fields.
func (r *recheck) needsNoShard() bool {
	return r.query != nil && r.prepare(r.call.sent.Map.Features) == nil && r.call.request.Groups == 0
}

func (r *recheck) prepare(defs *feature.Set) error {
	if r.ownStamp { // only nodes may find it wrong, and then it is no mistake
		return r.client.prepareEvent(r.call, defs, r.event, r.call.started.later())
	} else if r.event != nil {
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

// refuse ends the call for what became of the probe.
func (r *recheck) refuse(reason answer.Reason, age time.Duration) {
	r.fillRefusal(reason, age, r.sent.AsOf)
	r.call.learnFrom(&r.sent)
	r.call.end()
}

// refuseStamp ends a call whose caller has another time than this machine. That needs no probe, since a refusal is no mistake.
func (r *recheck) refuseStamp() {
	r.fillRefusal(answer.ClockSkew, 0, r.call.started.wall)
	r.call.Reply.Time, r.call.hopeless = time.Time{}, true
	r.call.end()
}

// fillRefusal gives a reason for every feature that the request is known to concern.
func (r *recheck) fillRefusal(reason answer.Reason, age time.Duration, asOf int64) {
	reply, value := &r.call.Reply, answer.Value{Status: answer.Unavailable, Reason: reason, Age: age}
	*reply = Reply{AsOf: time.UnixMilli(asOf), Features: reply.Features[:0]}
	if r.event != nil {
		reply.Outcome, reply.Time = Refused, time.UnixMilli(r.event.Time.UnixMilli())
	}
	var f Feature
	for _, name := range r.features(r.call.sent.Map.Features) {
		f.set(name, &value)
		reply.Features = append(reply.Features, f)
	}
	for _, w := range r.windows() {
		f.set(w.Name, &value)
		reply.Windows = append(reply.Windows, WindowValue{Feature: f})
	}
	if r.query != nil && len(reply.Features) == 0 {
		reply.Warnings = []Warning{intake.MayLackFeatures(reason)}
	}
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
