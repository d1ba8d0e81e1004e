package admin

import (
	"context"
	"crypto/tls"
	"net/http"

	"example.com/velocity/internal/ops/rpc"
)

// A Client has a method for each route of the admin API. Only contexts limit how long a call takes.
type Client struct {
	*rpc.Client
	addr string // of the node that reports
}

// NewClient returns a client whose reports come from the node at addr. A nil config means plain HTTP.
func NewClient(addr string, config *tls.Config, token string) *Client {
	return &Client{rpc.NewClient(addr, config, token), addr}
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

// exchange makes a request, and reads the JSON reply.
func (c *Client) exchange(ctx context.Context, addr, method, path string, body []byte, reply any) error {
	read := rpc.Into(reply)
	if past, streamed := reply.(*pastReply); streamed {
		read = past.readJSON
	}
	return rpc.Caller(c.Call).Ask(ctx, addr, method, path, body, read)
}

// probe returns what asks a node for a sign of life. It takes the node's loop, which may have stalled though /healthz passes.
func (c *Client) probe(addr string) func(context.Context) error {
	return func(ctx context.Context) error { return c.decode(ctx, addr, http.MethodGet, localStatusPath, &done{}) }
}
