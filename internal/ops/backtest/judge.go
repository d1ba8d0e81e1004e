package backtest

import (
	"slices"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// A judge takes the copies that one id has on one key, each as that key and a touch, and passes them on with their verdicts.
// The id's first copy comes without a time of arrival, and has been passed on already.
type judge struct {
	rules   *record.Rules
	touches *inlet

	group   event.Hash
	copies  ids.Copies
	own     record.Change
	verdict ids.Verdict
	body    []byte
}

func (j *judge) take(o order, body []byte) error {
	if o.group != j.group {
		j.group = o.group
		j.copies.Clear()
	}
	key, touch, v := event.ReadHash(body), body[event.HashSize:], &j.verdict
	readTouch(new(codec.NewReader(touch)), &j.own, key, j.rules)
	j.copies.Add(v, &j.own, o.arrived)
	if o.arrived == 0 {
		return nil
	}
	v.Changes = slices.DeleteFunc(v.Changes, func(c record.Change) bool { return c.Trace }) // those count nothing
	o.group, j.body = key, appendVerdict(append(j.body[:0], touch...), v, j.own.Shape)
	err := j.touches.add(o, j.body)
	if err == nil && slices.ContainsFunc(v.Changes, func(c record.Change) bool { return c.Undo && c.Features&c.Shape.Shortlisted() != 0 }) {
		return j.touches.add(order{group: key}, nil) // it comes before the key's touches, and asks for a ledger
	}
	return err
}

func (j *judge) finish() error { return j.touches.flush() }
