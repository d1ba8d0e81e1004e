package kafka

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
)

var errMayBeErased = errors.New("the event has an erased identifier, and may replay one that only another cluster has; " +
	"consume it again once that cluster's events are restored, or their loss is accepted")

// lacksEvents reports whether the cluster refuses events with an erased identifier. That can last for an id memory,
// which is too long to hold up all other records.
func lacksEvents(m *cluster.Map, now int64) bool {
	return m.Coverage.Standby == nil && m.Coverage.HasUntil(now-m.Features.IDMemory) != region.Whole
}

func mayReplayLackingEvent(reply *client.Reply, m *cluster.Map) bool {
	return reply.Outcome == client.Refused && lacksEvents(m, reply.AsOf.UnixMilli()) &&
		slices.ContainsFunc(reply.Features, func(f client.Feature) bool { return f.Reason == answer.Erasing })
}

// scrub gives old events the recall that live ones get: each loses the identifiers that were erased since its id was first seen.
// An import goes by times alone, and a record may be stamped after the erasure.
func (o *Options) scrub(ctx context.Context, view current.View, events [][]byte) (mistakes map[int]error, _ error) {
	if view.Map.Erased.Count == 0 {
		return nil, nil
	}
	o.Live.Adopt(view.Map)
	m := o.Live.Map()
	if !m.HasTombstones() {
		var err error
		if m, err = o.Old.WithTombstones(ctx, m); err != nil {
			return nil, err
		}
		o.Live.Adopt(m)
	}
	erasures := m.Tombstones.Erasures(o.Live.Hasher().Marker(), 0, m.Features.ForTombstones())
	calls, ended := map[int]*coordinator.Call{}, make(chan int, len(events))
	var e event.Event
	for i, encoded := range events {
		if e.Decode(encoded) != nil {
			continue
		}
		if atStake := erasures.LostIfSeenAt(&e, view.Clock.Millis()-m.Features.Retention()); atStake != 0 {
			calls[i] = &coordinator.Call{
				Map: m, Event: bytes.Clone(encoded), Write: true, Timeout: callTimeout,
				Question: &coordinator.Question{Erasures: erasures, AtStake: atStake}, Done: func() { ended <- i },
			}
			o.Live.Submit(calls[i])
		}
	}
	mistakes = map[int]error{}
	for range calls {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case i := <-ended:
			switch q := calls[i].Question; {
			case q.MayReplay:
				mistakes[i] = errMayBeErased
			case !q.Answered:
				return nil, errors.New("not every shard said whether an event with an erased identifier is a replay")
			case q.Lost != 0:
				_ = e.Decode(events[i]) // as above
				e.Drop(q.Lost)
				events[i] = e.Bytes()
			}
		}
	}
	return mistakes, nil
}
