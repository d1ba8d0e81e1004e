package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/transport/security"
)

// sentinelPatience is how long a node has to answer its probe.
const sentinelPatience = 2 * time.Second

type sentinelCommand struct {
	Listen string   `help:"Where to serve /readyz, over plain HTTP." required:"" placeholder:"HOST:PORT"`
	Addr   []string `help:"Every node's address." required:"" placeholder:"HOST:PORT"`
	CA     string   `help:"Use TLS, and trust this certificate authority." type:"existingfile" placeholder:"FILE"`
}

func (*sentinelCommand) Help() string {
	return `Kubernetes has one probe for routing callers and for pacing evictions. The Helm chart routes by each node's /routez, and has its disruption budget wait for this process too.

Examples:

	velocity sentinel --listen :7401 --addr 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 --ca creds/ca.pem`
}

func (c *sentinelCommand) Run(ctx context.Context) (err error) {
	transport, scheme := &http.Transport{MaxConnsPerHost: 1}, "http://"
	if c.CA != "" {
		scheme = "https://"
		if transport.TLSClientConfig, err = security.CallerTLS(c.CA); err != nil {
			return err
		}
	}
	nodes := &http.Client{Transport: transport, Timeout: sentinelPatience}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		var probes errgroup.Group
		for _, addr := range c.Addr {
			probes.Go(func() error { return probeReady(r.Context(), nodes, scheme+addr) })
		}
		if err := probes.Wait(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: routes, ReadHeaderTimeout: sentinelPatience, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func probeReady(ctx context.Context, client *http.Client, node string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, node+"/readyz", nil)
	if err != nil {
		return err
	}
	reply, err := client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s isn't ready", node)
	}
	return nil
}
