package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
)

// fronts are two HTTP servers before the proxy. They note what a library sends, and stage the faults that a real
// server has only rarely or after minutes. They always pass on a connection's greeting.
type fronts struct {
	proxy   string
	servers map[string]*httptest.Server

	mu                  sync.Mutex
	modes               map[string]string
	modeChanged         chan struct{}
	connections, closed int
	idle                map[net.Conn]bool
	events              []sentEvent // since a mode was last set
}

type sentEvent struct {
	stamp   string
	timeout int
	strict  bool
}

func startFronts(tb testing.TB, proxy string) *fronts {
	f := &fronts{proxy: proxy, servers: map[string]*httptest.Server{}, modes: map[string]string{}, modeChanged: make(chan struct{})}
	f.idle = map[net.Conn]bool{}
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

func (f *fronts) setMode(name, mode string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.modes[name] = mode
	f.events = nil
	close(f.modeChanged)
	f.modeChanged = make(chan struct{})
}

// report gives the number of connections, of events and of their different times, and the range of their timeouts.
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
	if len(timeouts) > 0 {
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
	if json.Unmarshal(body, &request) == nil && len(request.Fields) == 0 {
		return "pass", nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if query := r.URL.Query(); r.URL.Path == "/v1/events" {
		timeout, _ := strconv.Atoi(query.Get("timeout_ms"))
		f.events = append(f.events, sentEvent{string(request.Stamp), timeout, query.Get("strict") == "true"})
	}
	if mode = f.modes[name]; mode == "drop_once" {
		f.modes[name] = "pass"
	}
	return mode, f.modeChanged
}

func (f *fronts) serve(name string, w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	mode, changed := f.note(name, r, body)
	if mode == "hang" {
		<-changed
	}
	status, reply := cannedReply(mode)
	if status == 0 {
		status, reply = f.forward(r, body)
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	piece := len(reply)
	switch mode {
	case "drop_once":
		panic(http.ErrAbortHandler)
	case "last":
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
	now := `"` + time.Now().UTC().Format(time.RFC3339) + `"`
	refusal := `"id": "a", "outcome": "refused", "duplicate": false, "as_of": ` + now +
		`, "features": {"auths": {"status": "unavailable", "age_ms": 0, "reason": "` + mode + `"}}`
	switch mode {
	case "overloaded", "no_majority":
		return http.StatusServiceUnavailable, `{"time": ` + now + `, ` + refusal + `}`
	case "clock_skew":
		return http.StatusServiceUnavailable, `{` + refusal + `}`
	case "stale":
		return http.StatusOK, `{"as_of": ` + now + `, "features": {
			"auths": {"status": "stale", "value": 7, "age_ms": 1500, "reason": "catching_up"},
			"value": {"status": "stale", "value": null, "age_ms": 1500, "reason": "catching_up"},
			"spend": {"status": "of_a_later_version", "value": 0, "reason": "unheard_of"}}}`
	case "busy":
		return http.StatusServiceUnavailable, `{"error": {"code": "overloaded", "message": "too many connections"}}`
	case "revoked":
		return http.StatusUnauthorized, `{"error": {"code": "unauthenticated", "message": "unknown token"}}`
	case "page":
		return http.StatusBadGateway, "<html>Bad Gateway</html>"
	}
	return 0, ""
}
