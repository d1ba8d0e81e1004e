package pool

import (
	"context"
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
	up     map[cluster.NodeID]bool       // whether each link that has been tried came up
	queued []*link.Link                  // those that have frames to flush
}

func newLane(p *Pool, h host.Host) *lane {
	l := &lane{
		pool: p, links: map[cluster.NodeID]*link.Link{}, up: map[cluster.NodeID]bool{},
		woken: make(chan struct{}, 1), stop: make(chan struct{}),
	}
	l.coordinator = coordinator.New(coordinator.Config{Host: h, Map: p.Map(), Marker: p.hasher.Marker(), Send: l.send, Wake: l.wake, MapChanged: p.Adopt})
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
		Dial:         func(ctx context.Context) (*link.Conn, error) { return l.pool.dial(ctx, id) },
		Receive:      func(frame []byte) error { return l.coordinator.Receive(id, frame) },
		Changed:      func(down error) { l.linkChanged(id, down == nil) },
		HeedRefusals: l.pool.options.From == 0,
	}
	if !l.pool.eager() {
		config.IdleAfter = idleAfter
	}
	l.links[id] = link.New(config)
	return l.links[id]
}

func (l *lane) linkChanged(id cluster.NodeID, up bool) {
	l.mu.Lock()
	l.up[id] = up
	l.mu.Unlock()
	if up {
		l.coordinator.LinkUp(id)
		return
	}
	if l.coordinator.LinkDown(id); l.pool.Map().Node(id) == nil {
		go l.drop(id) // closing a link waits for this call
	}
}

// drop ends the link to a node. A frame for that node would make a new one.
func (l *lane) drop(id cluster.NodeID) {
	l.mu.Lock()
	gone := l.links[id]
	l.mu.Unlock()
	if gone == nil {
		return
	}
	gone.Close()
	l.mu.Lock()
	current := l.links[id] == gone
	if current {
		delete(l.links, id)
		delete(l.up, id)
	}
	l.mu.Unlock()
	if current {
		l.coordinator.LinkDown(id) // its frames are lost
		l.coordinator.LinkUp(id)   // as it takes any node to be that it hasn't tried
	}
}

// redial ends the link to a node that has moved, since the machine at its former address may still answer.
func (l *lane) redial(id cluster.NodeID) {
	if l.drop(id); l.pool.eager() {
		l.connect(id)
	}
}

// connect starts a link, and reports whether it is up or the lane is closed.
func (l *lane) connect(id cluster.NodeID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.links == nil || l.linkLocked(id).Connect()
}

// mostlyDown reports that at least half of the links that were tried have failed.
func (l *lane) mostlyDown() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	down := 0
	for _, up := range l.up {
		if !up {
			down++
		}
	}
	return down > 0 && 2*down >= len(l.up)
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
