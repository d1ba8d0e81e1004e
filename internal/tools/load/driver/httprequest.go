package driver

import (
	"strconv"

	"example.com/velocity/internal/tools/load/traffic"
)

func (t *httpTransport) encode(host string, batch []*Exchange) {
	path := "/v1/events"
	switch first := &batch[0].Request; {
	case len(batch) > 1:
		path, t.body = "/v1/events/batch", appendBatch(t.body[:0], batch)
	case first.Class == traffic.Read:
		path, t.body = "/v1/counts", appendFields(append(t.body[:0], '{'), first)
	default:
		t.body = AppendEvent(t.body[:0], first)
	}
	b := appendAll(t.request[:0], "POST ", path, t.query, " HTTP/1.1\r\nHost: ", host, "\r\nContent-Type: application/json\r\n")
	if t.options.Token != "" {
		b = appendAll(b, "Authorization: Bearer ", t.options.Token, "\r\n")
	}
	b = strconv.AppendInt(append(b, "Content-Length: "...), int64(len(t.body)), 10)
	t.request = append(append(b, "\r\n\r\n"...), t.body...)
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
