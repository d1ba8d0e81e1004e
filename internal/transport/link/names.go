package link

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

// ErrRepointed is why a link leaves a machine that still answers.
var ErrRepointed = errors.New("the node's name no longer leads to this machine")

// hostNames is shared, so that a process asks its resolver no more often for more links or nodes.
var hostNames = &nameWatch{pause: 2 * time.Second, lookUp: (&net.Resolver{StrictErrors: true}).LookupNetIP}

// A nameWatch looks up the host names of open connections in turn, and ends those that lead elsewhere now.
// A machine that was given up may come back and take a dial, while resolvers still have its address.
type nameWatch struct {
	pause  time.Duration // before each look-up
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu      sync.Mutex
	conns   map[string][]watched // by group and name, as in "ip4 n1.example"
	running bool
}

// A watched connection is left only if its node answers a new dial, since a resolver in trouble can give any address.
type watched struct {
	*Conn
	dial func() (*Conn, error)
}

func (c watched) leaveUnlessAt(addrs []netip.Addr) {
	if slices.ContainsFunc(addrs, func(addr netip.Addr) bool { return c.socket.remoteIP().Equal(addr.AsSlice()) }) {
		return
	}
	if successor, err := c.dial(); err == nil {
		successor.Close()
		_ = c.fail(ErrRepointed)
	}
}

// add watches a connection that was dialled by name, until ctx ends.
func (w *nameWatch) add(ctx context.Context, conn *Conn, dial func(context.Context) (*Conn, error)) {
	host, group := conn.socket.dialled, "ip6" // a look-up for both would hide a failure of the connection's own
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return
	} else if conn.socket.remoteIP().To4() != nil {
		group = "ip4"
	}
	name := group + " " + host
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.running {
		w.running, w.conns = true, map[string][]watched{}
		go w.run()
	}
	w.conns[name] = append(w.conns[name], watched{conn, func() (*Conn, error) { return dial(ctx) }})
	context.AfterFunc(ctx, func() { w.remove(name, conn) })
}

func (w *nameWatch) remove(name string, conn *Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.conns[name] = slices.DeleteFunc(w.conns[name], func(other watched) bool { return other.Conn == conn }); len(w.conns[name]) == 0 {
		delete(w.conns, name)
	}
}

func (w *nameWatch) run() {
	for name := ""; ; {
		time.Sleep(w.pause)
		var conns []watched
		if name, conns = w.after(name); conns == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
		group, host, _ := strings.Cut(name, " ")
		addrs, err := w.lookUp(ctx, group, host)
		if cancel(); err != nil { // a resolver that fails says nothing of the node
			continue
		}
		var checks sync.WaitGroup
		for _, conn := range conns {
			checks.Go(func() { conn.leaveUnlessAt(addrs) })
		}
		checks.Wait()
	}
}

// after returns the next name and its connections. With none, the run has ended.
func (w *nameWatch) after(last string) (string, []watched) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running = len(w.conns) > 0; !w.running {
		return "", nil
	}
	names := slices.Sorted(maps.Keys(w.conns))
	next := names[max(slices.IndexFunc(names, func(name string) bool { return name > last }), 0)]
	return next, slices.Clone(w.conns[next])
}
