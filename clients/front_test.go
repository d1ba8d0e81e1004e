package clients

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

// fronts are two HTTP servers before the proxy. They note what a library sends, and stage the faults that a real
// server has only rarely or after minutes. They answer a connection's greeting themselves.
type fronts struct {
	proxy   string
	servers map[string]*httptest.Server

	mu                  sync.Mutex
	modes               map[string]string
	modeChanged         chan struct{}
	connections, closed int
	idle                map[net.Conn]bool
	unanswered          map[string]bool // the callers' addresses of connections that have yet to get a reply
	mostUnanswered      int
	events              []sentEvent   // since a mode was last set
	crowded             chan struct{} // is closed once a crowd of dials is in flight
}

// crowdOfDials is more than a library has in flight to an address that is stalled.
const crowdOfDials = 12

type sentEvent struct {
	stamp   string
	age     string
	timeout int
	strict  bool
}

func startFronts(tb testing.TB, proxy string) *fronts {
	f := &fronts{proxy: proxy, servers: map[string]*httptest.Server{}, modes: map[string]string{}, modeChanged: make(chan struct{})}
	f.idle, f.unanswered, f.crowded = map[net.Conn]bool{}, map[string]bool{}, make(chan struct{})
	for _, name := range []string{"front0", "front1"} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.serve(name, w, r) }))
		server.Config.ConnState = f.noteConnection
		server.Start()
		tb.Cleanup(func() {
			f.setMode(name, "pass")
			server.Close()
		})
		f.servers[name] = server
	}
	return f
}

func (f *fronts) noteConnection(conn net.Conn, state http.ConnState) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.idle, conn); state == http.StateIdle {
		f.idle[conn] = true
	}
	if state == http.StateNew {
		f.connections++
		f.unanswered[conn.RemoteAddr().String()] = true
		if len(f.unanswered) == crowdOfDials && f.mostUnanswered < crowdOfDials {
			close(f.crowded)
		}
		f.mostUnanswered = max(f.mostUnanswered, len(f.unanswered))
	}
	if state == http.StateClosed {
		f.closed++
	}
}

// closeIdle closes a library's two spare connections, once both have had their greetings answered.
// One that closed during its greeting would be a failure to connect, after which a library waits before it dials again.
func (f *fronts) closeIdle() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.idle) < 2 {
		return fmt.Errorf("only %d connections are idle", len(f.idle))
	}
	for conn := range f.idle {
		_ = conn.Close()
	}
	return nil
}

// deafen has an address ignore dials, as a dead machine does, by filling a listener's backlog.
func deafen(tb testing.TB, addr string) error {
	listener, err := net.Listen("tcp", addr) //nolint:noctx // it doesn't wait
	if err != nil {
		return err
	}
	tb.Cleanup(func() { _ = listener.Close() })
	shortened := must.Get(listener.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { err = syscall.Listen(int(fd), 0) })
	if filler, err := net.DialTimeout("tcp", addr, time.Second); err == nil { //nolint:noctx // it has a timeout
		tb.Cleanup(func() { _ = filler.Close() })
	}
	return errors.Join(shortened, err)
}

func (f *fronts) setMode(name, mode string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.modes[name] = mode
	f.events = nil
	close(f.modeChanged)
	f.modeChanged = make(chan struct{})
}

// report gives the number of connections, the most dials at once, the number of events and of their different times, the
// range of their timeouts, and the last one's Stamp-Age-Ms.
func (f *fronts) report() words {
	f.mu.Lock()
	defer f.mu.Unlock()
	var timeouts []int
	stamps, strict := map[string]bool{}, 0
	for _, e := range f.events {
		timeouts = append(timeouts, e.timeout)
		stamps[e.stamp] = true
		if e.strict {
			strict++
		}
	}
	report := fmt.Sprintf("connections=%d closed=%d events=%d strict=%d times=%d", f.connections, f.closed, len(f.events), strict, len(stamps))
	report += fmt.Sprintf(" open=%d idle=%d dials=%d", f.connections-f.closed, len(f.idle), f.mostUnanswered)
	if len(timeouts) > 0 {
		report += " age=" + f.events[len(f.events)-1].age
		report += fmt.Sprintf(" shortest=%d longest=%d", slices.Min(timeouts), slices.Max(timeouts))
	}
	return parseWords(report)
}

