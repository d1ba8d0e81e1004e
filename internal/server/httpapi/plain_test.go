package httpapi

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http/httpguts"
)

const typicalHead = "POST /v1/events?strict=true HTTP/1.1\r\nhost: n1:7400\r\nAuthorization:  Bearer t \r\n" +
	"Connection: Keep-Alive\r\nTraceparent: 00-4b\r\nContent-Length: 2\r\n\r\n"

// notPlain has edits to typicalHead.
var notPlain = [][2]string{
	{"POST", "GET"}, {"POST", "\r\nPOST"}, {"HTTP/1.1", "HTTP/1.0"}, {"/v1/events", "/v1/explain"}, {"/v1/events", "http://n1/v1/events"},
	{"=true", "=t rue"}, {"host: n1:7400\r\n", ""}, {"Traceparent", "Host"}, {"Traceparent", "Authorization"}, {"Keep-Alive", "close"},
	{"Traceparent", "transfer-encoding"}, {"Traceparent", "Expect"}, {"Traceparent", "ORIGIN"}, {"Traceparent", "Sec-Fetch-Site"},
	{"Traceparent", " Traceparent"}, {"Traceparent", "Content-Length "}, {"Traceparent: 00-4b", "Content-Length: 2"},
	{"00-4b\r\n", "00-4b\n"}, {"00-4b", "00\r4b"}, {"00-4b", strings.Repeat("x", maxPlainHead)},
	{"Length: 2", "Length: +2"}, {"Length: 2", "Length: 0"}, {"Length: 2", "Length: 16385"}, {"Content-Length: 2\r\n", ""},
	{"Traceparent: 00-4b", "content-encoding: gzip"},
}

func TestOnlyAWholeAndUsualHeadIsPlain(t *testing.T) {
	var h head
	for size := range len(typicalHead) {
		if got := h.parse([]byte(typicalHead[:size])); got != unfinished {
			t.Errorf("the first %d bytes gave %v", size, got)
		}
	}
	if got := h.parse([]byte(typicalHead)); got != plain {
		t.Errorf("a usual head gave %v", got)
	}
	for _, edit := range notPlain {
		if got := h.parse([]byte(strings.Replace(typicalHead, edit[0], edit[1], 1))); got != other {
			t.Errorf("%.40q gave %v", edit, got)
		}
	}
}

// Two parsers that disagreed on where a request ends, or on who sent it, would let one be smuggled past the other.
func FuzzAPlainHeadMeansTheSameToNetHTTP(f *testing.F) {
	f.Add([]byte(typicalHead + "{}"))
	for _, edit := range notPlain {
		f.Add([]byte(strings.Replace(typicalHead, edit[0], edit[1], 1)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var h head
		if h.parse(input) != plain || !httpguts.ValidHostHeader(string(h.host)) {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(input))
		r, err := http.ReadRequest(reader)
		if err != nil {
			t.Fatal(err)
		}
		rest, _ := io.ReadAll(reader)
		if !isPlain(r) || len(rest) != len(input)-h.size || r.ContentLength != int64(h.bodySize) || routeOf(r.URL.Path) != h.route ||
			r.URL.RawQuery != string(h.query) || r.Host != string(h.host) || r.Header.Get("Authorization") != string(h.authorization) {
			t.Errorf("read %+v, and net/http %+v", h, r)
		}
	})
}
