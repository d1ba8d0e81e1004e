package driver

import (
	"time"
	"unsafe"

	"example.com/velocity/client"
	"example.com/velocity/internal/load/traffic"
	"example.com/velocity/internal/request/answer"
)

// goDriver uses the asynchronous form of the public Go client.
type goDriver struct {
	client  *client.Client
	options Options
	names   names
}

type goCall struct {
	*goDriver
	exchange *Exchange
	call     client.Call
	event    client.Event
	query    client.Query
	fields   [traffic.FieldCount]client.Field
	text     []byte // backs the request's strings, which the client doesn't keep
}

func (d *goDriver) Bind(x *Exchange) func() {
	c := &goCall{goDriver: d, exchange: x, text: make([]byte, 0, 256)}
	c.call.Timeout, c.call.Strict, c.call.Done = d.options.Timeout, d.options.Strict, c.done
	return c.send
}

func (d *goDriver) Close() { d.client.Close() }

func (c *goCall) send() {
	q, fields := &c.exchange.Request, c.fields[:0]
	c.text = c.text[:0]
	for f := range traffic.FieldCount {
		if q.Present.Has(f) {
			fields = append(fields, client.Text(f.String(), c.keep(q.AppendValue(c.text, f))))
		}
	}
	var err error
	if q.Class == traffic.Read {
		c.query = client.Query{Fields: fields}
		err = c.client.StartCounts(&c.call, &c.query)
	} else {
		c.event = client.Event{ID: c.keep(q.AppendID(c.text)), Type: q.Type.String(), Time: time.UnixMilli(q.Time), Fields: fields}
		err = c.client.StartRecord(&c.call, &c.event)
	}
	if err != nil {
		c.exchange.fail(RejectedError{err.Error()})
	}
}

// keep takes text with something appended, and returns that as a string without copying it.
func (c *goCall) keep(text []byte) string {
	added := text[len(c.text):]
	c.text = text
	return unsafe.String(&added[0], len(added))
}

func (c *goCall) done(call *client.Call) {
	from, to := &call.Reply, &c.exchange.Reply
	c.names.reset(to)
	to.Outcome, to.Duplicate, to.AsOf = from.Outcome, from.Duplicate, from.AsOf.UnixMilli()
	for i := range from.Features {
		f := &from.Features[i]
		c.names.set(to, f.Name, answer.Value{Status: f.Status, Value: f.Value, Reason: f.Reason})
	}
	c.exchange.Done()
}
