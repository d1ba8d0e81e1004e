package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/current"
)

const (
	// DefaultPatience outlasts an election, and a node's catching up after a pause.
	DefaultPatience = 10 * time.Second
	// ClusterIDHeader carries a Client's ClusterID.
	ClusterIDHeader = "Velocity-Cluster-Id"
	// SpeaksHeader carries the newest cluster version that the caller speaks.
	SpeaksHeader = "Velocity-Speaks"
	// ConnectTimeout limits a dial, and then the handshake.
	ConnectTimeout = 5 * time.Second

	aliveTimeout = 2 * time.Second
	retryPause   = 100 * time.Millisecond
)

// A Client has the connections and credentials for a cluster's nodes, and one node of its own. It is safe for concurrent use.
type Client struct {
	// Patience is how long to look for another node when the client's own declines.
	Patience time.Duration
	// ClusterID, unless nil, names the only cluster whose nodes may answer.
	ClusterID func() string
	HTTP      *http.Client

	addr, scheme, token string
	own                 atomic.Pointer[destination] // where calls for addr go
}

// A destination is a node, and unless it is empty the id of the only cluster that may answer there.
type destination struct{ addr, clusterID string }

// NewClient returns a client whose own node is at addr. A nil config means plain HTTP.
func NewClient(addr string, config *tls.Config, token string) *Client {
	c := &Client{addr: addr, scheme: "http", Patience: DefaultPatience, HTTP: &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: ConnectTimeout}).DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: ConnectTimeout,
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     30 * time.Second,
	}}}
	if config != nil { // a token never travels in the clear
		c.scheme, c.token = "https", token
	}
	c.own.Store(&destination{addr: addr})
	return c
}

// OfCluster returns a client that shares the connections, has no node of its own, and takes answers from only one cluster.
func (c *Client) OfCluster(id string) *Client {
	return &Client{scheme: c.scheme, token: c.token, HTTP: c.HTTP, ClusterID: func() string { return id }}
}

// Close drops the idle connections.
func (c *Client) Close() { c.HTTP.CloseIdleConnections() }

// Addr returns the address of the node that answers the client: the one that it was given, unless that has declined.
func (c *Client) Addr() string { return c.own.Load().addr }

// Call is the client's Caller.
func (c *Client) Call(ctx context.Context, addr, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+addr+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(SpeaksHeader, strconv.Itoa(int(version.Newest().Cluster)))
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
	return c.HTTP.Do(request)
}

var errDeclined = errors.New("the node declined")

// callOwn sends a request to the client's own node. If that declines, it asks the nodes that it names, and keeps to one that answers.
// Only a node that declines is known to have done nothing, so every other outcome goes to the caller.
func (c *Client) callOwn(request *http.Request) (response *http.Response, err error) {
	retry := Retry{Patience: c.Patience, Pause: retryPause, Retrying: func(error) { _ = response.Body.Close() }}
	_ = retry.Do(request.Context(), func() error { // out of patience, the caller gets the response that declined
		if response, err = c.send(request, *c.own.Load()); err != nil { //nolint:bodyclose // it is returned
			return Refuse(err)
		}
		clusterID, others, declined := current.AskInstead(response)
		if !declined || request.Body != nil && request.GetBody == nil {
			return nil
		}
		for _, addr := range others {
			if answer := c.tryInstead(request, destination{addr, clusterID}); answer != nil { //nolint:bodyclose // likewise
				_ = response.Body.Close() // it was only read
				response = answer
				return nil
			}
		}
		return errDeclined
	})
	return response, err
}

// tryInstead returns nil unless the node answers. It first asks whether the node is alive,
// since a request that was left with a paused node would take effect when that wakes.
func (c *Client) tryInstead(request *http.Request, other destination) *http.Response {
	probe, cancel := context.WithTimeout(request.Context(), aliveTimeout)
	defer cancel()
	if err := Caller(c.Call).Ask(probe, other.addr, http.MethodGet, "/healthz", nil, Discard); err != nil && AnswerIn(err).Status == 0 {
		return nil
	}
	response, err := c.send(request, other)
	if err != nil {
		return nil
	}
	if response.StatusCode == http.StatusServiceUnavailable {
		_ = response.Body.Close() // it was only read
		return nil
	}
	c.own.Store(&other)
	return response
}
