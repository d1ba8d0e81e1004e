// Package proxy partitions a cluster on one machine, without root, by standing between its nodes.
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"example.com/velocity/internal/transport/link"
)

// Callers stands for every Go client outside the cluster. Nodes are numbered from 1.
const Callers = 0

// bystander is the sender on connections that aren't links, such as an operator's. They are never cut.
const bystander = -1

const acceptAgainAfter = 10 * time.Millisecond

type route struct{ from, to int }

// TLS lets a proxy read who is dialling in a cluster that uses TLS.
type TLS struct {
	Accept func(node int) *tls.Config                   // the settings with which a node accepts
	Dial   func(dialer tls.ConnectionState) *tls.Config // the settings with which that dialer dialled
}

// A Network is the proxies in front of all nodes.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	tls     *TLS

	mu      sync.RWMutex
	cuts    map[route]bool
	phase   *phase
	aliases map[int]int // the node behind each id that isn't a node's number
}

// A phase lasts until the next Heal.
type phase struct {
	over    chan struct{}
	deliver bool // what becomes of the bytes that were held; set before over is closed
}

// New returns a network with no proxies yet. Pass nil for a cluster without TLS.
func New(secure *TLS) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{
		ctx: ctx, cancel: cancel, tls: secure, cuts: map[route]bool{}, aliases: map[int]int{},
		phase: &phase{over: make(chan struct{})},
	}
}

// Serve forwards the listener's connections to a node at addr, until Close.
func (n *Network) Serve(listener net.Listener, node int, addr string) {
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.running.Go(func() {
		for n.ctx.Err() == nil {
			conn, err := listener.Accept()
			if err != nil { // such as too many open files, which passes
				time.Sleep(acceptAgainAfter)
				continue
			}
			n.running.Go(func() { n.forward(conn, node, addr) })
		}
	})
}

// Cut holds back all that the senders send to the receivers. Neither side is told, as in a real partition.
func (n *Network) Cut(senders, receivers []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			n.cuts[route{from, to}] = true
		}
	}
}

// Alias says that a node has joined again under a new id.
func (n *Network) Alias(id, node int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.aliases[id] = node
}

func (n *Network) nodeOf(id int) int {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return cmp.Or(n.aliases[id], id)
}

// Heal ends every cut. What was held back arrives late if deliver is set, and is otherwise lost with its connection.
func (n *Network) Heal(deliver bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cuts)
	n.phase.deliver = deliver
	close(n.phase.over)
	n.phase = &phase{over: make(chan struct{})}
}

// Close ends the proxies and their connections.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}

// pass waits while a route is cut, and reports whether its connection goes on.
func (n *Network) pass(ctx context.Context, r route) bool {
	n.mu.RLock()
	cut, current := n.cuts[r], n.phase
	n.mu.RUnlock()
	if !cut {
		return true
	}
	select {
	case <-current.over:
		return current.deliver
	case <-ctx.Done():
		return false
	}
}

func (n *Network) forward(socket net.Conn, node int, addr string) {
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { socket.Close() })
	dialer := socket
	if n.tls != nil {
		dialer = tls.Server(socket, n.tls.Accept(node))
	}
	preamble := make([]byte, link.PreambleSize)
	if _, err := io.ReadFull(dialer, preamble); err != nil {
		return
	}
	sender := bystander
	if id, isLink := link.Sender(preamble); isLink {
		sender = n.nodeOf(int(id))
	}
	if !n.pass(ctx, route{sender, node}) {
		return
	}
	upstream, err := n.dialFor(ctx, dialer, addr)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { upstream.Close() })
	if _, err := upstream.Write(preamble); err != nil {
		return
	}
	n.running.Go(func() {
		defer hangUp()
		n.pump(ctx, dialer, upstream, route{node, sender})
	})
	n.pump(ctx, upstream, dialer, route{sender, node})
}

// dialFor connects to a node with the same standing as the dialer had.
func (n *Network) dialFor(ctx context.Context, dialer net.Conn, addr string) (net.Conn, error) {
	secured, ok := dialer.(*tls.Conn)
	if !ok {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	return (&tls.Dialer{Config: n.tls.Dial(secured.ConnectionState())}).DialContext(ctx, "tcp", addr)
}

// pump copies one direction of a connection. A cut holds back its end too.
func (n *Network) pump(ctx context.Context, dst io.Writer, src io.Reader, r route) {
	buffer := make([]byte, 16<<10)
	for {
		size, readErr := src.Read(buffer)
		if !n.pass(ctx, r) {
			return
		}
		if _, err := dst.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}
