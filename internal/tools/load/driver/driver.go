// Package driver sends generated requests through one of a cluster's ways in: the Go client, HTTP or gRPC.
package driver

import (
	"context"
	"crypto/tls"
	"fmt"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/tools/load/traffic"
)

// grace is how long past its timeout an HTTP or gRPC request is waited for.
const grace = time.Second

// Options say how to reach a cluster, and what to ask of every request.
type Options struct {
	Addr    string
	TLS     *tls.Config
	Token   string
	Via     string   // go, http, grpc or grpc-stream
	Through []string // proxies, to which HTTP and gRPC requests then go
	// Callers, unless zero, is how many Go clients, HTTP connections or gRPC channels there are. Each request goes to one
	// at random, which splits Poisson arrivals into independent Poisson arrivals for each.
	Callers     int
	Direct      bool    // each of those Go clients is a coordinator, and relays nothing
	Lanes       int     // that divide the Callers; only Go clients may be fewer, and are then shared
	Connections int     // to each node, or calls in flight to each for gRPC; zero for a number that suits Via
	Batch       int     // the most events in one HTTP request, or in flight on one gRPC stream; 0 or 1 sends them singly
	Rate        float64 // about how many requests a second will come
	Strict      bool
	Blocking    bool // each request is a goroutine that waits for its reply, in the Go client or in net/http's
	Timeout     time.Duration
	// Child, if set, prepares a process that calls RunChild with these options and so many Callers. The Go clients then run there.
	Child func(callers int) *exec.Cmd
}

// pollFrom is the rate from which a fleet's threads are worth a core each.
const pollFrom = 20_000

// Polls reports whether a fleet's threads poll, and never sleep.
func (o *Options) Polls() bool { return o.Rate >= pollFrom }

// An Exchange holds one request at a time, and its reply.
type Exchange struct {
	Request traffic.Request
	Reply   traffic.Reply // its Values are valid only during Done
	Lane    int           // that sends it
	Due     time.Time     // when it should be sent; with zero, it is sent however long it has to wait
	Took    time.Duration // by the caller's own clock, if that is in another process
	Done    func()        // called once for each send, when Reply is filled; it must not block
}

// A Driver is one way in. It is safe for concurrent use.
type Driver interface {
	// Bind returns the function that sends the exchange's request without waiting for the reply.
	Bind(*Exchange) (send func())
	// Close is called once every request is done.
	Close()
}

// Dial connects to a cluster, and returns its definitions too.
func Dial(ctx context.Context, o Options) (Driver, *feature.Set, error) {
	connections, err := pool.Dial(ctx, pool.Options{Addrs: []string{o.Addr}, TLS: o.TLS, Token: o.Token, Lanes: 1})
	if err != nil {
		return nil, nil, fmt.Errorf("connecting to %s: %w", o.Addr, err)
	}
	layout := connections.Map()
	connections.Close()
	addrs := addresses(layout)
	if len(o.Through) > 0 {
		addrs, o.TLS, o.Token = o.Through, nil, "" // a proxy has its own credentials
	}
	var d Driver
	if o.Callers > 0 && o.Callers >= o.Lanes {
		d, err = newFleet(ctx, o, addrs, layout.Features)
	} else {
		d, err = newDriver(ctx, o, addrs, newNames(layout.Features), startPollers)
	}
	return d, layout.Features, err
}

// newDriver asks for readers only if the way has a use for them. The driver then closes them.
func newDriver(ctx context.Context, o Options, addrs []string, names names, readers func() pollers) (Driver, error) {
	switch {
	case o.Via == "go":
		return newGoDriver(ctx, o, names)
	case o.Via == "http" && o.Blocking:
		return newNetHTTPDriver(o, addrs, names), nil
	case o.Via == "http" && o.Batch > 1: // batches are few, and may not fit in a socket at once
		return newHTTPDriver(o, addrs, names, nil)
	case o.Via == "http":
		return newHTTPDriver(o, addrs, names, readers())
	case o.Via == "grpc" && o.Callers == 0:
		return newGRPCDriver(o, addrs, names)
	}
	return newChannelDriver(o, addrs, names, readers())
}

// connectAll connects so many callers, a few at a time, and stops at the first that fails.
func connectAll(callers int, connect func(caller int) error) error {
	const atOnce = 16
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(atOnce)
	for i := 0; i < callers && failed.Err() == nil; i++ {
		group.Go(func() error { return connect(i) })
	}
	return group.Wait()
}

func addresses(layout *cluster.Map) (all []string) {
	for _, node := range layout.Nodes {
		all = append(all, node.Addr)
	}
	return all
}

// names gives the position in a reply's values of each feature that the cluster had at the start.
type names map[string]int

func newNames(definitions *feature.Set) names {
	n := names{}
	for i, f := range definitions.Features {
		n[f.Name] = i
	}
	return n
}

// reset empties a reply.
func (n names) reset(reply *traffic.Reply) {
	if reply.Values == nil {
		reply.Values = make([]answer.Value, len(n))
	}
	clear(reply.Values)
	*reply = traffic.Reply{Values: reply.Values}
}

// set stores a value. It ignores a feature that was added during the run.
func (n names) set(reply *traffic.Reply, name string, value answer.Value) {
	if i, known := n[name]; known {
		reply.Values[i] = value
	}
}

// behind returns how long ago the request was due.
func (x *Exchange) behind() time.Duration {
	if x.Due.IsZero() {
		return 0
	}
	return time.Since(x.Due)
}

func (x *Exchange) fail(err error) {
	x.Reply.Err = err
	x.Done()
}

// A RejectedError is the cluster's word that a request is a mistake, so that sending it again can't help.
type RejectedError struct{ message string }

func (r RejectedError) Error() string { return r.message }
