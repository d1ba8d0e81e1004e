package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

const (
	// DefaultTimeout bounds a request that has no deadline of its own.
	DefaultTimeout = time.Second
	// MaxTimeout bounds every request, however late its deadline.
	MaxTimeout = time.Minute
)

// Options say how to reach a cluster.
type Options struct {
	// Addrs has the HOST:PORT of one or more nodes. The client learns the rest from the first that answers.
	Addrs []string
	// TLS is nil for a cluster that doesn't use it.
	TLS *tls.Config
	// CurrentTLS may be set beside TLS. It gives the settings for each new connection, so that the certificate authority can change.
	CurrentTLS func() *tls.Config
	// Token is the caller's credential, for a cluster that asks for one. It is sent only over TLS.
	Token string
	// Zone is where this process runs, as in a node's --zone. Calls that go through one node prefer one there.
	Zone string
	// Lanes is the most connections to each node that calls use. Zero picks a default. Raise it if one core limits the rate.
	Lanes int
	// ResendFor, unless it is zero, has the client go on sending an event that wasn't acknowledged for this long, with its id and time.
	// Its outcome is then [Unknown]. Resends give way to live calls, and end with [Client.Close].
	ResendFor time.Duration
	// ResendMemory bounds the bytes of those events. Zero means 64 MiB.
	ResendMemory int64
	// Observe may be nil.
	Observe Observer
}

// A Client is safe for concurrent use. A process needs only one.
type Client struct {
	connections   func() backend // returns the latest, since a pool may be replaced
	observe       Observer
	totals        *totals
	resender      *resender // nil without a ResendFor
	stopResending context.CancelFunc
	closed        atomic.Bool
	dialed        Options
	clock         *clock
}

// An Observer sees each reply and how long it took, for metrics. It must not block or keep the reply.
type Observer func(reply *Reply, took time.Duration)

type backend interface {
	Submit(*coordinator.Call)
	Together(submit func())
	Map() *cluster.Map
	Hasher() *event.Hasher
	MayWrite() bool
	MayHash() bool
	Close()
}

// Dial connects to a cluster. The context bounds only the wait for the first node.
func Dial(ctx context.Context, o Options) (*Client, error) {
	c, _, err := DialOn(ctx, o, nil)
	return c, err
}

// DialOn is how a Velocity proxy makes a Client whose connections its threads serve. Applications use [Dial].
// giveUp is like [Client.Close], but later requests get flagged replies.
func DialOn(ctx context.Context, o Options, threads []host.Rounds) (_ *Client, giveUp func(), _ error) {
	reported := new(totals)
	p, err := pool.Dial(ctx, pool.Options{
		Addrs: o.Addrs, TLS: o.TLS, CurrentTLS: o.CurrentTLS, Token: o.Token, Lanes: o.Lanes, Zone: o.Zone, TakeTotals: reported.take, Threads: threads,
	})
	if err != nil {
		return nil, nil, fmt.Errorf("velocity: %w", err)
	}
	c := Over(p, o.Observe)
	c.totals, c.dialed = reported, o
	if o.ResendFor > 0 {
		var resending context.Context
		resending, c.stopResending = context.WithCancel(context.WithoutCancel(ctx))
		c.startResending(resending, o.ResendFor, o.ResendMemory)
	}
	return c, p.Close, nil
}

// Over is how a Velocity node makes a Client of the connections that it already has. Applications use [Dial].
func Over(connections backend, observe Observer) *Client {
	p, isPool := connections.(*pool.Pool)
	c := &Client{observe: observe, connections: func() backend { return connections }, clock: newClock(!isPool || !p.DialedWithWrongClock())}
	if isPool {
		c.connections = func() backend { return p.Current() }
	}
	return c
}

// Close ends the connections. Requests in flight get their replies, flagged, and later ones get [ErrClosed].
// It must not be called from [Call.Done].
func (c *Client) Close() {
	c.closed.Store(true)
	if c.stopResending != nil {
		c.stopResending()
	}
	c.connections().Close()
}
