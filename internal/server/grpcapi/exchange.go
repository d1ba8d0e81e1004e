package grpcapi

import (
	"cmp"
	"sync"
	"time"
	"unsafe"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/platform/prefetch"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/h2"
)

// wayBack is kept from a caller's deadline, since timers are up to a millisecond late, and the deadline was
// set before the request travelled. A reply that misses it is thrown away.
const wayBack = 2 * time.Millisecond

var errNoRequest = intake.Errorf(intake.InvalidRequest, "request", "request must be a record or counts")

// An exchange holds all that one request needs, and is reused for the next.
type exchange struct {
	conn    *h2.Conn
	account *account.Account
	owner   interface{ answered(*exchange) }
	onDone  func()
	cost    int64 // of a stream's credit

	kind     requestKind
	repeated bool
	tag      uint64
	id       []byte
	mistake  error
	call     client.Call
}

var exchanges sync.Pool

func newExchange() *exchange {
	if x, reused := exchanges.Get().(*exchange); reused {
		return x
	}
	x := new(exchange)
	x.onDone, x.call.Done = x.end, func(*client.Call) { x.conn.Post(x.onDone) }
	return x
}

// start has finished with the request when it returns. The connection's thread gives owner the exchange, perhaps before then.
func (t *terms) start(conn *h2.Conn, r *request, owner interface{ answered(*exchange) }, cost int64) {
	x := newExchange()
	x.cost = cost
	x.conn, x.account, x.owner, x.kind, x.tag, x.mistake = conn, t.account, owner, r.kind, r.tag, nil
	x.id = append(x.id[:0], r.id[:min(len(r.id), intake.MaxID)]...)
	x.call.Strict, x.call.Timeout = r.strict, cmp.Or(time.Duration(r.timeoutMS)*time.Millisecond, client.DefaultTimeout)
	x.call.Waited, x.repeated = conn.Waited(), t.repeated
	if t.deadline != 0 {
		x.call.Timeout = min(x.call.Timeout, timeoutWithin(t.deadline-conn.Thread().Now()))
	}
	if err := x.submit(r); err != nil {
		x.mistake = err // which may point into the message
		x.end()
	}
}

func timeoutWithin(left time.Duration) time.Duration { return max(left-min(left/2, wayBack), 1) }

func (x *exchange) submit(r *request) (err error) {
	switch r.kind {
	case noRequest:
		return errNoRequest
	case countsRequest:
		r.query = client.Query{Fields: r.fields, Features: r.features, Windows: r.windows}
		return x.account.Client.StartCounts(&x.call, &r.query)
	}
	r.event = client.Event{ID: r.id, Type: r.typ, Fields: r.fields, Features: r.features, Windows: r.windows}
	if r.hasTime {
		r.event.Time, err = intake.FromMillis(r.timeMS)
	}
	if err != nil {
		return err
	}
	return x.account.Client.StartRecord(&x.call, &r.event)
}

// fetchReply asks for the reply all at once. Another core has often just written it.
func (x *exchange) fetchReply() {
	var lines prefetch.List
	lines.WriteSpan(prefetch.Head(x, unsafe.Offsetof(x.call)+unsafe.Offsetof(x.call.Reply)+unsafe.Sizeof(client.Reply{})))
	lines.Issue()
	lines.ReadSpan(prefetch.Elements(x.call.Reply.Features))
	lines.ReadBytes(x.id)
	lines.Issue()
}

func (x *exchange) end() {
	x.fetchReply()
	x.mistake = cmp.Or(x.mistake, x.call.Reply.Mistake)
	x.call.Reply.Outcome = account.OutcomeOfAll(x.call.Reply.Outcome, x.repeated)
	x.account.Reject(x.mistake, x.kind == recordRequest)
	x.owner.answered(x)
	if x.kind == countsRequest {
		x.conn.Hurry()
	}
	x.conn, x.account, x.owner = nil, nil, nil
	exchanges.Put(x)
}
