package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestMain(m *testing.M) { devtest.Main(m) }

const (
	eventsPath = "/v1/events?timeout_ms=30000"
	countsPath = "/v1/counts?timeout_ms=30000"
	anEvent    = `{"id": "e1", "type": "auth", "fields": {"card": "tok_1"}}`
	aQuery     = `{"fields": {"card": "tok_1"}}`
)

// A web is an HTTP caller of one node.
type web struct {
	addr    string
	tls     *tls.Config
	headers map[string]string
	kept    *http.Transport // nil for a new connection each time
}

func adminOf(c *devcluster.Cluster, node int) web { return bearer(c, node, c.Token) }

func bearer(c *devcluster.Cluster, node int, token string) web {
	return web{addr: c.Nodes[node].Addr, tls: c.TLS, headers: map[string]string{"Authorization": "Bearer " + token, rpc.SpeaksHeader: fmt.Sprint(version.Newest().Cluster)}}
}

// after returns the caller on a connection that another has used for some events, as through a proxy.
func (w web) after(t *testing.T, other web) web {
	w.kept = &http.Transport{TLSClientConfig: w.tls, MaxConnsPerHost: 1}
	t.Cleanup(w.kept.CloseIdleConnections)
	other.kept = w.kept
	for range 2 {
		other.expect(t, eventsPath, anEvent, http.StatusOK)
	}
	return w
}

// call posts the body, or gets the path if there is none.
func (w web) call(t *testing.T, path, body string) (status int, reply string) {
	t.Helper()
	method, scheme := http.MethodPost, "https://"
	if body == "" {
		method = http.MethodGet
	}
	if w.tls == nil {
		scheme = "http://"
	}
	request, err := http.NewRequestWithContext(devtest.Context(t), method, scheme+w.addr+path, strings.NewReader(body))
	must.Succeed(t, err)
	for name, value := range w.headers {
		request.Header.Set(name, value)
	}
	if host := w.headers["Host"]; host != "" {
		request.Host = host
	}
	transport := w.kept
	if transport == nil {
		transport = &http.Transport{TLSClientConfig: w.tls, DisableKeepAlives: true}
	}
	response, err := transport.RoundTrip(request)
	must.Succeed(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must.Succeed(t, err)
	return response.StatusCode, string(text)
}

func (w web) expect(t *testing.T, path, body string, want int) string {
	t.Helper()
	status, reply := w.call(t, path, body)
	if status != want {
		t.Errorf("%s with %v gave %d, want %d: %.200s", path, w.headers, status, want, reply)
	}
	return reply
}

func tokenOf(t *testing.T, c *devcluster.Cluster, role security.Role) string {
	t.Helper()
	if role == security.Nobody {
		return "not-a-token"
	}
	token, err := security.ReadToken(c.CredentialsFile(role.String() + security.TokenSuffix))
	must.Succeed(t, err)
	return token
}
