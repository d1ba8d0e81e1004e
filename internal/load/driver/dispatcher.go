package driver

import (
	"cmp"
	"errors"
	"sync"

	"example.com/velocity/internal/load/traffic"
)

const (
	// MaxBatch is the most events that a cluster takes in one request.
	MaxBatch = 1000

	singleWorkers = 768 // enough for 165,000 requests a second that each take 4 ms
	batchWorkers  = 24
	queueLength   = 1 << 14
)

var errQueueFull = errors.New("not sent: every connection was busy and the queue was full")

// A transport makes one blocking request at a time, to one of the cluster's nodes.
type transport interface {
	// exchange fills the replies to one request or to several events. After an error it connects anew.
	exchange(node int, batch []*Exchange) error
	close()
}

// workers is the Driver of HTTP and gRPC: a queue, served by transports that are spread over the nodes.
type workers struct {
	queue        chan *Exchange
	nodes, batch int
	running      sync.WaitGroup
	closed       func()
}

func startWorkers(o Options, nodes int, newTransport func(worker int) transport, closed func()) *workers {
	w := &workers{queue: make(chan *Exchange, queueLength), nodes: nodes, batch: max(o.Batch, 1), closed: closed}
	count := singleWorkers
	if w.batch > 1 {
		count = batchWorkers
	}
	for i := range cmp.Or(o.Connections*nodes, max(count, 4*nodes)) {
		w.running.Go(func() { w.serve(newTransport(i), i%nodes) })
	}
	return w
}

func (w *workers) Bind(x *Exchange) func() {
	return func() {
		select {
		case w.queue <- x:
		default:
			x.fail(errQueueFull)
		}
	}
}

func (w *workers) Close() {
	close(w.queue)
	w.running.Wait()
	w.closed()
}

func (w *workers) serve(t transport, node int) {
	defer t.close()
	var batch []*Exchange
	for first := range w.queue {
		batch = w.gather(append(batch[:0], first))
		if last := len(batch) - 1; last > 0 && batch[last].Request.Class == traffic.Read {
			node = w.deliver(t, w.deliver(t, node, batch[:last]), batch[last:])
		} else {
			node = w.deliver(t, node, batch)
		}
	}
}

// gather adds requests that are already waiting. It stops after a read, since a batch takes only events.
func (w *workers) gather(batch []*Exchange) []*Exchange {
	for len(batch) < w.batch && batch[len(batch)-1].Request.Class != traffic.Read {
		select {
		case x := <-w.queue: // closed only when no request is in flight
			batch = append(batch, x)
		default:
			return batch
		}
	}
	return batch
}

// deliver finishes a batch, and returns the node to use next. Like a real caller, it tries one other node.
func (w *workers) deliver(t transport, node int, batch []*Exchange) int {
	err := t.exchange(node, batch)
	if _, rejected := errors.AsType[RejectedError](err); err != nil && !rejected {
		node = (node + 1) % w.nodes
		err = t.exchange(node, batch)
	}
	for _, x := range batch {
		if err != nil {
			x.Reply.Err = err
		}
		x.Done()
	}
	return node
}
