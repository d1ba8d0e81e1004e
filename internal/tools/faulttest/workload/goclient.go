package workload

import (
	"context"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/tools/faulttest/record"
)

// goCaller uses the Go client, which talks to every node.
type goCaller struct{ client *client.Client }

func (c goCaller) call(ctx context.Context, op *record.Op, timeout time.Duration) record.Reply {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := c.send(ctx, op)
	if err != nil && reply.Outcome == "" {
		return record.Reply{Error: err.Error()}
	}
	recorded := record.Reply{AsOf: unixMilli(reply.AsOf), Features: make(map[string]record.Value, len(reply.Features))}
	if op.IsWrite() {
		recorded.Outcome, recorded.Duplicate, recorded.Stamp = string(reply.Outcome), reply.Duplicate, unixMilli(reply.Time)
	}
	for _, f := range reply.Features {
		recorded.Features[f.Name] = valueOf(f)
	}
	return recorded
}

func (c goCaller) send(ctx context.Context, op *record.Op) (client.Reply, error) {
	var fields []client.Field
	for name, value := range op.Fields {
		fields = append(fields, client.Text(name, value))
	}
	if !op.IsWrite() {
		return c.client.Counts(ctx, client.Query{Fields: fields})
	}
	event := client.Event{ID: op.ID, Type: op.Type, Fields: fields}
	if op.Time != 0 {
		event.Time = time.UnixMilli(op.Time)
	}
	if op.Strict {
		return c.client.Record(ctx, event, client.Strict())
	}
	return c.client.Record(ctx, event)
}

// valueOf gives a feature the form that it has in HTTP.
func valueOf(f client.Feature) record.Value {
	v := record.Value{Status: string(f.Status), Reason: string(f.Reason)}
	if f.Status != client.Unavailable && !f.Empty || f.Value != 0 {
		v.Value = new(f.Value)
	}
	if f.Status != client.OK {
		v.AgeMS = new((f.Age + time.Millisecond - 1).Milliseconds())
	}
	return v
}
