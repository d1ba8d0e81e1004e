package httpapi_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/stream"
)

// A rig is net/http and Express, as a node joins them. It is their listener too.
type rig struct {
	net.Listener
	caller   *account.Account
	express  *httpapi.Express
	fronts   *realhost.Fronts
	refusals atomic.Pointer[stream.Trickle]
	accepted chan net.Conn
	slowly   atomic.Int32 // requests that net/http served
	returned atomic.Int64 // bytes that Express read and gave back
}

type rigConn struct {
	net.Conn
	rig    *rig
	unread []byte
}

func (c *rigConn) Socket() *stream.Socket { return c.Conn.(*stream.Socket) }

func (c *rigConn) Thread() host.Rounds { return c.rig.fronts.Next() }

func (c *rigConn) Admit(_, authorization string, write bool) *account.Account {
	if authorization == "reader" && write {
		return nil
	}
	return c.rig.caller
}

func (c *rigConn) Trickle() *stream.Trickle { return c.rig.refusals.Load() }

func (*rigConn) SetIdle(bool) {}

func (c *rigConn) Return(unread []byte, _ time.Time) {
	c.rig.returned.Add(int64(len(unread)))
	c.unread = append(unread, c.unread...)
	c.rig.accepted <- c
}

func (c *rigConn) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (r *rig) Accept() (net.Conn, error) {
	if conn, open := <-r.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func newRig(t *testing.T, cluster *apitest.Cluster, timeout time.Duration) *rig {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(t, err)
	r := &rig{Listener: listener, caller: &account.Account{Client: cluster.Client()}, accepted: make(chan net.Conn)}
	r.fronts = must.Get(realhost.StartFronts())
	t.Cleanup(r.fronts.Close)
	r.express = httpapi.NewExpress(httpapi.ExpressOptions{
		Caller: func(c net.Conn) httpapi.Caller { return c.(*rigConn) }, ReadTimeout: timeout, IdleTimeout: timeout,
		Age: account.ConnectionAge,
	})
	handler := httpapi.New(func(*http.Request) *account.Account { return r.caller }, r.express)
	go http.Serve(r, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) { //nolint:errcheck // ends with the test
		r.slowly.Add(1)
		handler.ServeHTTP(w, request)
	}))
	t.Cleanup(func() {
		r.express.Drain()
		r.express.Shutdown(t.Context())
		close(r.accepted)
	})
	return r
}

type caller struct {
	*net.TCPConn
	t       *testing.T
	replies *bufio.Reader
}

