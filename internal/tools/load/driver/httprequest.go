package driver

import (
	"fmt"
	"strconv"

	"example.com/velocity/internal/tools/load/traffic"
)

func httpQuery(o *Options) string {
	return fmt.Sprintf("?timeout_ms=%d&strict=%t", o.Timeout.Milliseconds(), o.Strict)
}

func (t *httpTransport) encode(host string, batch []*Exchange) {
	var path string
	path, t.body = appendBody(t.body[:0], batch)
	b := appendAll(t.request[:0], "POST ", path, t.query, " HTTP/1.1\r\nHost: ", host, "\r\nContent-Type: application/json\r\n")
	if t.options.Token != "" {
		b = appendAll(b, "Authorization: Bearer ", t.options.Token, "\r\n")
	}
	b = strconv.AppendInt(append(b, "Content-Length: "...), int64(len(t.body)), 10)
	t.request = append(append(b, "\r\n\r\n"...), t.body...)
}

// appendBody appends the body of a batch's request, and returns the path that takes it too.
func appendBody(dst []byte, batch []*Exchange) (path string, body []byte) {
	switch first := &batch[0].Request; {
	case len(batch) > 1:
		return "/v1/events/batch", appendBatch(dst, batch)
	case first.Class == traffic.Read:
		return "/v1/counts", appendFields(append(dst, '{'), first)
	default:
		return "/v1/events", AppendEvent(dst, first)
	}
}

func appendBatch(dst []byte, batch []*Exchange) []byte {
	dst = append(dst, `{"events":[`...)
	for _, x := range batch {
		dst = append(AppendEvent(dst, &x.Request), ',')
	}
	return append(dst[:len(dst)-1], "]}"...)
}

// AppendEvent appends the body that records a request's event.
func AppendEvent(dst []byte, q *traffic.Request) []byte {
	dst = appendAll(q.AppendID(append(dst, `{"id":"`...)), `","type":"`, q.Type.String(), `","time":`)
	return appendFields(append(strconv.AppendInt(dst, q.Time, 10), ','), q)
}

// appendFields ends a request's body.
func appendFields(dst []byte, q *traffic.Request) []byte {
	dst = append(dst, `"fields":{`...)
	separator := `"`
	for f, name := range q.Fields() {
		dst = append(q.AppendValue(appendAll(dst, separator, name, `":"`), f), '"')
		separator = `,"`
	}
	return append(dst, "}}"...)
}

func appendAll(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = append(dst, text...)
	}
	return dst
}