// note returns the mode for a request, and a channel that is closed when that changes.
func (f *fronts) note(name string, r *http.Request, body []byte) (mode string, changed <-chan struct{}) {
	var request struct {
		Stamp  json.RawMessage
		Fields map[string]any
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if json.Unmarshal(body, &request) == nil && len(request.Fields) == 0 {
		switch f.modes[name] {
		case "drain":
			return "last_greeting", nil
		case "hang_one_greeting":
			f.modes[name] = "pass"
			return "hang", f.modeChanged
		case "stall", "await_dials":
			return f.modes[name], f.modeChanged
		}
		return "greeting", nil
	}
	if query := r.URL.Query(); r.URL.Path == "/v1/events" {
		timeout, _ := strconv.Atoi(query.Get("timeout_ms"))
		f.events = append(f.events, sentEvent{string(request.Stamp), r.Header.Get("Stamp-Age-Ms"), timeout, query.Get("strict") == "true"})
	}
	if mode = f.modes[name]; mode == "drop_once" {
		f.modes[name] = "pass"
	}
	return mode, f.modeChanged
}

func (f *fronts) serve(name string, w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	mode, changed := f.note(name, r, body)
	switch mode {
	case "hang", "stall": // the second holds greetings too
		<-changed
	case "await_dials":
		select {
		case <-f.crowded:
		case <-changed:
		}
	case "slow_way":
		time.Sleep(300 * time.Millisecond)
	}
	status, reply := cannedReply(mode)
	if status == 0 {
		status, reply = f.forward(r, body)
	}
	if mode == "balanced_mistake" { // a balancer's first try was served, and its second came too late for the window
		status, reply = cannedReply("mistake")
	}
	f.mu.Lock()
	delete(f.unanswered, r.RemoteAddr)
	f.mu.Unlock()
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	piece := len(reply)
	switch mode {
	case "drop_once":
		panic(http.ErrAbortHandler)
	case "balanced_busy", "balanced_mistake":
		w.Header().Set("May-Be-Repeated", "1")
	case "lose":
		<-changed
	case "last", "drain", "last_greeting":
		w.Header().Set("Connection", "close")
	case "chunked":
		w.Header().Del("Content-Length")
	case "dribble":
		piece = 1
	}
	w.WriteHeader(status)
	for part := range slices.Chunk([]byte(reply), piece) {
		_, _ = w.Write(part)
		_ = http.NewResponseController(w).Flush()
	}
}

// forward leaves out the timeout, so that a request which has hung is still served.
func (f *fronts) forward(r *http.Request, body []byte) (status int, reply string) {
	request := must.Get(http.NewRequestWithContext(r.Context(), http.MethodPost, "http://"+f.proxy+r.URL.Path+"?timeout_ms=30000", bytes.NewReader(body)))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// cannedReply returns a status of 0 for the modes in which the proxy answers.
func cannedReply(mode string) (status int, reply string) {
	clock := time.Now().UTC()
	if mode == "clock_skew" {
		clock = clock.Add(time.Hour)
	}
	now := `"` + clock.Format(time.RFC3339Nano) + `"`
	refusal := `"id": "a", "outcome": "refused", "duplicate": false, "as_of": ` + now +
		`, "features": {"auths": {"status": "unavailable", "age_ms": 700, "reason": "` + mode + `"}}`
	switch mode {
	case "greeting", "last_greeting":
		return http.StatusOK, `{"as_of": ` + now + `, "features": {}}`
	case "overloaded", "no_majority":
		return http.StatusServiceUnavailable, `{"time": ` + now + `, ` + refusal + `}`
	case "clock_skew", "slow_way":
		return http.StatusServiceUnavailable, `{` + refusal + `}`
	case "stale":
		return http.StatusOK, `{"as_of": ` + now + `, "features": {
			"auths": {"status": "stale", "value": 7, "age_ms": 1500, "reason": "catching_up"},
			"value": {"status": "stale", "value": null, "age_ms": 1500, "reason": "catching_up"},
			"spend": {"status": "of_a_later_version", "value": 0, "reason": "unheard_of"}}}`
	case "busy", "balanced_busy":
		return http.StatusServiceUnavailable, `{"error": {"code": "overloaded", "message": "too many connections"}}`
	case "revoked":
		return http.StatusUnauthorized, `{"error": {"code": "unauthenticated", "message": "unknown token"}}`
	case "mistake":
		return http.StatusBadRequest, `{"error": {"code": "invalid_window", "field": "w", "message": "it starts too early"}}`
	case "page":
		return http.StatusBadGateway, "<html>Bad Gateway</html>"
	}
	return 0, ""
}
