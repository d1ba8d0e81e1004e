// Package client records events in a Velocity cluster and reads their counts.
//
// A Client talks to the replicas of each key itself, so an answer takes one round trip and doesn't depend on any one
// node. It hashes identifiers before they leave the process, reconnects by itself, resends under the same id and time
// until the deadline, and follows changes to the cluster's nodes and features.
//
// [Client.Record] and [Client.Counts] wait for the reply. [Client.StartRecord] and [Client.StartCounts] don't, and
// don't allocate.
package client

import (
	"context"
	"crypto/tls"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/request/coordinator"
	"example.com/velocity/internal/request/pool"
)

// DefaultTimeout bounds a request that has no deadline of its own.
const DefaultTimeout = time.Second

// Options say how to reach a cluster.
type Options struct {
	// Addrs has the HOST:PORT of one or more nodes. The client learns the rest from the first that answers.
	Addrs []string
	// TLS is nil for a cluster that doesn't use it.
	TLS *tls.Config
	// Token is the caller's credential, for a cluster that asks for one.
	Token string
	// Lanes is the number of connections to each node. Zero picks a default. Raise it if one core limits the rate.
	Lanes int
}

// A Client is safe for concurrent use. A process needs only one.
type Client struct {
	cluster backend
}

type backend interface {
	Submit(*coordinator.Call)
	Map() *cluster.Map
	Hasher() *event.Hasher
	Close()
}

// Dial connects to a cluster. The context bounds only the wait for the first node.
func Dial(ctx context.Context, o Options) (*Client, error) {
	p, err := pool.Dial(ctx, pool.Options{Addrs: o.Addrs, TLS: o.TLS, Token: o.Token, Lanes: o.Lanes})
	if err != nil {
		return nil, err
	}
	return Over(p), nil
}

// Over is how a Velocity node makes a Client of the connections that it already has. Applications use [Dial].
func Over(connections backend) *Client { return &Client{connections} }

// Close ends the connections. Requests in flight get their replies, flagged.
func (c *Client) Close() { c.cluster.Close() }