// connect returns a connection that Express has taken over.
func (r *rig) connect(t *testing.T) caller {
	conn, err := net.Dial("tcp", r.Addr().String())
	must.Succeed(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	must.Succeed(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	served, err := r.Listener.Accept()
	must.Succeed(t, err)
	r.accepted <- &rigConn{Conn: stream.NewSocket(served), rig: r}
	c := caller{conn.(*net.TCPConn), t, bufio.NewReader(conn)}
	for _, id := range []string{"first", "second"} {
		c.send(event(id))
		c.expect(http.StatusOK, id)
	}
	return c
}

func post(target, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: n1\r\n%sContent-Length: %d\r\n\r\n%s", target, headers, len(body), body)
}

func event(id string) string {
	return post("/v1/events", "", strings.Replace(auth, `"a"`, `"`+id+`"`, 1))
}

func (c caller) send(text string) {
	if _, err := io.WriteString(c, text); err != nil {
		c.t.Error(err)
	}
}

func (c caller) expect(status int, part string) (last bool) {
	c.t.Helper()
	response, err := http.ReadResponse(c.replies, nil)
	must.Succeed(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must.Succeed(c.t, err)
	if response.StatusCode != status || !strings.Contains(string(body), part) || response.Header.Get("Date") == "" {
		c.t.Fatalf("got %d %v %.200s, want %d with %s", response.StatusCode, response.Header, body, status, part)
	}
	return response.Close
}

func (c caller) expectEnd() {
	c.t.Helper()
	if _, err := c.replies.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Errorf("the connection is still open: %v", err)
	}
}

func answerLater(call *coordinator.Call) { go call.Done() }

func TestAConnectionMovesBetweenExpressAndNetHTTP(t *testing.T) {
	r := newRig(t, &apitest.Cluster{Answer: answerLater}, time.Minute)
	c := r.connect(t)
	for _, step := range []struct {
		request, part string
		status        int
		slowly        int32
	}{
		{post("/v1/counts", "Authorization: reader\r\n", `{}`), "as_of", 200, 0},
		{post("/v1/events?strict=true", "X-Request-Id: 1\r\n", `{]`), "invalid_json", 400, 0},
		{post("/v1/events", "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n", auth), "stored", 200, 0},
		{post("/v1/events/batch", "", `{"events": [7, `+auth+`]}`), "stored", 207, 0},
		{post("/v1/events", "Authorization: reader\r\n", auth), "stored", 200, 1},
		{event("e1"), "e1", 200, 0},
		{post("/v1/events", "", auth+strings.Repeat(" ", 30_000)), "stored", 200, 1},
		{event("e2"), "e2", 200, 1},
		{post("/v1/events?stict=true", "", auth), "invalid_parameter", 400, 1},
		{"GET /v1/openapi.yaml HTTP/1.1\r\nHost: n1\r\n\r\n", "openapi", 200, 1},
		{event("e3"), "e3", 200, 1},
		{"POST /v1/counts HTTP/1.1\r\nHost: n1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n", "as_of", 200, 1},
	} {
		before := r.slowly.Load()
		c.send(step.request)
		c.expect(step.status, step.part)
		if got := r.slowly.Load() - before; got != step.slowly {
			t.Errorf("net/http served %d requests for %.70q", got, step.request)
		}
	}
}

func TestARequestMayComeAByteAtATimeAndBeTheLast(t *testing.T) {
	c := newRig(t, &apitest.Cluster{Answer: answerLater}, time.Minute).connect(t)
	for _, b := range event("e1") {
		c.send(string(b))
		time.Sleep(100 * time.Microsecond)
	}
	c.send(event("e2"))
	must.Succeed(t, c.CloseWrite())
	c.expect(http.StatusOK, "e1")
	c.expect(http.StatusOK, "e2")
	c.expectEnd()
}

func TestPipelinedRequestsAreAnsweredInOrderThoughTheCallerReadsLate(t *testing.T) {
	const requests = 300
	batch := strings.Repeat(auth+",", 100) // the replies to all of these overfill the sockets
	for _, cluster := range []*apitest.Cluster{{}, {Answer: answerLater}} {
		c := newRig(t, cluster, time.Minute).connect(t)
		var sending sync.WaitGroup
		sending.Go(func() {
			for i := range requests {
				c.send(post("/v1/events/batch", "", fmt.Sprintf(`{"events": [%s{"id": "e%d.", "type": "auth"}]}`, batch, i)))
			}
		})
		time.Sleep(300 * time.Millisecond)
		for i := range requests {
			c.expect(http.StatusOK, fmt.Sprintf("e%d.", i))
		}
		sending.Wait()
	}
}

func TestManyConnectionsAtOnceEachGetTheirOwnReplies(t *testing.T) {
	r := newRig(t, &apitest.Cluster{Answer: answerLater}, time.Minute)
	callers := make([]caller, 100)
	for i := range callers {
		callers[i] = r.connect(t)
	}
	for round := range 20 {
		for i, c := range callers {
			c.send(event(fmt.Sprintf("e%d-%d.", round, i)))
		}
		for i, c := range callers {
			c.expect(http.StatusOK, fmt.Sprintf("e%d-%d.", round, i))
		}
	}
}

func TestIdleAndSlowCallersAreCutOff(t *testing.T) {
	r := newRig(t, new(apitest.Cluster), time.Second)
	idle, slow := r.connect(t), r.connect(t)
	slow.send(event("e1")[:50])
	idle.expectEnd()
	slow.expectEnd()
}

func TestDrainingEndsEachConnectionWithItsNextReply(t *testing.T) {
	var holding atomic.Bool
	held := make(chan *coordinator.Call, 2)
	r := newRig(t, &apitest.Cluster{Answer: func(call *coordinator.Call) {
		if holding.Load() {
			held <- call
		} else {
			call.Done()
		}
	}}, time.Minute)
	idle, resting, busy, stuck := r.connect(t), r.connect(t), r.connect(t), r.connect(t)
	holding.Store(true)
	busy.send(event("e1"))
	call := <-held
	stuck.send(event("e2"))
	<-held

	r.express.Drain()
	holding.Store(false)
	resting.send(event("e3"))
	call.Done()
	if !busy.expect(http.StatusOK, "e1") || !resting.expect(http.StatusOK, "e3") {
		t.Error("the last reply doesn't say that it is")
	}
	busy.expectEnd()
	resting.expectEnd()
	late, cancel := context.WithCancel(t.Context())
	cancel()
	r.express.Shutdown(late)
	idle.expectEnd()
	stuck.expectEnd()
}

func TestShutdownClosesAnIdleConnectionWithoutWaiting(t *testing.T) {
	r := newRig(t, &apitest.Cluster{Answer: func(call *coordinator.Call) { call.Done() }}, time.Hour)
	idle := r.connect(t)
	r.express.Drain()
	r.express.Shutdown(t.Context())
	idle.expectEnd()
}

func TestAnOldConnectionEndsWithAReplySoThatItsCallerIsBalancedAgain(t *testing.T) {
	r := newRig(t, new(apitest.Cluster), time.Hour)
	r.express.Age = func() time.Duration { return 0 }
	r.connect(t).expectEnd()
}

func TestAStampIsJudgedByItsAge(t *testing.T) {
	c := newRig(t, &apitest.Cluster{}, time.Minute).connect(t)
	for range 2 { // a connection's first request goes through net/http
		for _, step := range []struct {
			ago    time.Duration
			age    string
			status int
			part   string
		}{
			{time.Minute, "0", 503, `"outcome":"refused","duplicate":false,"as_of"`},
			{-30 * time.Second, "0", 503, `"reason":"clock_skew"`},
			{time.Minute, "90000", 503, `"reason":"clock_skew"`},
			{time.Minute, "60900", 200, `"outcome":"stored"`},
			{time.Minute, "", 200, `"outcome":"stored"`},
			{time.Minute, "-1", 400, "invalid_parameter"},
		} {
			header := ""
			if step.age != "" {
				header = "stamp-age-ms: " + step.age + "\r\n"
			}
			c.send(post("/v1/events", header, fmt.Sprintf(`{"id":"a","type":"auth","stamp":%d,"fields":{"card":"c"}}`, time.Now().Add(-step.ago).UnixMilli())))
			c.expect(step.status, step.part)
		}
	}
}

func TestAPipelinedStampIsAllowedItsWaitBehindOthers(t *testing.T) {
	const wait = 1500 * time.Millisecond
	stamped := func(ago time.Duration) string {
		return post("/v1/events", "stamp-age-ms: 0\r\n", fmt.Sprintf(`{"id":"a","type":"auth","stamp":%d,"fields":{"card":"c"}}`, time.Now().Add(-ago).UnixMilli()))
	}
	for name, before := range map[string]string{"behind an express request": "", "behind one of net/http": post("/v1/nothing", "", "")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			slow := make(chan func(), 1)
			c := newRig(t, &apitest.Cluster{Answer: func(call *coordinator.Call) {
				if call.Strict {
					slow <- call.Done
				} else {
					call.Done()
				}
			}}, time.Minute).connect(t)
			c.send(before + post("/v1/events?strict=true", "", auth))
			if before != "" {
				c.expect(http.StatusNotFound, "")
			}
			answer := <-slow
			c.send(stamped(0))
			time.Sleep(wait)
			c.send(stamped(0))
			answer()
			for range 3 {
				c.expect(http.StatusOK, `"outcome":"stored"`)
			}
			c.send(stamped(wait))
			c.expect(http.StatusServiceUnavailable, "clock_skew")
		})
	}
}
