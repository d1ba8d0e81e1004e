package driver

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
	"unsafe"

	"example.com/velocity/client"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/tools/load/traffic"
)

// callerLanes is what a client has on four cores. A quiet one opens none.
const callerLanes = 2

// goDriver uses the asynchronous form of the public Go client.
type goDriver struct {
	clients  []*client.Client
	direct   *directCallers // nil unless the options ask for them
	options  Options
	features []string // the names, in the order of a reply's values
}

func newGoDriver(ctx context.Context, o Options, n names) (Driver, error) {
	d := &goDriver{clients: make([]*client.Client, max(o.Callers, 1)), options: o, features: make([]string, len(n))}
	for name, i := range n {
		d.features[i] = name
	}
	var err error
	if o.Direct {
		if d.direct, err = startDirectCallers(o.Lanes); err != nil {
			return nil, err
		}
	}
	err = connectAll(len(d.clients), func(i int) (err error) {
		if o.Direct {
			d.clients[i], err = d.direct.dial(ctx, o, i)
			return err
		}
		settings := client.Options{Addrs: []string{o.Addr}, TLS: o.TLS, Token: o.Token, Lanes: o.Connections}
		if o.Callers > 0 { // each stands for a small process, which wouldn't size itself by all of this machine's cores
			settings.Lanes = cmp.Or(o.Connections, callerLanes)
		}
		d.clients[i], err = client.Dial(ctx, settings)
		return err
	})
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

type goCall struct {
	*goDriver
	exchange *Exchange
	call     client.Call
}

// A spelling is a request as the client takes it. Spellings and values are needed only for a moment, so they are pooled,
// which keeps them in a core's cache.
type spelling struct {
	event  client.Event
	query  client.Query
	fields []client.Field
	text   []byte // backs the strings, which the client doesn't keep
}

var (
	spellings = sync.Pool{New: func() any { return new(spelling) }}
	values    = sync.Pool{New: func() any { return new([]answer.Value) }}
)

func (d *goDriver) Bind(x *Exchange) func() {
	c := &goCall{goDriver: d, exchange: x}
	if d.options.Blocking {
		return func() { go c.await(&x.Request) }
	}
	c.call.Timeout, c.call.Strict, c.call.Done = d.options.Timeout, d.options.Strict, c.done
	c.call.Reply.Features = make([]client.Feature, 0, len(d.features))
	return func() { c.send(&x.Request) }
}

func (d *goDriver) Close() {
	for _, c := range d.clients {
		if c != nil {
			c.Close()
		}
	}
	if d.direct != nil {
		d.direct.close()
	}
}

func (c *goCall) send(q *traffic.Request) {
	var lines prefetch.List
	lines.WriteSpan(prefetch.Head(c, 4*prefetch.LineSize)) // which the client reads first
	lines.Issue()
	s := spellings.Get().(*spelling)
	s.text, s.fields = s.text[:0], s.fields[:0]
	for f, name := range q.Fields() {
		s.fields = append(s.fields, client.Text(name, s.keep(q.AppendValue(s.text, f))))
	}
	var err error
	caller := c.clients[rand.IntN(len(c.clients))]
	if q.Class == traffic.Read {
		s.query = client.Query{Fields: s.fields}
		err = caller.StartCounts(&c.call, &s.query)
	} else {
		s.event = client.Event{ID: s.keep(q.AppendID(s.text)), Type: q.Type.String(), Time: time.UnixMilli(q.Time), Fields: s.fields}
		err = caller.StartRecord(&c.call, &s.event)
	}
	spellings.Put(s)
	if err != nil {
		c.exchange.fail(RejectedError{err.Error()})
	}
}

// await makes a request as an ordinary program does: with new strings, a context and the blocking form of the client.
func (c *goCall) await(q *traffic.Request) {
	ctx, cancel := context.WithTimeout(context.Background(), c.options.Timeout)
	defer cancel()
	fields := make([]client.Field, 0, traffic.FieldCount)
	var text [64]byte
	for f, name := range q.Fields() {
		fields = append(fields, client.Text(name, string(q.AppendValue(text[:0], f))))
	}
	var options []client.Option
	if c.options.Strict {
		options = append(options, client.Strict())
	}
	var reply client.Reply
	var err error
	if caller := c.clients[rand.IntN(len(c.clients))]; q.Class == traffic.Read {
		reply, err = caller.Counts(ctx, client.Query{Fields: fields}, options...)
	} else {
		e := client.Event{ID: string(q.AppendID(text[:0])), Type: q.Type.String(), Time: time.UnixMilli(q.Time), Fields: fields}
		reply, err = caller.Record(ctx, e, options...)
	}
	if mistake, is := errors.AsType[*client.Error](err); is {
		c.exchange.fail(RejectedError{mistake.Error()})
	} else if errors.Is(err, context.DeadlineExceeded) { // before it was sent
		c.exchange.fail(err)
	} else {
		c.deliver(&reply)
	}
}

// keep takes text with something appended, and returns that as a string without copying it.
func (s *spelling) keep(text []byte) string {
	added := text[len(s.text):]
	s.text = text
	return unsafe.String(&added[0], len(added))
}

func (c *goCall) done(call *client.Call) {
	if mistake := call.Reply.Mistake; mistake != nil {
		c.exchange.fail(RejectedError{mistake.Error()})
		return
	}
	c.deliver(&call.Reply)
}

func (c *goCall) deliver(from *client.Reply) {
	var lines prefetch.List
	lines.WriteSpan(prefetch.Value(c.exchange))
	lines.Issue()
	room := values.Get().(*[]answer.Value)
	*room = append((*room)[:0], make([]answer.Value, len(c.features))...)
	c.fill(*room, from.Features)
	c.exchange.Reply = traffic.Reply{Outcome: from.Outcome, Duplicate: from.Duplicate, AsOf: from.AsOf.UnixMilli(), Values: *room}
	c.exchange.Done()
	values.Put(room)
}

// fill looks for each feature's place from that of the one before. It ignores a feature that was added during the run.
func (d *goDriver) fill(values []answer.Value, features []client.Feature) {
	at := 0
	for i := range features {
		f := &features[i]
		for range d.features {
			here := at
			if at++; at == len(d.features) {
				at = 0
			}
			if d.features[here] == f.Name {
				v := &values[here]
				v.Status, v.Value, v.Reason = f.Status, f.Value, f.Reason
				break
			}
		}
	}
}
