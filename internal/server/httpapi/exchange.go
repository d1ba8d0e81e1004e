package httpapi

import (
	"cmp"
	"net/http"
	"sync"
	"sync/atomic"

	"example.com/velocity/client"
	"example.com/velocity/internal/server/jsonbody"
)

const (
	maxBatchEvents = 1000
	maxBatchBody   = 1 << 20
)

// A route is one of the calls that go to the cluster.
type route uint8

const (
	noRoute route = iota
	eventRoute
	batchRoute
	countsRoute
)

func routeOf[T string | []byte](path T) route {
	switch string(path) {
	case EventsPath:
		return eventRoute
	case BatchPath:
		return batchRoute
	case CountsPath:
		return countsRoute
	}
	return noRoute
}

func (r route) maxBody() int64 {
	if r == batchRoute {
		return maxBatchBody
	}
	return jsonbody.MaxSize
}

// MemoryFor returns the most that serving a request may take, or zero for one that is small or will be refused unread.
func MemoryFor(r *http.Request) int64 {
	const leastEvent, callBytes = 32, 3 << 10
	route, size := routeOf(r.URL.Path), r.ContentLength
	switch {
	case size < 0:
		size = route.maxBody()
	case size <= maxPlainBody || size > route.maxBody():
		return 0
	}
	if route != batchRoute {
		return 2 * size
	}
	return 2*size + min(size/leastEvent, maxBatchEvents)*callBytes
}

// An exchange turns the body of one request into that of its reply, and is reused for the next.
type exchange struct {
	route    route
	items    []*item
	mistake  error // in a batch as a whole
	pending  atomic.Int32
	answered func()
}

// An item is one event or read.
type item struct {
	exchange *exchange
	id       string
	mistake  error
	call     client.Call
}

var (
	exchanges = sync.Pool{New: func() any { return new(exchange) }}
	decoders  = sync.Pool{New: func() any { return new(jsonbody.Decoder) }}
	items     = sync.Pool{New: func() any {
		it := new(item)
		it.call.Done = func(*client.Call) { it.exchange.endOne() }
		return it
	}}
)

func newExchange() *exchange { return exchanges.Get().(*exchange) }

func (x *exchange) release() {
	for _, it := range x.items {
		it.exchange, it.id = nil, ""
		items.Put(it)
	}
	clear(x.items)
	x.items, x.mistake, x.answered = x.items[:0], nil, nil
	exchanges.Put(x)
}

// start calls answered, perhaps before it returns, once finish may be called. The body must not change until then.
func (x *exchange) start(cluster *client.Client, route route, p parameters, body []byte, answered func()) {
	decoder := decoders.Get().(*jsonbody.Decoder)
	x.route, x.answered = route, answered
	x.pending.Store(1)
	bodies := [][]byte{body}
	if route == batchRoute {
		if bodies, x.mistake = decoder.Batch(body, maxBatchEvents); x.mistake != nil {
			bodies = nil
		}
	}
	for _, body := range bodies {
		it := items.Get().(*item)
		it.exchange, it.call.Strict, it.call.Timeout = x, p.strict, p.timeout
		x.items = append(x.items, it)
		x.pending.Add(1)
		if it.mistake = it.start(cluster, decoder, body); it.mistake != nil {
			x.endOne()
		}
	}
	decoders.Put(decoder)
	x.endOne()
}

func (x *exchange) endOne() {
	if x.pending.Add(-1) == 0 {
		x.answered()
	}
}

// finish appends the reply, and ends the exchange.
func (x *exchange) finish(dst []byte, rejected Rejected) (body []byte, status int) {
	defer x.release()
	rejected.note(x.mistake, x.route)
	for _, it := range x.items {
		rejected.note(cmp.Or(it.mistake, it.call.Reply.Mistake), x.route)
	}
	switch {
	case x.mistake != nil:
		dst, status = appendMistake(dst, x.mistake)
	case x.route == batchRoute:
		dst, status = x.appendResults(dst)
	default:
		dst, status = x.items[0].appendReply(dst)
	}
	return append(dst, '\n'), status
}

// appendResults answers a batch, whose events are each stored or turned down on their own.
func (x *exchange) appendResults(dst []byte) (body []byte, status int) {
	dst, status = append(dst, `{"results":[`...), http.StatusOK
	for _, it := range x.items {
		var own int
		if dst, own = it.appendReply(appendComma(dst)); own != http.StatusOK {
			status = http.StatusMultiStatus
		}
	}
	return append(dst, "]}"...), status
}

func (it *item) start(cluster *client.Client, decoder *jsonbody.Decoder, body []byte) error {
	if it.exchange.route == countsRoute {
		q, err := decoder.Query(body)
		if err != nil {
			return err
		}
		return cluster.StartCounts(&it.call, q)
	}
	e, err := decoder.Event(body)
	if err != nil {
		return err
	}
	it.id = e.ID
	return cluster.StartRecord(&it.call, e)
}

func (it *item) appendReply(dst []byte) (body []byte, status int) {
	switch reply := &it.call.Reply; {
	case it.mistake != nil:
		return appendMistake(dst, it.mistake)
	case reply.Mistake != nil:
		return appendMistake(dst, reply.Mistake)
	case it.exchange.route == countsRoute:
		return appendQueryReply(dst, reply), http.StatusOK
	case reply.Outcome != client.Stored:
		return appendEventReply(dst, it.id, reply), http.StatusServiceUnavailable
	default:
		return appendEventReply(dst, it.id, reply), http.StatusOK
	}
}
