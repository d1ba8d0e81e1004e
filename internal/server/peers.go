package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/link"
)

const (
	// quietOutage is how long a peer may be away before that is logged, so that starts and restarts are quiet.
	quietOutage = 5 * time.Second
	// sweepEvery closes unused links. Forwarding an event can link any two nodes, and every link costs keep-alives or redials.
	sweepEvery = 2 * time.Second
)

// peers are this node's outgoing links. Other nodes answer on links of their own.
type peers struct {
	dial func(context.Context, cluster.NodeID) (*link.Conn, error)
	log  *slog.Logger

	mu    sync.RWMutex
	links map[cluster.NodeID]*peerLink // nil once closed
}

type peerLink struct {
	*link.Link
	used atomic.Bool // since the last sweep
}

func newPeers(dial func(context.Context, cluster.NodeID) (*link.Conn, error), log *slog.Logger) *peers {
	p := &peers{dial: dial, log: log, links: map[cluster.NodeID]*peerLink{}}
	time.AfterFunc(sweepEvery, p.sweep)
	return p
}

func (p *peers) send(to cluster.NodeID, frame []byte) {
	target := p.existing(to)
	if target == nil {
		target = p.add(to)
	}
	if target != nil {
		target.used.Store(true)
		target.Send(frame)
	}
}

// heardFrom has a link that is down try again at once.
func (p *peers) heardFrom(id cluster.NodeID) {
	if target := p.existing(id); target != nil {
		target.Connect()
	}
}

func (p *peers) existing(id cluster.NodeID) *peerLink {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.links[id]
}

func (p *peers) add(id cluster.NodeID) *peerLink {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links != nil && p.links[id] == nil {
		p.links[id] = &peerLink{Link: link.New(link.Config{
			Dial:    func(ctx context.Context) (*link.Conn, error) { return p.dial(ctx, id) },
			Receive: func([]byte) error { return errors.New("a frame came the wrong way") },
			Changed: (&outage{log: p.log.With("peer_id", id)}).changed,
		})}
		p.links[id].used.Store(true)
	}
	return p.links[id]
}

// follow drops the links to nodes that have left, and any whose hello lacked the cluster's id.
func (p *peers) follow(m *cluster.Map, learnedID bool) {
	p.drop(func(id cluster.NodeID, _ *peerLink) bool { return learnedID || m.Node(id) == nil })
}

func (p *peers) sweep() {
	if open := p.drop(func(_ cluster.NodeID, each *peerLink) bool { return !each.used.Swap(false) }); open {
		time.AfterFunc(sweepEvery, p.sweep)
	}
}

// drop closes the matching links, and reports whether others can still be made.
func (p *peers) drop(matches func(cluster.NodeID, *peerLink) bool) (open bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, each := range p.links {
		if matches(id, each) {
			delete(p.links, id)
			go each.Close()
		}
	}
	return p.links != nil
}

func (p *peers) close() {
	p.mu.Lock()
	links := p.links
	p.links = nil
	p.mu.Unlock()
	for _, each := range links {
		each.Close()
	}
}

// An outage logs the start and the end of a link's being down, if it lasts or the peer refuses.
type outage struct {
	log    *slog.Logger
	since  time.Time
	logged bool
}

func (o *outage) changed(down error) {
	if down == nil {
		if o.logged {
			o.log.Info("a peer is reachable again", "after", time.Since(o.since).Round(time.Second))
		}
		o.since, o.logged = time.Time{}, false
		return
	}
	if o.since.IsZero() {
		o.since = time.Now()
		o.log.Debug("a link to a peer is down", "error", down)
	}
	if !o.logged && (time.Since(o.since) > quietOutage || errors.Is(down, link.ErrRefused)) {
		o.logged = true
		o.log.Warn("a peer is unreachable", "error", down)
	}
}

func (s *server) dialPeer(ctx context.Context, id cluster.NodeID) (*link.Conn, error) {
	v := s.view.Load()
	peer := v.Node(id)
	if peer == nil {
		return nil, fmt.Errorf("node %d is not in the cluster", id)
	}
	hello := link.NewHello(v.Map, s.id, id)
	hello.Peer, hello.Name, hello.MapDigest = true, s.Name, v.digest
	conn, _, err := link.Dial(ctx, peer.Addr, s.peerTLS, hello)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", peer.Name, err)
	}
	if v.Large() {
		conn.ExpectGaps()
	}
	return conn, nil
}
