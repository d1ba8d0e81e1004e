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

// probeKeys is how many made-up keys the probes read: enough to spread over the shards, and too few to fill their memory.
const probeKeys = 1024

// A doubt is a request that is a mistake by this client's map or clock. A caller drops such a request, and the map may be old or
// the clock wrong. So the client first reads a made-up key, which replicas answer only if both are right, and then judges again.
type doubt struct {
	client *Client
	call   *Call
	event  *Event // or else
	query  *Query

	probe intake.Request
	sent  coordinator.Call
}

func (d *doubt) start() {
	d.sent = coordinator.Call{Map: d.call.sent.Map, Timeout: clusterTimeout(d.call.Timeout), Done: d.judge, Upgrade: d.prepareProbe}
	d.prepareProbe()
	d.client.cluster.Submit(&d.sent)
}

func (d *doubt) prepareProbe() {
	d.probe.Probe(d.sent.Map.Features, d.client.cluster.Hasher(), rand.IntN(probeKeys))
	d.sent.Event, d.sent.Families = d.probe.Encoded, d.probe.Families
}

// judge follows the probe's answer, which may have brought a newer map.
func (d *doubt) judge() {
	call, hasher := d.call, d.client.cluster.Hasher()
	call.sent.Map = newer(d.sent.Map, d.client.cluster.Map())
	if d.sent.Unanswered() {
		d.refuse()
		return
	}
	var err error
	if d.event != nil {
		err = call.request.Record(call.sent.Map.Features, hasher, d.event, d.sent.AsOf)
	} else {
		err = call.request.Read(call.sent.Map.Features, hasher, d.query)
	}
	if err != nil {
		call.Reply = Reply{Features: call.Reply.Features[:0], Mistake: err}
		call.Done(call)
		return
	}
	d.client.submit(call, d.event != nil, max(clusterTimeout(call.Timeout)-time.Since(call.started), 1))
}

func newer(a, b *cluster.Map) *cluster.Map {
	if b.Version > a.Version {
		return b
	}
	return a
}

// refuse gives the probe's reason for every feature that the request is known to concern.
func (d *doubt) refuse() {
	call, reply := d.call, &d.call.Reply
	probed := d.sent.Values.At(d.sent.Map.Features.Features[0].Index)
	*reply = Reply{AsOf: time.UnixMilli(d.sent.AsOf), Features: reply.Features[:0]}
	if d.event != nil {
		reply.Outcome, reply.Time = Refused, time.UnixMilli(cmp.Or(d.event.Time, reply.AsOf).UnixMilli())
	}
	for _, name := range d.features(call.sent.Map.Features) {
		reply.Features = append(reply.Features, Feature{Name: name, Status: answer.Unavailable, Reason: probed.Reason})
	}
	call.observe = d.client.observe
	call.end()
}

func (d *doubt) features(defs *feature.Set) (names []string) {
	var fields []Field
	switch {
	case d.event != nil:
		fields = d.event.Fields
	case len(d.query.Features) > 0:
		return slices.Compact(slices.Sorted(slices.Values(d.query.Features)))
	default:
		fields = d.query.Fields
	}
	lacks := func(name string) bool {
		number, _ := defs.FieldNumber(name)
		name = cmp.Or(defs.Fields[number].From, name)
		return !slices.ContainsFunc(fields, func(f Field) bool { return f.Name() == name })
	}
	for _, f := range defs.Features {
		if (d.event == nil || slices.Contains(f.Events, d.event.Type)) && !slices.ContainsFunc(f.By, lacks) {
			names = append(names, f.Name)
		}
	}
	return names
}
