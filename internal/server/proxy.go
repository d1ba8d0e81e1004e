package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/security"
)

// redialEvery is how often a proxy that has just started looks for its cluster.
const redialEvery = time.Second

var errOpenProxy = errors.New("a proxy lends its token to whoever can connect: listen on loopback, or accept the risk with --insecure")

// ProxyConfig is all that a proxy is told.
type ProxyConfig struct {
	Listen       string
	Cluster      client.Options
	Insecure     bool // allows listening beyond loopback
	AllowedHosts []string
	Memory       int64
	DrainDelay   time.Duration

	Version      string
	Log          *slog.Logger
	DroppedLines func() int64
}

// RunProxy serves HTTP and gRPC callers until ctx ends, and then drains. Its front threads share one Go client, and so their frames.
// It listens only once it has reached the cluster.
func RunProxy(ctx context.Context, config ProxyConfig) (err error) {
	e := newEntrance(nil, config.AllowedHosts, config.Memory, config.Version, config.Log)
	addr, err := e.resolve(config.Listen, config.Insecure, errOpenProxy)
	if err != nil {
		return err
	}
	e.fronts, err = realhost.StartProxyFronts()
	if err != nil {
		return err
	}
	defer e.fronts.Close()
	var features atomic.Int64 // in the largest reply so far
	config.Cluster.Observe = func(reply *client.Reply, took time.Duration) {
		if count := int64(len(reply.Features)); count > features.Load() {
			features.Store(count)
		}
		e.metrics.ObserveReply(reply, took)
	}
	calls, giveUp := e.awaitCluster(ctx, config.Cluster)
	if calls == nil {
		return nil
	}
	defer giveUp()
	listener, err := listen(addr)
	if err != nil {
		return err
	}
	e.openAccounts(func(string, host.Rounds) *client.Client { return calls }, func() int { return int(features.Load()) })
	e.metrics.WatchResends(calls.Resends)
	e.metrics.WatchLog(config.DroppedLines)

	routes, serving := http.NewServeMux(), func() bool { return !e.draining.Load() }
	e.mounter(routes)("/readyz", security.Nobody, e.probe("ready", serving))
	e.mounter(routes)("/routez", security.Nobody, e.probe("routable", serving))
	e.open(listener, routes, serving, refuseLink)
	config.Log.Info("serving", "listen", listener.Addr().String(), "version", config.Version)

	<-ctx.Done()
	e.drain(config.DrainDelay, giveUp)
	e.close()
	if held := calls.Resends().Held; held > 0 {
		config.Log.Warn("exiting with events that the cluster may lack", "events", held)
	}
	return nil
}

// awaitCluster returns nil if ctx ends first.
func (e *entrance) awaitCluster(ctx context.Context, options client.Options) (_ *client.Client, giveUp func()) {
	for {
		calls, giveUp, err := client.DialOn(ctx, options, e.fronts.All())
		if err == nil {
			return calls, giveUp
		}
		e.quiet.warn("waiting for the cluster", "error", err)
		select {
		case <-ctx.Done():
			return nil, nil
		case <-time.After(redialEvery):
		}
	}
}

func refuseLink(c *connection) {
	_, _ = link.Accept(c.socket, c, c.secure, func(*link.Hello) (link.Welcome, error) {
		return link.Welcome{}, errors.New("this is a proxy, and a Go client needs the nodes' addresses")
	})
}
