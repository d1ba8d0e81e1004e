package driver

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"time"

	"example.com/velocity/internal/load/traffic"
)

const maxReplySize = 64 << 20

// An httpTransport speaks HTTP/1.1 on one connection. It doesn't use net/http's client, whose two extra goroutines and
// dozens of allocations for each request would show in the latency that is being measured.
type httpTransport struct {
	options *Options
	addrs   []string
	query   string
	decoder *replyDecoder

	conn          net.Conn
	in            *bufio.Reader
	request, body []byte
}

func newHTTPDriver(o Options, addrs []string, names names) Driver {
	query := fmt.Sprintf("?timeout_ms=%d&strict=%t", o.Timeout.Milliseconds(), o.Strict)
	return startWorkers(o, len(addrs), func(int) transport {
		return &httpTransport{
			options: &o, addrs: addrs, query: query, decoder: &replyDecoder{names: names}, in: bufio.NewReader(nil),
		}
	}, func() {})
}

func (t *httpTransport) close() {
	if t.conn != nil {
		_ = t.conn.Close() // nothing is waiting to be written
		t.conn = nil
	}
}

func (t *httpTransport) exchange(node int, batch []*Exchange) error {
	t.encode(t.addrs[node], batch)
	status, err := t.roundTrip(t.addrs[node])
	if err != nil {
		t.close()
		return err
	}
	switch {
	case status >= 400 && status < 500 && status != http.StatusTooManyRequests:
		return RejectedError{fmt.Sprintf("HTTP %d: %s", status, bytes.TrimSpace(t.body))}
	case len(batch) > 1:
		return t.decoder.batch(t.body, batch)
	}
	return t.decoder.single(t.body, &batch[0].Reply)
}

func (t *httpTransport) encode(host string, batch []*Exchange) {
	path := "/v1/events"
	switch first := &batch[0].Request; {
	case len(batch) > 1:
		path, t.body = "/v1/events/batch", appendBatch(t.body[:0], batch)
	case first.Class == traffic.Read:
		path, t.body = "/v1/counts", appendFields(append(t.body[:0], '{'), first)
	default:
		t.body = appendEvent(t.body[:0], first)
	}
	b := appendAll(t.request[:0], "POST ", path, t.query, " HTTP/1.1\r\nHost: ", host, "\r\nContent-Type: application/json\r\n")
	if t.options.Token != "" {
		b = appendAll(b, "Authorization: Bearer ", t.options.Token, "\r\n")
	}
	b = strconv.AppendInt(append(b, "Content-Length: "...), int64(len(t.body)), 10)
	t.request = append(append(b, "\r\n\r\n"...), t.body...)
}

// roundTrip sends t.request, and leaves the reply's body in t.body.
func (t *httpTransport) roundTrip(addr string) (status int, err error) {
	if t.conn == nil {
		if err := t.connect(addr); err != nil {
			return 0, err
		}
	}
	if err := t.conn.SetDeadline(time.Now().Add(t.options.Timeout + grace)); err != nil {
		return 0, err
	}
	if _, err := t.conn.Write(t.request); err != nil {
		return 0, err
	}
	status, length, err := t.readHead()
	if err != nil {
		return 0, err
	}
	if length < 0 {
		return status, t.readChunks()
	}
	t.body = slices.Grow(t.body[:0], length)[:length]
	_, err = io.ReadFull(t.in, t.body)
	return status, err
}

func (t *httpTransport) connect(addr string) (err error) {
	dialer := &net.Dialer{Timeout: t.options.Timeout + grace}
	var conn net.Conn
	if t.options.TLS != nil {
		conn, err = tls.DialWithDialer(dialer, "tcp", addr, t.options.TLS)
	} else {
		conn, err = dialer.Dial("tcp", addr)
	}
	if err == nil {
		t.conn = conn
		t.in.Reset(conn)
	}
	return err
}

// readHead reads up to the body, whose length is -1 if none is given.
func (t *httpTransport) readHead() (status, length int, err error) {
	const statusAt, lengthName = len("HTTP/1.1 "), "Content-Length:"
	line, err := t.in.ReadSlice('\n')
	if err != nil {
		return 0, 0, err
	}
	if len(line) < statusAt+3 {
		return 0, 0, fmt.Errorf("%q is not an HTTP status line", line)
	}
	status, err = strconv.Atoi(string(line[statusAt : statusAt+3]))
	for length = -1; err == nil && len(line) > len("\r\n"); {
		line, err = t.in.ReadSlice('\n')
		if len(line) > len(lengthName) && bytes.EqualFold(line[:len(lengthName)], []byte(lengthName)) {
			length, err = strconv.Atoi(string(bytes.TrimSpace(line[len(lengthName):])))
		}
	}
	if length > maxReplySize {
		return 0, 0, fmt.Errorf("a reply of %d bytes is too long", length)
	}
	return status, length, err
}

func (t *httpTransport) readChunks() (err error) {
	if t.body, err = io.ReadAll(io.LimitReader(httputil.NewChunkedReader(t.in), maxReplySize)); err != nil {
		return err
	}
	_, err = t.in.ReadSlice('\n') // the empty line after the last chunk
	return err
}

func appendBatch(dst []byte, batch []*Exchange) []byte {
	dst = append(dst, `{"events":[`...)
	for _, x := range batch {
		dst = append(appendEvent(dst, &x.Request), ',')
	}
	return append(dst[:len(dst)-1], "]}"...)
}

func appendEvent(dst []byte, q *traffic.Request) []byte {
	dst = appendAll(q.AppendID(append(dst, `{"id":"`...)), `","type":"`, q.Type.String(), `","time":`)
	return appendFields(append(strconv.AppendInt(dst, q.Time, 10), ','), q)
}

// appendFields ends a request's body.
func appendFields(dst []byte, q *traffic.Request) []byte {
	dst = append(dst, `"fields":{`...)
	separator := `"`
	for f := range traffic.FieldCount {
		if q.Present.Has(f) {
			dst = append(q.AppendValue(appendAll(dst, separator, f.String(), `":"`), f), '"')
			separator = `,"`
		}
	}
	return append(dst, "}}"...)
}

func appendAll(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = append(dst, text...)
	}
	return dst
}
