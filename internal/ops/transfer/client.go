package transfer

import (
	"bytes"
	"context"
	"encoding/json"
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
)

// silenceLimit is how long a node may send nothing, not even a sign of life, before it counts as down.
const silenceLimit = 8 * heartbeatEvery

var (
	errSilent = fmt.Errorf("the node sent nothing for %s", silenceLimit)
	errNoView = errors.New("no node gave the cluster's map in time")
)

// A Client reaches a cluster through the node at Addr.
type Client struct {
	Addr string
	Call Caller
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
	ctx, cancel := context.WithTimeoutCause(ctx, c.Patience+2*silenceLimit, errNoView)
	defer cancel()
	response, err := c.call(ctx, http.MethodGet, "cluster?to="+string(purpose), nil)
	if err != nil {
		return view, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&view)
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
	path := fmt.Sprintf("events?shard=%d&node=%d&id_prefix=%s&guests=%t&renewed_in=%d&arrived=%t",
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
	body := bytes.NewReader(chunk.finish())
	return c.exchange(ctx, http.MethodPost, "events?fingerprint="+fingerprint+"&names="+chunk.names, body, func(reply io.Reader) error {
		return readStream(reply, func([]byte) error { return nil })
	})
}

// stream posts a chunk, unless it is nil.
func (c Client) stream(ctx context.Context, path string, chunk *Chunk, visit func(record []byte) error) error {
	method, sent := http.MethodGet, io.Reader(nil)
	if chunk != nil {
		method, sent = http.MethodPost, bytes.NewReader(chunk.finish())
	}
	return c.exchange(ctx, method, path, sent, func(body io.Reader) error { return readStream(body, visit) })
}

// exchange passes a response's body to read, and gives up on a node that falls silent.
func (c Client) exchange(ctx context.Context, method, path string, body io.Reader, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(silenceLimit, func() { cancel(errSilent) })
	defer watchdog.Stop()
	response, err := c.call(onSignOfLife(ctx, func() { watchdog.Reset(silenceLimit) }), method, path, body)
	if err == nil {
		defer response.Body.Close()
		err = read(watchedReader{response.Body, watchdog})
	}
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return errSilent
	}
	return err
}

// call turns any status but 200 into an *Error.
func (c Client) call(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	response, err := c.Call(ctx, c.Addr, method, Prefix+path, body)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	failure := &Error{Status: response.StatusCode, Message: c.Addr + " answered " + response.Status}
	_ = json.NewDecoder(io.LimitReader(response.Body, 64<<10)).Decode(&errorBody{failure}) // else the status will do
	return nil, failure
}

// A watchedReader runs its watchdog only while it waits, so a slow consumer doesn't look like a silent node.
type watchedReader struct {
	io.Reader
	watchdog *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.watchdog.Reset(silenceLimit)
	defer r.watchdog.Stop()
	return r.Reader.Read(p)
}

// An Error is a node's answer that it didn't do what was asked.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

type errorBody struct {
	Error *Error `json:"error"`
}
