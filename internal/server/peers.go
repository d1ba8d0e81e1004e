package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/link"
)

const (
	// quietOutage is how long a peer may be away before that is logged, so that starts and restarts are quiet.
	quietOutage = 5 * time.Second
	peerIdle    = 2 * time.Minute
)

// peers are this node's outgoing links. Other nodes answer on links of their own.
type peers struct {
	dial func(context.Context, cluster.NodeID) (*link.Conn, error)
	log  *slog.Logger

	mu    sync.RWMutex
	links map[cluster.NodeID]*link.Link // nil once closed
}

func newPeers(dial func(context.Context, cluster.NodeID) (*link.Conn, error), log *slog.Logger) *peers {
	return &peers{dial: dial, log: log, links: map[cluster.NodeID]*link.Link{}}
}

func (p *peers) send(to cluster.NodeID, frame []byte) {
	target := p.existing(to)
	if target == nil {
		target = p.add(to)
	}
	if target != nil {
		target.Send(frame)
	}
}

// heardFrom has a link that is down try again at once.
func (p *peers) heardFrom(id cluster.NodeID) {
	if target := p.existing(id); target != nil {
		target.Connect()
	}
}

func (p *peers) existing(id cluster.NodeID) *link.Link {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.links[id]
}

func (p *peers) add(id cluster.NodeID) *link.Link {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links != nil && p.links[id] == nil {
		p.links[id] = link.New(link.Config{
			Dial:      func(ctx context.Context) (*link.Conn, error) { return p.dial(ctx, id) },
			Receive:   func([]byte) error { return errors.New("a frame came the wrong way") },
			Changed:   (&outage{log: p.log.With("peer_id", id)}).changed,
			IdleAfter: peerIdle,
		})
	}
	return p.links[id]
}

func (p *peers) keepOnly(m *cluster.Map) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, each := range p.links {
		if m.Node(id) == nil {
			delete(p.links, id)
			go each.Close()
		}
	}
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
	conn, _, err := link.Dial(ctx, peer.Addr, s.peerTLS, link.Hello{
		From: s.id, Peer: true, Name: s.Name, To: id,
		Cluster: v.Cluster, Fingerprint: v.Fingerprint, MapVersion: v.Version, MapDigest: v.digest,
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", peer.Name, err)
	}
	return conn, nil
}
