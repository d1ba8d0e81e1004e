package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
)

const (
	connectTimeout = 5 * time.Second
	maxErrorBody   = 4 << 10
)

// A Client calls the admin API. It is safe for concurrent use, and only contexts limit how long a call takes.
type Client struct {
	addr, scheme, token string
	http                *http.Client
	own                 atomic.Pointer[destination] // where calls for addr go

	// Patience is how long to look for another node when the client's own declines.
	Patience time.Duration
	// ClusterID, unless nil, names the only cluster whose nodes may answer.
	ClusterID func() string
}

// ClusterIDHeader carries a Client's ClusterID.
const ClusterIDHeader = "Velocity-Cluster-Id"

// NewClient returns a client whose reports come from the node at addr. A nil config means plain HTTP.
func NewClient(addr string, config *tls.Config, token string) *Client {
	if config == nil { // a token never travels in the clear
		token = ""
	}
	scheme := "https"
	if config == nil {
		scheme = "http"
	}
	c := &Client{addr: addr, scheme: scheme, token: token, Patience: DefaultPatience, http: &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: connectTimeout,
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     30 * time.Second,
	}}}
	c.own.Store(&destination{addr: addr})
	return c
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Call makes an authenticated request to any node, and returns the response whatever its status.
func (c *Client) Call(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+addr+path, body)
	if err != nil {
		return nil, err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	if addr == c.addr && strings.HasPrefix(path, "/v1/") { // a probe is about one node
		return c.callOwn(request)
	}
	return c.send(request, destination{addr: addr})
}

// send leaves the request as it is, so that it can be sent again.
func (c *Client) send(request *http.Request, to destination) (_ *http.Response, err error) {
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = to.addr, to.addr
	if c.ClusterID != nil {
		to.clusterID = c.ClusterID()
	}
	if to.clusterID != "" {
		request.Header.Set(ClusterIDHeader, to.clusterID)
	}
	if request.GetBody != nil {
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return c.http.Do(request)
}

// Ready returns nil if the node at addr has caught up and serves.
func (c *Client) Ready(ctx context.Context, addr string) error {
	return c.decode(ctx, addr, http.MethodGet, "/readyz", &done{})
}

// fetch asks the client's own node for a report.
func fetch[T any](ctx context.Context, c *Client, method, path string) (*T, error) {
	report := new(T)
	if err := c.decode(ctx, c.addr, method, path, report); err != nil {
		return nil, err
	}
	return report, nil
}

// decode is exchange without a body.
func (c *Client) decode(ctx context.Context, addr, method, path string, reply any) error {
	return c.exchange(ctx, addr, method, path, nil, reply)
}

// exchange makes a request, and reads the JSON reply or the node's complaint.
func (c *Client) exchange(ctx context.Context, addr, method, path string, body []byte, reply any) error {
	response, err := c.Call(ctx, addr, method, path, bytes.NewReader(body))
	if err != nil {
		return fmt.Errorf("no answer from %s: %w", addr, withoutURL(err))
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		if past, streamed := reply.(*pastReply); streamed {
			return past.readJSON(response.Body)
		}
		return json.NewDecoder(response.Body).Decode(reply)
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBody))
	var complaint struct{ Error struct{ Message string } }
	if json.Unmarshal(text, &complaint) != nil || complaint.Error.Message == "" {
		return fmt.Errorf("%s answered %s: %s", addr, response.Status, strings.TrimSpace(string(text)))
	}
	if reason, refused := strings.CutPrefix(complaint.Error.Message, control.ErrRefused.Error()); refused {
		return fmt.Errorf("%w%s", control.ErrRefused, reason)
	}
	return errors.New(complaint.Error.Message)
}

func withoutURL(err error) error {
	if wrapper, ok := errors.AsType[*url.Error](err); ok {
		return wrapper.Err
	}
	return err
}
