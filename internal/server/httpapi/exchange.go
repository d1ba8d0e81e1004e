package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/coordinator/jsonbody"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/server/account"
)

const (
	maxBatchEvents = 1000
	maxBatchBody   = 1 << 20

	resultsStart, resultsEnd = `{"results":[`, "]}"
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

// An exchange turns the body of one request into that of its reply, and is reused for the next.
type exchange struct {
	account  *account.Account
	held     account.Hold
	body     []byte // a copy of the request's, if its buffer was about to be reused
	route    route
	repeated bool
	mistake  error // in a batch as a whole
	pending  atomic.Int32
	answered func()

	// Most requests have one item. It lies here with its list, so that the reply needn't follow pointers through cold memory.
	items []*item
	room  [1]*item
	first item
}

// An item is one event or read.
type item struct {
	exchange *exchange
	id       string
	mistake  error
	call     client.Call
}

var (
	exchanges = sync.Pool{New: func() any {
		x := new(exchange)
		x.items, x.first.call.Done = x.room[:0], x.first.end
		return x
	}}
	decoders = sync.Pool{New: func() any { return new(jsonbody.Decoder) }}
	items    = sync.Pool{New: func() any {
		it := new(item)
		it.call.Done = it.end
		return it
	}}
)

func newExchange() *exchange { return exchanges.Get().(*exchange) }

func (x *exchange) release() {
	for _, it := range x.items {
		it.exchange, it.id = nil, ""
		if it != &x.first {
			items.Put(it)
		}
	}
	clear(x.items)
	x.items, x.mistake, x.answered, x.account, x.held = x.items[:0], nil, nil, nil, account.Hold{}
	exchanges.Put(x)
}

// start decodes a body and starts its calls. It calls answered once finish may be called, which may be before it returns. The
// body must not change until then.
// paid says that the request's memory was charged before it was read.
func (x *exchange) start(payer *account.Account, route route, p parameters, body []byte, paid bool, answered func()) {
	decoder := x.begin(payer, route, p, answered)
	if route != batchRoute {
		x.startItems(decoder, [][]byte{body}, p)
		return
	}
	bodies, err := decoder.Batch(body, maxBatchEvents)
	if x.mistake = err; err != nil || paid || x.charge(len(bodies)) {
		x.startItems(decoder, bodies, p)
		return
	}
	go x.startLater(decoder, bodies, p)
}

// begin returns the decoder for startItems, which must follow.
func (x *exchange) begin(payer *account.Account, route route, p parameters, answered func()) *jsonbody.Decoder {
	x.account, x.route, x.repeated, x.answered = payer, route, p.repeated, answered
	x.pending.Store(1)
	return decoders.Get().(*jsonbody.Decoder)
}

// startWithCopy is start for a small body that is about to be overwritten.
func (x *exchange) startWithCopy(payer *account.Account, route route, p parameters, body []byte, answered func()) {
	x.body = append(x.body[:0], body...)
	x.start(payer, route, p, x.body, false, answered)
}

func (x *exchange) startLater(decoder *jsonbody.Decoder, bodies [][]byte, p parameters) {
	began := time.Now()
	p.timeout = x.awaitMemory(len(bodies), p.timeout)
	p.stampAge.Duration += time.Since(began)
	x.account.Client.Together(func() { x.startItems(decoder, bodies, p) })
}

func (x *exchange) startItems(decoder *jsonbody.Decoder, bodies [][]byte, p parameters) {
	if x.mistake != nil {
		bodies = nil
	}
	for i, body := range bodies {
		it := &x.first
		if i > 0 {
			it = items.Get().(*item)
		}
		it.exchange, it.call.Strict, it.call.Timeout, it.call.Waited = x, p.strict, p.timeout, p.waited
		x.items = append(x.items, it)
		x.pending.Add(1)
		if it.mistake = it.start(x.account.Client, decoder, body, p.stampAge); it.mistake != nil {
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

// wasShed reports, before finish, that the request was one call, and that an overload left it with no value.
func (x *exchange) wasShed() bool {
	if len(x.items) != 1 || x.first.mistake != nil {
		return false
	}
	reply := &x.first.call.Reply
	isOther := func(f client.Feature) bool { return f.Reason != client.Overloaded }
	return reply.Outcome != client.Stored && len(reply.Features) > 0 && !slices.ContainsFunc(reply.Features, isOther)
}

// finish appends the reply, and ends the exchange. What it held is to be ended once the reply has left.
func (x *exchange) finish(dst []byte) (body []byte, status int, held account.Hold) {
	defer x.release()
	x.fetchReply()
	if errors.Is(x.mistake, ErrNoMemory) {
		return append(appendError(dst, "overloaded", "", ErrNoMemory.Error()), '\n'), http.StatusServiceUnavailable, x.held
	}
	x.account.Reject(x.mistake, x.route != countsRoute)
	for _, it := range x.items {
		x.account.Reject(cmp.Or(it.mistake, it.call.Reply.Mistake), x.route != countsRoute)
	}
	switch {
	case x.mistake != nil:
		dst, status = appendMistake(dst, x.mistake)
	case x.route == batchRoute:
		dst, status = x.appendResults(dst)
	default:
		dst, status = x.items[0].appendReply(dst)
	}
	return append(dst, '\n'), status, x.held
}

// fetchReply asks for the first item's reply all at once. Another core has often just written it.
func (x *exchange) fetchReply() {
	var lines prefetch.List
	const replyAt = unsafe.Offsetof(x.first) + unsafe.Offsetof(x.first.call) + unsafe.Offsetof(x.first.call.Reply)
	lines.WriteSpan(prefetch.Head(x, replyAt+unsafe.Sizeof(client.Reply{})))
	lines.Issue()
	lines.ReadSpan(prefetch.Elements(x.first.call.Reply.Features))
	lines.ReadBytes(x.body[:min(len(x.body), prefetch.LineSize)]) // where the id usually is
	lines.Issue()
}

// appendResults answers a batch, whose events are each stored or turned down on their own.
func (x *exchange) appendResults(dst []byte) (body []byte, status int) {
	dst, status = append(dst, resultsStart...), http.StatusOK
	for i, it := range x.items {
		if i == 1 { // the rest are much like the first, and growing by steps would leave four times their size in garbage
			dst = slices.Grow(dst, len(x.items)*len(dst)*9/8)
		}
		var own int
		if dst, own = it.appendReply(appendComma(dst)); own != http.StatusOK {
			status = http.StatusMultiStatus
		}
	}
	return append(dst, resultsEnd...), status
}

func (it *item) start(cluster *client.Client, decoder *jsonbody.Decoder, body []byte, age stampAge) error {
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
	if it.id = e.ID; age.given {
		intake.AgeStamp(e, age.Duration, age.queuedFor)
	}
	return cluster.StartRecord(&it.call, e)
}

func (it *item) end(*client.Call) { it.exchange.endOne() }

func (it *item) appendReply(dst []byte) (body []byte, status int) {
	switch reply := &it.call.Reply; {
	case it.mistake != nil:
		return appendMistake(dst, it.mistake)
	case reply.Mistake != nil:
		return appendMistake(dst, reply.Mistake)
	case it.exchange.route == countsRoute:
		return appendQueryReply(dst, reply), http.StatusOK
	case reply.Outcome != client.Stored:
		reply.Outcome = account.OutcomeOfAll(reply.Outcome, it.exchange.repeated)
		return appendEventReply(dst, it.id, reply), http.StatusServiceUnavailable
	default:
		return appendEventReply(dst, it.id, reply), http.StatusOK
	}
}
