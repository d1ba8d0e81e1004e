package httpapi

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/api/jsonbody"
	"example.com/velocity/internal/request/intake"
)

const maxBody = jsonbody.MaxSize

// An exchange holds all that one request needs, and is reused for the next.
type exchange struct {
	body    bytes.Buffer
	decoder jsonbody.Decoder
	reply   []byte
	call    client.Call
	id      string
	pending sync.WaitGroup
}

var exchanges = sync.Pool{New: func() any {
	x := new(exchange)
	x.call.Done = func(*client.Call) { x.pending.Done() }
	return x
}}

func newExchange() *exchange {
	x := exchanges.Get().(*exchange)
	x.body.Reset()
	x.reply, x.call.Strict, x.call.Timeout = x.reply[:0], false, 0
	return x
}

// release keeps the exchange for reuse, unless a large batch has grown its buffers.
func (x *exchange) release() {
	if x.body.Cap()+cap(x.reply) <= 4*maxBody {
		exchanges.Put(x)
	}
}

func (x *exchange) receive(w http.ResponseWriter, r *http.Request, limit int64) error {
	if err := x.setParameters(r.URL.RawQuery); err != nil {
		return err
	}
	if r.ContentLength > limit {
		return tooLarge(limit)
	}
	if _, err := x.body.ReadFrom(http.MaxBytesReader(w, r.Body, limit)); err != nil {
		if over, ok := errors.AsType[*http.MaxBytesError](err); ok {
			return tooLarge(over.Limit)
		}
		return intake.Errorf(intake.InvalidJSON, "", "the body was cut short, or came too slowly")
	}
	return nil
}

func tooLarge(limit int64) error {
	return intake.Errorf(intake.TooLarge, "", "the body is over %d KiB", limit>>10)
}

// setParameters refuses a name that it doesn't know, since a mistyped "strict" would silently weaken the answer.
func (x *exchange) setParameters(query string) error {
	for parameter := range strings.SplitSeq(query, "&") {
		name, escaped, _ := strings.Cut(parameter, "=")
		value, _ := url.QueryUnescape(escaped) // a bad escape gives "", which no parameter takes
		switch name {
		case "":
		case "strict":
			strict, err := strconv.ParseBool(value)
			if err != nil {
				return intake.Errorf(intake.InvalidParameter, name, "strict must be true or false")
			}
			x.call.Strict = strict
		case "timeout_ms":
			millis, err := strconv.ParseUint(value, 10, 32)
			if err != nil || millis == 0 {
				return intake.Errorf(intake.InvalidParameter, name, "timeout_ms must be a whole number of milliseconds, 1 or more")
			}
			x.call.Timeout = time.Duration(millis) * time.Millisecond
		default:
			return intake.Errorf(intake.InvalidParameter, name, "unknown parameter %q; the parameters are strict and timeout_ms",
				intake.Clip(name))
		}
	}
	return nil
}

func (x *exchange) record(cluster *client.Client) (status int, err error) {
	if err := x.startRecord(cluster, x.body.Bytes()); err != nil {
		return 0, err
	}
	x.reply, status = x.finishRecord(x.reply)
	return status, nil
}

func (x *exchange) startRecord(cluster *client.Client, body []byte) error {
	e, err := x.decoder.Event(body)
	if err != nil {
		return err
	}
	x.id = e.ID
	return x.start(func() error { return cluster.StartRecord(&x.call, e) })
}

// finishRecord waits for the event's reply and appends it.
func (x *exchange) finishRecord(dst []byte) (body []byte, status int) {
	x.pending.Wait()
	status = http.StatusOK
	if x.call.Reply.Outcome != client.Stored {
		status = http.StatusServiceUnavailable
	}
	return appendEventReply(dst, x.id, &x.call.Reply), status
}

func (x *exchange) read(cluster *client.Client) (status int, err error) {
	q, err := x.decoder.Query(x.body.Bytes())
	if err != nil {
		return 0, err
	}
	if err := x.start(func() error { return cluster.StartCounts(&x.call, q) }); err != nil {
		return 0, err
	}
	x.pending.Wait()
	x.reply = appendQueryReply(x.reply, &x.call.Reply)
	return http.StatusOK, nil
}

// start counts the call as pending, unless it is turned down.
func (x *exchange) start(submit func() error) error {
	x.pending.Add(1)
	err := submit()
	if err != nil {
		x.pending.Done()
	}
	return err
}
