package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/link"
)

const (
	// quietOutage is how long a peer may be away before that is logged, so that starts and restarts are quiet.
	quietOutage = 5 * time.Second
	// sweepEvery closes unused links. Forwarding an event can link any two nodes, and every link costs keep-alives or redials.
	sweepEvery = 2 * time.Second
)

// peers are this node's outgoing links. Other nodes answer on links of their own.
type peers struct {
	loop host.Rounds
	dial func(ctx context.Context, id cluster.NodeID, prompt bool) (*link.Conn, error)
	log  *slog.Logger

	mu    sync.Mutex                                   // for changes
	links atomic.Pointer[map[cluster.NodeID]*peerLink] // replaced whole, so the loop reads it without a lock; nil once closed
}

// A peerLink is the two links to one node. Each dials at its first frame.
type peerLink struct {
	bulk   *link.Link
	prompt *link.OnLoop // for small frames, which mustn't wait behind large ones
	used   atomic.Bool  // since the last sweep
}

func (l *peerLink) close() {
	l.bulk.Close()
	l.prompt.Close()
}

func newPeers(loop host.Rounds, dial func(context.Context, cluster.NodeID, bool) (*link.Conn, error), log *slog.Logger) *peers {
	p := &peers{loop: loop, dial: dial, log: log}
	p.links.Store(&map[cluster.NodeID]*peerLink{})
	time.AfterFunc(sweepEvery, p.sweep)
	return p
}

func (p *peers) send(to cluster.NodeID, frame []byte) {
	if target := p.use(to); target != nil {
		target.bulk.Send(frame)
	}
}

// sendPrompt is for the loop alone.
func (p *peers) sendPrompt(to cluster.NodeID, frame []byte) {
	if target := p.use(to); target != nil {
		target.prompt.Queue(frame)
	}
}

// heardFrom has the links that are down try again at once.
func (p *peers) heardFrom(id cluster.NodeID) {
	if target := p.existing(id); target != nil {
		target.bulk.Connect()
		target.prompt.Hurry()
	}
}

func (p *peers) existing(id cluster.NodeID) *peerLink {
	if links := p.links.Load(); links != nil {
		return (*links)[id]
	}
	return nil
}

// use returns the links to a node, and makes them if need be. It returns nil after close.
func (p *peers) use(id cluster.NodeID) *peerLink {
	target := p.existing(id)
	if target == nil {
		return p.add(id)
	}
	target.used.Store(true)
	return target
}

func (p *peers) add(id cluster.NodeID) (target *peerLink) {
	p.change(func(links map[cluster.NodeID]*peerLink) {
		if links[id] == nil {
			links[id] = &peerLink{
				bulk: link.New(link.Config{
					Dial:    func(ctx context.Context) (*link.Conn, error) { return p.dial(ctx, id, false) },
					Receive: func([]byte) error { return link.ErrWrongWay },
					Changed: (&outage{log: p.log.With("peer_id", id)}).changed,
				}),
				prompt: link.NewPrompt(p.loop, func(ctx context.Context) (*link.Conn, error) { return p.dial(ctx, id, true) }),
			}
		}
		target = links[id]
		target.used.Store(true)
	})
	return target
}

// change edits a copy of the links, unless they are closed.
func (p *peers) change(edit func(map[cluster.NodeID]*peerLink)) (open bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old := p.links.Load()
	if old != nil {
		links := maps.Clone(*old)
		edit(links)
		p.links.Store(&links)
	}
	return old != nil
}

// follow drops the links to nodes that have left or moved, and any whose hello lacked the cluster's id or its epoch.
func (p *peers) follow(old, next *cluster.Map) {
	p.drop(func(id cluster.NodeID, _ *peerLink) bool {
		was, is := old.Node(id), next.Node(id)
		return old.ID != next.ID || old.Epochs.Latest() != next.Epochs.Latest() || is == nil || was != nil && was.Addr != is.Addr
	})
}

func (p *peers) sweep() {
	if open := p.drop(func(_ cluster.NodeID, each *peerLink) bool { return !each.used.Swap(false) }); open {
		time.AfterFunc(sweepEvery, p.sweep)
	}
}

// drop closes the matching links, and reports whether others can still be made.
func (p *peers) drop(matches func(cluster.NodeID, *peerLink) bool) (open bool) {
	return p.change(func(links map[cluster.NodeID]*peerLink) {
		for id, each := range links {
			if matches(id, each) {
				delete(links, id)
				go each.close()
			}
		}
	})
}

func (p *peers) close() {
	p.mu.Lock()
	links := p.links.Swap(nil)
	p.mu.Unlock()
	for _, each := range *links {
		each.close()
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

func (s *server) dialPeer(ctx context.Context, id cluster.NodeID, prompt bool) (*link.Conn, error) {
	v := s.view.Load()
	peer := v.logged.Node(id)
	if peer == nil {
		return nil, fmt.Errorf("node %d is not in the cluster", id)
	}
	hello := link.NewHello(v.Map, s.id, id)
	hello.Peer, hello.Prompt, hello.Name, hello.ToName, hello.MapDigest = true, prompt, s.Name, peer.Name, v.digest
	if self := v.Node(s.id); self != nil {
		hello.Listens = self.Addr
	}
	if len(s.Join) == 0 {
		hello.Addr = s.Map.NodeNamed(s.Name).Addr
	}
	answer, err := s.dialMember(ctx, hello)
	if errors.Is(err, link.ErrRemoved) {
		s.node.NoteRemoved()
	}
	if errors.Is(errors.Join(err, answer.Passed), cluster.ErrForked) {
		s.node.NoteFork(peer.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", peer.Name, err)
	}
	if v.Large() {
		answer.Conn.ExpectGaps()
	}
	return answer.Conn, nil
}

// dialMember keeps to the address at which a node answers.
func (s *server) dialMember(ctx context.Context, hello link.Hello) (link.Answer, error) {
	member := s.view.Load().logged.Node(hello.To)
	if member == nil {
		return link.Answer{}, fmt.Errorf("node %d is not in the cluster", hello.To)
	}
	answer, err := link.DialAny(ctx, s.addresses.toTry(member), s.peerTLS, hello)
	if err == nil && s.addresses.reached(member, answer.Addr) {
		s.addressChanged()
	}
	return answer, err
}

// noteWord is called for a peer's hello, and for each frame on that link. It notes the peer's address, and reports whether the
// peer is still a member.
func (s *server) noteWord(h *link.Hello) (isMember bool) {
	peer := s.view.Load().memberFor(h)
	if peer != nil && s.addresses.heard(peer, h.Addr) {
		s.addressChanged()
	}
	return peer != nil
}
