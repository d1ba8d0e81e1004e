package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
)

var errNoView = errors.New("no node gave the cluster's map in time")

// A Client reaches a cluster through the node at Addr.
type Client struct {
	Addr string
	Call rpc.Caller
	// Patience is how long Call looks for another node when that one declines.
	Patience time.Duration
}

// A Replica names one node's copy of a shard.
type Replica struct {
	Shard cluster.ShardID
	Node  cluster.NodeID
}

// Cluster returns a current map and the cluster's time.
func (c Client) Cluster(ctx context.Context, purpose current.Purpose) (view current.View, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.Patience+2*rpc.SilenceLimit, errNoView)
	defer cancel()
	err := c.Call.Ask(ctx, c.Addr, http.MethodGet, Prefix+"cluster?to="+string(purpose), nil, rpc.Into(&view))
	return view, err
}

// A Selection is some of a shard's events: those whose home it is, and whose ids start with IDPrefix.
type Selection struct {
	IDPrefix  string
	Guests    bool   // also those that may lack a home
	RenewedIn uint32 // as in the current map
	Arrived   bool   // each has a stamp. It implies Guests
}

// Events visits the selected events of the replica's shard.
// Copies may repeat. The event is valid only during visit.
func (c Client) Events(ctx context.Context, from Replica, which Selection, visit func(*event.Event) error) error {
	var e event.Event
	path := fmt.Sprintf("events?shard=%d&node=%d&id_prefix=%s&guests=%t&renewed_in=%d&arrived=%t&"+readsMarksQuery,
		from.Shard, from.Node, url.QueryEscape(which.IDPrefix), which.Guests, which.RenewedIn, which.Arrived)
	return c.stream(ctx, path, nil, func(record []byte) error {
		if err := e.Decode(record); err != nil {
			return err
		}
		return visit(&e)
	})
}

// Expired reports whether the replica's log has let any events go.
func (c Client) Expired(ctx context.Context, from Replica) (expired bool, err error) {
	err = c.stream(ctx, fmt.Sprintf("expired?shard=%d&node=%d", from.Shard, from.Node), nil, func([]byte) error {
		expired = true
		return nil
	})
	return expired, err
}

// Buckets has the replica recompute, and then visits the buckets that are closed and in their window at asOf.
// Unless of is nil, it visits only the keys that those events have.
func (c Client) Buckets(ctx context.Context, from Replica, asOf int64, of *Chunk, visit func(audit.Bucket) error) error {
	path := fmt.Sprintf("buckets?shard=%d&node=%d&as_of=%d", from.Shard, from.Node, asOf)
	return c.stream(ctx, path, of, func(record []byte) error {
		bucket, err := decodeBucket(record)
		if err != nil {
			return err
		}
		return visit(bucket)
	})
}

// Import returns once every key has the chunk's events. After an error some may have them, and it is safe to repeat.
func (c Client) Import(ctx context.Context, fingerprint string, chunk *Chunk) error {
	return c.stream(ctx, "events?fingerprint="+fingerprint+"&names="+chunk.names, chunk, func([]byte) error { return nil })
}

// stream posts a chunk, unless it is nil.
func (c Client) stream(ctx context.Context, path string, chunk *Chunk, visit func(record []byte) error) error {
	method, sent := http.MethodGet, []byte(nil)
	if chunk != nil {
		method, sent = http.MethodPost, chunk.finish()
	}
	return c.exchange(ctx, method, path, sent, func(body io.Reader) error { return readStream(body, visit) })
}

func (c Client) exchange(ctx context.Context, method, path string, body []byte, read rpc.Reader) error {
	return c.Call.Stream(ctx, c.Addr, method, Prefix+path, body, read)
}
