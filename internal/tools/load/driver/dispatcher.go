package driver

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"example.com/velocity/internal/tools/load/traffic"
)

const (
	// MaxBatch is the most events that a cluster takes in one request.
	MaxBatch = 1000

	// Single requests get enough carriers for each to take slowAnswer. Fewer would cap the rate, and close the loop.
	slowAnswer                  = 0.02 // seconds
	leastCarriers, mostCarriers = 768, 8192
	batchCarriers               = 24
	mostWaiting                 = 1 << 14
	// The carrier that finished last is used next, as in most connection pools. The first requests, and then one in
	// rotateEvery, take the one that has waited longest instead, so that all are connected when a burst comes.
	rotateEvery = 64
)

var errAllBusy = errors.New("not sent: every connection was busy for too long")

// A transport makes one request at a time, to one of the cluster's nodes.
type transport interface {
	// start sends one request or several events. Once their replies are filled, it calls the function that the
	// transport was made with, on another goroutine. After an error it connects anew.
	start(node int, batch []*Exchange)
	close()
}

// A dispatcher is the Driver of HTTP and gRPC. It gives each request to an idle carrier, taking the nodes in turn,
// or else to the first that finishes.
type dispatcher struct {
	batch     int
	scattered bool // each carrier is a caller of its own, and so as likely to send next as any other
	carriers  []*carrier
	closed    func()

	mu      sync.Mutex
	idle    [][]*carrier // by the node that each began with
	turn    int
	waiting []*Exchange
	skipper Skipper
}

// A carrier is a transport and the requests that it has.
type carrier struct {
	transport
	dispatcher *dispatcher
	home, node int
	batch      []*Exchange
	retried    bool
}

func newDispatcher(o Options, nodes int, newTransport func(index int, finished func(error)) transport, closed func()) *dispatcher {
	d := &dispatcher{batch: max(o.Batch, 1), scattered: o.Callers > 0, closed: closed, idle: make([][]*carrier, nodes)}
	d.skipper.Timeout = o.Timeout
	count := int(min(max(o.Rate*slowAnswer, leastCarriers), mostCarriers))
	if d.batch > 1 {
		count = batchCarriers
	}
	for i := range cmp.Or(o.Callers, o.Connections*nodes, max(count, 4*nodes)) {
		c := &carrier{dispatcher: d, home: i % nodes, node: i % nodes}
		c.transport = newTransport(i, c.finish)
		d.carriers, d.idle[c.home] = append(d.carriers, c), append(d.idle[c.home], c)
	}
	return d
}

func (d *dispatcher) Bind(x *Exchange) func() { return func() { d.send(x) } }

func (d *dispatcher) Close() {
	for _, c := range d.carriers {
		c.close()
	}
	d.closed()
}

func (d *dispatcher) send(x *Exchange) {
	d.mu.Lock()
	c, full := d.takeIdleLocked(), len(d.waiting) >= mostWaiting
	if c == nil && !full {
		d.waiting = append(d.waiting, x)
	}
	d.mu.Unlock()
	if c != nil {
		c.batch = append(c.batch, x)
		c.start(c.node, c.batch)
	} else if full {
		x.fail(errAllBusy)
	}
}

func (d *dispatcher) takeIdleLocked() *carrier {
	if d.scattered {
		return d.takeAnyIdleLocked()
	}
	for range d.idle {
		d.turn++
		idle := &d.idle[d.turn%len(d.idle)]
		at := len(*idle) - 1
		if at < 0 {
			continue
		}
		if d.turn <= len(d.carriers) || d.turn/len(d.idle)%rotateEvery == 0 {
			at = 0
		}
		c := (*idle)[at]
		*idle = slices.Delete(*idle, at, at+1)
		return c
	}
	return nil
}

func (d *dispatcher) takeAnyIdleLocked() *carrier {
	first := rand.IntN(len(d.idle))
	for i := range d.idle {
		node := (first + i) % len(d.idle)
		if idle := d.idle[node]; len(idle) > 0 {
			at, last := rand.IntN(len(idle)), len(idle)-1
			c := idle[at]
			idle[at], d.idle[node] = idle[last], idle[:last]
			return c
		}
	}
	return nil
}

// reload gives a carrier the oldest requests that are worth sending: one read, or a batch of events. Without any, it becomes idle.
func (d *dispatcher) reload(c *carrier) (loaded bool, skipped []*Exchange) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.waiting) > 0 && d.skipper.Skips(d.waiting[0].behind()) {
		skipped, d.waiting = append(skipped, d.waiting[0]), d.waiting[1:]
	}
	next := d.waiting[:min(len(d.waiting), d.batch)]
	if read := slices.IndexFunc(next, func(x *Exchange) bool { return x.Request.Class == traffic.Read }); read >= 0 {
		next = next[:max(read, 1)]
	}
	c.batch, c.retried, d.waiting = append(c.batch[:0], next...), false, d.waiting[len(next):]
	if len(next) == 0 {
		d.idle[c.home] = append(d.idle[c.home], c)
	}
	return len(next) > 0, skipped
}

// finish ends a batch. Like a real caller, it first tries one other node.
func (c *carrier) finish(err error) {
	if _, rejected := errors.AsType[RejectedError](err); err != nil && !rejected && !c.retried {
		c.node, c.retried = (c.node+1)%len(c.dispatcher.idle), true
		c.start(c.node, c.batch)
		return
	}
	for _, x := range c.batch {
		if err != nil {
			x.Reply.Err = err
		}
		x.Done()
	}
	loaded, skipped := c.dispatcher.reload(c)
	if loaded {
		c.start(c.node, c.batch)
	}
	for _, x := range skipped {
		x.fail(errAllBusy)
	}
}
