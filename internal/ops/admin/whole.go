package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
)

const localWholePath = localPrefix + "whole"

// A wholeCopy is an inspect.WholeCopy that has been decoded.
type wholeCopy struct {
	inspect.WholeCopy
	event event.Event
}

// A wholeReply has copies, or says why no other replica need be asked.
type wholeReply struct {
	Copies  []inspect.WholeCopy
	Refusal string
	err     error
}

func (h *handler) localWhole(r *http.Request, id cluster.ShardID) (wholeReply, error) {
	var query inspect.WholeQuery
	if readLocal(r, &query) != nil {
		return wholeReply{}, errInvalid
	}
	copies, err := h.Explainer.Whole(r.Context(), id, query)
	if errors.Is(err, inspect.ErrTooManyEvents) {
		return wholeReply{Refusal: err.Error()}, nil
	}
	return wholeReply{Copies: copies}, err
}

// gatherWhole asks every shard, since any may be a copy's home. It returns the distinct copies in order of arrival.
func (f *fanout) gatherWhole(ctx context.Context, query inspect.WholeQuery) (copies []wholeCopy, _ error) {
	claim := f.gathering.Claim(ctx)
	defer claim.End()
	distinct, admit := inspect.WholeCopies{}, admitWithin(claim)
	for _, reply := range eachShard(f, func(id cluster.ShardID) (reply wholeReply) {
		_, reply.err = f.askAny(ctx, id, localWholePath, query, &reply)
		for i := 0; i < len(reply.Copies) && reply.err == nil; i++ {
			reply.err = admit(reply.Copies[i].Weight())
		}
		if reply.err != nil {
			reply.Copies = nil
		}
		return reply
	}) {
		switch {
		case errors.Is(reply.err, inspect.ErrTooManyEvents):
			return nil, fmt.Errorf("%w: %w", errInvalid, reply.err)
		case reply.err != nil:
			return nil, reply.err
		case reply.Refusal != "":
			return nil, fmt.Errorf("%w: %s", errInvalid, reply.Refusal)
		}
		for _, c := range reply.Copies {
			var e event.Event
			if err := e.Decode(c.Encoded); err != nil {
				return nil, err
			} else if !transfer.Describes(f.m.Features, &e) {
				return nil, errors.New("the features have changed meanwhile; try again")
			}
			distinct.Add(&e, c)
		}
	}
	for _, c := range distinct {
		decoded := wholeCopy{WholeCopy: c}
		_ = decoded.event.Decode(c.Encoded) // it did above
		copies = append(copies, decoded)
	}
	slices.SortFunc(copies, func(a, b wholeCopy) int {
		return cmp.Or(cmp.Compare(a.Arrived, b.Arrived), bytes.Compare(a.Encoded, b.Encoded))
	})
	return copies, nil
}

// fields spells them as an export does.
func (c *wholeCopy) fields(defs *feature.Set) explain.Fields {
	fields := explain.Fields{}
	for number, field := range defs.Fields {
		switch e, number := &c.event, uint8(number); {
		case e.Identifiers.Has(number):
			fields[field.Name] = e.Identifier(number).String()
		case e.Integers.Has(number):
			fields[field.Name] = e.Integer(number)
		case e.Labels.Has(number):
			fields[field.Name] = string(e.Label(number))
		}
	}
	return fields
}

// addFields gives each event on a report's page the fields of the copy that counts.
func (f *fanout) addFields(ctx context.Context, report *explain.Report, key []byte) error {
	query := inspect.WholeQuery{Key: key, Since: report.Events[len(report.Events)-1].Time.UnixMilli()}
	for _, e := range report.Events {
		id, err := event.ParseHash(e.IDHash)
		if err != nil {
			return err
		}
		query.IDs = append(query.IDs, id)
	}
	copies, err := f.gatherWhole(ctx, query)
	if err != nil {
		return err
	}
	explained := f.m.Features.Feature(report.Feature)
	for i, id := range query.IDs {
		if c := countingCopy(f.m.Features, explained, id, &report.Events[i], copies); c != nil {
			report.Events[i].Fields = c.fields(f.m.Features)
		}
	}
	return nil
}

// countingCopy returns the first copy that gives a feature what a listed event does, or nil.
func countingCopy(defs *feature.Set, f *feature.Feature, id event.Hash, listed *explain.Event, copies []wholeCopy) (found *wholeCopy) {
	operand, hasOperand := defs.FieldNumber(f.Of)
	for i := range copies {
		e := &copies[i].event
		if e.Copy.ID() != id || e.Time < listed.Time.UnixMilli() { // a revision may be dated later than its event
			continue
		}
		switch fact := f.Group.Fact(e); {
		case fact.Counts>>f.Bit&1 == 0 || fact.Revision != listed.Revision:
		case f.Kind.Input() == feature.OfMembers && fact.Member(f).String() != listed.Member:
		case found == nil, e.Time < found.event.Time:
			found = &copies[i]
		case e.Time > found.event.Time:
		case hasOperand && e.Integers.Has(operand) && e.Integer(operand) != found.event.Integer(operand):
			if e.Integer(operand) < found.event.Integer(operand) { // the least amount counts
				found = &copies[i]
			}
		case found.event.IsCarried(): // which may lack some fields
			found = &copies[i]
		}
	}
	return found
}
