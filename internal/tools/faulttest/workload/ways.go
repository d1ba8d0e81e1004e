package workload

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/ports"
)

// A route is one way of one caller. Each caller takes its ways in turn, and all are held to the same promises.
type route struct{ caller, way string }

func waysOf(caller string) []string {
	if caller == record.GoClient {
		return []string{record.Relayed, record.Direct, record.Proxied}
	}
	return []string{record.HTTP, record.GRPC}
}

func (w *Workload) nextWayLocked(caller string) string {
	ways := waysOf(caller)
	w.turns[caller]++
	return ways[w.turns[caller]%len(ways)]
}

// connect opens every route.
func (w *Workload) connect(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patientTimeout)
	defer cancel()
	t := &w.target
	var addrs []string
	for _, node := range t.Nodes {
		stock, err := newGRPCCaller(t, node.Addr)
		if err != nil {
			return err
		}
		w.closers = append(w.closers, func() { _ = stock.Close() })
		w.routes[route{node.Name, record.HTTP}], w.routes[route{node.Name, record.GRPC}] = w.node(node.Name), stock
		addrs = append(addrs, node.Addr)
	}
	quiet, err := client.Dial(ctx, client.Options{Addrs: addrs, TLS: t.TLS, Token: t.Token, Lanes: 1})
	if err != nil {
		return err
	}
	w.closers, w.routes[route{record.GoClient, record.Relayed}] = append(w.closers, quiet.Close), goCaller{quiet}
	connections, err := pool.Dial(ctx, pool.Options{Addrs: addrs, TLS: t.TLS, Token: t.Token, Lanes: 1, Direct: true})
	if err != nil {
		return err
	}
	busy := client.Over(connections, nil)
	w.closers, w.routes[route{record.GoClient, record.Direct}] = append(w.closers, busy.Close), goCaller{busy}
	return w.startProxy(ctx, addrs)
}

// startProxy runs `velocity proxy`, and waits until it has reached the cluster.
func (w *Workload) startProxy(ctx context.Context, addrs []string) error {
	var reserved ports.Reservation
	defer reserved.Release()
	port, err := reserved.Take(0)
	if err != nil {
		return err
	}
	listen := ports.Addr(port)
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	command := w.target.command(running, addrs, "proxy", "--listen", listen)
	command.SysProcAttr = machine.ChildAttributes()
	var why error
	ended := make(chan struct{})
	go func() {
		runtime.LockOSThread() // Linux kills the child when this thread ends
		why = command.Run()
		close(ended)
	}()
	w.closers = append(w.closers, func() {
		stop()
		<-ended
	})
	proxy := &httpCaller{client: w.http, url: "http://" + listen}
	w.routes[route{record.GoClient, record.Proxied}] = proxy
	for {
		if status, _, _ := proxy.exchange(ctx, http.MethodGet, "/readyz", nil); status == http.StatusOK {
			return nil
		}
		select {
		case <-ended:
			return fmt.Errorf("the proxy has ended: %w", why)
		case <-ctx.Done():
			return fmt.Errorf("waiting for the proxy: %w", ctx.Err())
		case <-time.After(20 * time.Millisecond):
		}
	}
}
