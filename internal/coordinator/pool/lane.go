package pool

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/link"
)

// A client of a small cluster keeps every link open. Any other link, and any of a node's own, is open only while in use.
const idleAfter = 2 * time.Minute

func (p *Pool) eager() bool { return p.options.From == 0 && !p.Map().Large() }

// A lane is one coordinator, its links, and a goroutine for what no caller sends.
type lane struct {
	pool        *Pool
	coordinator *coordinator.Coordinator
	woken       chan struct{}
	stop        chan struct{}
	flusher     sync.WaitGroup
	known       atomic.Pointer[cluster.Map] // what the coordinator was last given
	flushing    atomic.Int32                // goroutines that are about to write the queued links

	mu     sync.Mutex
	links  map[cluster.NodeID]*link.Link // nil once closed
	queued []*link.Link                  // those that have frames to flush
}

func newLane(p *Pool, h host.Host) *lane {
	l := &lane{
		pool: p, links: map[cluster.NodeID]*link.Link{},
		woken: make(chan struct{}, 1), stop: make(chan struct{}),
	}
	l.coordinator = coordinator.New(coordinator.Config{Host: h, Map: p.Map(), Send: l.send, Wake: l.wake, MapChanged: p.Adopt})
	return l
}

func (l *lane) start() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pool.eager() {
		for _, n := range l.pool.Map().Nodes {
			l.linkLocked(n.ID).Connect()
		}
	}
	l.flusher.Go(l.run)
}

// watchMap keeps the map of an idle pool current.
func (l *lane) watchMap() {
	ticker := time.NewTicker(coordinator.AskForMapEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			l.coordinator.AskForMap()
		case <-l.stop:
			return
		}
	}
}

func (l *lane) wake() {
	if l.flushing.Load() > 0 {
		return
	}
	select {
	case l.woken <- struct{}{}:
	default:
	}
}

// send only queues, so that no system call is made under the coordinator's lock.
func (l *lane) send(to cluster.NodeID, frame []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.links == nil {
		return
	}
	target := l.linkLocked(to)
	target.Queue(frame)
	if !slices.Contains(l.queued, target) {
		l.queued = append(l.queued, target)
	}
	l.wake()
}

// run sends what the coordinator makes by itself: second rounds, confirmations and questions about the map.
func (l *lane) run() {
	for {
		select {
		case <-l.woken:
			l.flush(nil)
		case <-l.stop:
			return
		}
	}
}

// flush starts calls, and writes all that the lane has to send.
func (l *lane) flush(calls []*coordinator.Call) {
	l.flushing.Add(1)
	if m := l.pool.Map(); m != l.known.Load() {
		l.known.Store(m)
		l.coordinator.SetMap(m)
	}
	l.coordinator.Start(calls...)
	l.coordinator.Flush()
	l.flushing.Add(-1)
	if l.coordinator.HasUnsent() { // it came just now, while wake was muted
		l.wake()
	}

	var room [8]*link.Link
	l.mu.Lock()
	ready := append(room[:0], l.queued...)
	l.queued = l.queued[:0]
	l.mu.Unlock()
	for _, target := range ready {
		target.Flush()
	}
}

func (l *lane) linkLocked(id cluster.NodeID) *link.Link {
	if existing := l.links[id]; existing != nil {
		return existing
	}
	config := link.Config{
		Dial:    func(ctx context.Context) (*link.Conn, error) { return l.pool.dial(ctx, id) },
		Receive: func(frame []byte) error { return l.coordinator.Receive(id, frame) },
		Changed: func(down error) {
			if down == nil {
				l.coordinator.LinkUp(id)
			} else {
				l.coordinator.LinkDown(id)
			}
		},
	}
	if !l.pool.eager() {
		config.IdleAfter = idleAfter
	}
	l.links[id] = link.New(config)
	return l.links[id]
}

func (l *lane) close() {
	l.coordinator.Close()
	close(l.stop)
	l.flusher.Wait()
	l.mu.Lock()
	links := l.links
	l.links = nil
	l.mu.Unlock()
	for _, each := range links {
		each.Close()
	}
}

// dial connects to a node, and takes any newer map that it offers.
func (p *Pool) dial(ctx context.Context, id cluster.NodeID) (*link.Conn, error) {
	m := p.welcomed.Load()
	if p.options.Own != nil {
		m = p.options.Own()
	}
	node := cmp.Or(m.Node(id), p.Map().Node(id))
	if node == nil {
		return nil, fmt.Errorf("node %d is not in the cluster", id)
	}
	hello := link.NewHello(m, p.options.From, id)
	hello.ClusterID, hello.Token = p.Map().ID, p.options.Token
	conn, welcome, err := link.Dial(ctx, node.Addr, p.options.TLS, hello)
	if err != nil {
		return nil, err
	}
	if m.Large() {
		conn.ExpectGaps()
	}
	if welcome.Map != nil {
		p.Adopt(welcome.Map)
		if !p.Map().MayBe(welcome.Map.ID) { // the pool has just learned its cluster from another node
			conn.Close()
			return nil, cluster.ErrAnother
		}
		p.welcomed.CompareAndSwap(m, welcome.Map)
	}
	return conn, nil
}
