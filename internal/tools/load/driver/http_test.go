package driver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/traffic"
)

const storedReply = `{"id":"x", "outcome":"stored", "duplicate":true, "as_of":"1970-01-01T00:00:01.250Z", "warnings":[{"field":"ip"}],
	"features":{"b":{"status":"ok","value":9007199254740993}, "new":{"status":"ok","value":null},
		"c":{"status":"unavailable","age_ms":5,"reason":"timeout"}}}`

var (
	testNames    = names{"a": 0, "b": 1, "c": 2}
	storedValues = []answer.Value{{}, {Status: answer.OK, Value: 1<<53 + 1}, {Status: answer.Unavailable, Reason: answer.Timeout}}
)

func serve(t *testing.T, handle http.HandlerFunc) (addr string) {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// sendAll sends that many requests at once, of which every fifth is a read.
func sendAll(count, batch int, addrs ...string) []Exchange {
	d, _ := newDriver(context.Background(), Options{Via: "http", Timeout: time.Minute, Connections: 1, Batch: batch}, addrs, testNames, startPollers) // it connects later
	defer d.Close()
	exchanges := make([]Exchange, count)
	var pending sync.WaitGroup
	pending.Add(count)
	for i := range exchanges {
		exchanges[i] = Exchange{Request: traffic.Request{Present: 1<<traffic.Card | 1<<traffic.IP}, Done: pending.Done}
		if i%5 == 4 {
			exchanges[i].Request.Class = traffic.Read
		}
		d.Bind(&exchanges[i])()
	}
	pending.Wait()
	return exchanges
}

func wantStored(t *testing.T, exchanges []Exchange) {
	t.Helper()
	for i := range exchanges {
		r := exchanges[i].Reply
		if r.Err != nil || r.Outcome != answer.Stored || !r.Duplicate || r.AsOf != 1250 || !slices.Equal(r.Values, storedValues) {
			t.Fatalf("reply %d is %+v", i, r)
		}
	}
}

func TestBatchesHoldOnlyEventsAndMayComeBackInChunks(t *testing.T) {
	wantStored(t, sendAll(200, 3, serve(t, func(w http.ResponseWriter, r *http.Request) {
		var body struct{ Events []struct{ ID string } }
		if err := json.NewDecoder(r.Body).Decode(&body); err != nil || len(body.Events) > 3 {
			t.Errorf("got %+v, %v", body, err)
		}
		w.(http.Flusher).Flush()
		if r.URL.Path != "/v1/events/batch" {
			fmt.Fprint(w, storedReply)
			return
		}
		fmt.Fprintf(w, `{"results":[%s]}`, strings.Join(slices.Repeat([]string{storedReply}, len(body.Events)), ","))
	})))
}

func TestAFailedNodeIsLeftForTheNext(t *testing.T) {
	dying := serve(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	wantStored(t, sendAll(50, 1, dying, serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, storedReply) })))
}

func TestBadRepliesAreErrors(t *testing.T) {
	for _, c := range []struct {
		status   int
		body     string
		rejected bool
	}{
		{http.StatusBadRequest, `{"error":{"code":"invalid_time"}}`, true},
		{http.StatusServiceUnavailable, `{"error":{"code":"overloaded"}}`, false},
		{http.StatusOK, storedReply[:len(storedReply)-20], false},
		{http.StatusOK, `{"features":{"a":{"status":"ok","value":1.5}}}`, false},
		{http.StatusBadGateway, `<html>`, false},
	} {
		err := sendAll(1, 1, serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.body)
		}))[0].Reply.Err
		if _, rejected := errors.AsType[RejectedError](err); err == nil || rejected != c.rejected {
			t.Errorf("%d %s gave %#v", c.status, c.body, err)
		}
	}
}

func TestABlockingCallerHangsUpOnALateReply(t *testing.T) {
	arrived, hungUp := make(chan struct{}, 1), make(chan struct{}, 1)
	addr := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		offer(arrived)
		_, _ = io.Copy(io.Discard, r.Body) // only then does the server watch the connection
		<-r.Context().Done()
		offer(hungUp)
	})
	// On a busy machine, a deadline may pass before the request is sent.
	for timeout := time.Millisecond; len(arrived) == 0; timeout *= 2 {
		d, err := newDriver(t.Context(), Options{Via: "http", Blocking: true, Timeout: timeout}, []string{addr}, testNames, nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(d.Close)
		done := make(chan struct{})
		x := Exchange{Done: func() { close(done) }}
		d.Bind(&x)()
		if <-done; !errors.Is(x.Reply.Err, context.DeadlineExceeded) {
			t.Fatalf("the reply is %+v", x.Reply)
		}
	}
	<-hungUp
}

func offer(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func TestHTTPAllocatesNothingToEncodeOrDecode(t *testing.T) {
	transport := httpTransport{options: &Options{}, decoder: replyDecoder{names: testNames}}
	batch, body := []*Exchange{{Request: traffic.Request{Present: 0xff}}}, []byte(storedReply)
	allocations := testing.AllocsPerRun(100, func() {
		transport.encode("host", batch)
		if err := transport.decoder.single(body, &batch[0].Reply); err != nil {
			t.Fatal(err)
		}
	})
	if allocations != 0 {
		t.Errorf("a request makes %v allocations", allocations)
	}
}
