package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/dirlock"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/grpcapi"
	"example.com/velocity/internal/server/h2"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/server/metrics"
	"example.com/velocity/internal/transport/security"
	"example.com/velocity/internal/transport/stream"
)

const (
	// drainTimeout is how long requests in progress may take to finish at shutdown.
	drainTimeout = 5 * time.Second
	// lastCall is how long idle HTTP connections stay open at shutdown, and how long the last replies get to leave.
	lastCall = time.Second
)

// An entrance is the side of a node or a proxy that callers see: its port, who may come in, and the HTTP and gRPC servers.
type entrance struct {
	credentials  *security.Credentials // nil for no TLS and no tokens
	allowedHosts []string
	members      func() *cluster.Map
	memory       int64
	quiet        *quietLog
	metrics      *metrics.Registry
	buffers      *quota.Quota // the memory for callers' requests
	fronts       *realhost.Fronts
	accounts     *accounts
	draining     atomic.Bool
	cutOff       atomic.Bool // never in a proxy
	// awaitsRevocations says that the node has no history of tokens yet, so its file may list revoked ones. See revocations.go.
	awaitsRevocations atomic.Bool
	top               grpcapi.TopFunc                 // nil in a proxy
	trickles          map[host.Rounds]*stream.Trickle // likewise

	// These are set by open.
	lines    map[host.Rounds]*stream.Line // in which each front thread's replies wait
	port     *port
	web      *http.Server
	express  *httpapi.Express
	bridge   *h2.NetHTTP
	rpc      *grpcapi.Server
	stopping context.Context // ends after the drain delay
	stop     context.CancelFunc
	serving  sync.WaitGroup
}

// newEntrance returns an entrance that knows of no nodes, and has yet to be given its threads and accounts.
func newEntrance(credentials *security.Credentials, allowedHosts []string, memory int64, version string, log *slog.Logger) *entrance {
	return &entrance{
		credentials: credentials, allowedHosts: allowedHosts, members: func() *cluster.Map { return new(cluster.Map) }, memory: memory,
		quiet: &quietLog{log: log}, metrics: metrics.New(version), buffers: newBuffers(memory, credentials != nil),
	}
}

// resolve returns the address to listen on, or refusal if that would let in callers from beyond loopback unasked.
func (e *entrance) resolve(at string, insecure bool, refusal error) (*net.TCPAddr, error) {
	addr, err := net.ResolveTCPAddr("tcp", at)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--listen: %w", err)
	case addr.IP.IsLoopback() || e.credentials != nil:
	case !insecure:
		return nil, refusal
	default:
		e.quiet.log.Warn("listening beyond loopback without TLS: whoever can connect may make any call")
	}
	return addr, nil
}

// listen waits a moment for a killed process to give up the port. The lock on the data folder usually waits for that, but not
// if the folder was emptied or replaced.
func listen(addr *net.TCPAddr) (listener net.Listener, err error) {
	dirlock.Outwait(func() bool {
		listener, err = net.Listen("tcp", addr.String())
		return errors.Is(err, syscall.EADDRINUSE)
	})
	return listener, err
}

// open starts serving. It adds the calls that go to the cluster, and the metrics, to the routes.
func (e *entrance) open(listener net.Listener, routes *http.ServeMux, routable func() bool, serveLink func(*connection)) {
	e.stopping, e.stop = context.WithCancel(context.Background())
	e.lines = map[host.Rounds]*stream.Line{}
	for _, front := range e.fronts.All() {
		e.lines[front] = stream.NewLine(front)
	}
	e.rpc = grpcapi.New(routable)
	e.rpc.ServeTop(e.top)
	e.startWeb(routes)
	places := newPlaces(descriptorLimit(), e.memory, e.credentials != nil)
	e.port = newPort(listener, e.credentials, places, protocols{link: serveLink, http2: e.serveHTTP2}, e.quiet)
	e.metrics.WatchConnections(e.port.open)
	e.serving.Go(e.port.run)
	e.serving.Go(func() { _ = e.web.Serve(e.port.http) }) // it fails only by being shut down
}

// drain gives load balancers time to notice, and then lets the requests in progress finish.
// giveUp must answer those that are left, flagged.
func (e *entrance) drain(delay time.Duration, giveUp func()) {
	e.quiet.log.Info("draining")
	e.draining.Store(true)
	e.express.Drain()
	time.Sleep(delay)

	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout+lastCall)
	defer cancel()
	defer time.AfterFunc(drainTimeout, giveUp).Stop()
	_ = e.port.listener.Close()
	e.rpc.Stop()
	e.stop()
	briefly, endLastCall := context.WithTimeout(ctx, lastCall)
	defer endLastCall()
	e.port.awaitCallers(briefly)
	e.express.Shutdown(ctx) // first, as it may hand requests to net/http
	if err := e.web.Shutdown(ctx); err != nil {
		_ = e.web.Close()
	}
	e.port.awaitCallers(ctx)
}

// close follows drain, and cuts every connection that is left.
func (e *entrance) close() {
	e.port.close()
	e.serving.Wait()
	for _, line := range e.lines {
		line.Close()
	}
}
