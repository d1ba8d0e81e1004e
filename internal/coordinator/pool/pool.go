// Package pool connects coordinators to a cluster.
//
// A coordinator has one lock, so a pool runs a few of them side by side, each with links of its own.
package pool

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/shorttimer"
	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/transport/link"
)

const (
	// coresPerLane and maxLanes set the default number of lanes.
	coresPerLane = 2
	maxLanes     = 8

	formingPause    = 50 * time.Millisecond
	formingPatience = 10 * time.Second
)

// Options say how to reach a cluster.
type Options struct {
	Addrs []string    // of any nodes; one that answers is enough, as the cluster's map names the rest
	TLS   *tls.Config // nil for plain TCP
	Token string
	Lanes int            // zero for a number that suits the cores
	From  cluster.NodeID // set when a node dials for its own HTTP and gRPC callers
	// Own returns that node's map, with the addresses that it uses. DialOwn connects to a hello's node as its peers' links do.
	Own     func() *cluster.Map
	DialOwn func(context.Context, link.Hello) (link.Answer, error)
}

// A Pool runs calls against one cluster. It is safe for concurrent use.
type Pool struct {
	options  Options
	hasher   *event.Hasher
	readOnly atomic.Bool // by the latest welcome
	current  atomic.Pointer[cluster.Map]
	routes   routes
	lanes    []*lane
	queue    queue
	shares   atomic.Int32
	host     *realhost.Host
	closing  sync.Once
}

// Dial learns the cluster's map and hashing secret from the first node to answer. It fails if none does,
// and waits a while for a cluster that is still forming.
func Dial(ctx context.Context, options Options) (*Pool, error) {
	hello := link.Hello{From: options.From, Token: options.Token}
	welcome, err := link.Introduce(ctx, options.Addrs, options.TLS, hello)
	for began := time.Now(); err == nil && welcome.Map != nil && welcome.Map.Provisional(); {
		if time.Sleep(formingPause); ctx.Err() != nil || time.Since(began) > formingPatience {
			return nil, errors.Join(errors.New("no node that answers has found its cluster yet"), ctx.Err())
		}
		welcome, err = link.Introduce(ctx, options.Addrs, options.TLS, hello)
	}
	if err != nil {
		return nil, err
	}
	hasher := event.NewHasher(welcome.Secret)
	if welcome.Map == nil || welcome.Map.Features == nil || welcome.Map.Fingerprint != hasher.Fingerprint() {
		return nil, errors.New("the node's welcome lacks a cluster map that matches its secret")
	}
	p := start(options, welcome.Map, welcome.Addrs, hasher)
	p.readOnly.Store(!welcome.MayWrite)
	return p, nil
}

// New returns a pool for a caller that knows the cluster already, as a node does.
// A node must pass its later maps to Adopt; any other caller's pool asks for them.
func New(options Options, m *cluster.Map, hasher *event.Hasher) *Pool {
	return start(options, m, nil, hasher)
}

func start(options Options, m *cluster.Map, offered map[cluster.NodeID]string, hasher *event.Hasher) *Pool {
	p := &Pool{options: options, hasher: hasher, host: realhost.New()}
	p.current.Store(m)
	p.routes.update(p.addressMap, offered)
	if options.Lanes <= 0 {
		options.Lanes = min(max(thread.Cores()/coresPerLane, 1), maxLanes)
	}
	for range options.Lanes {
		p.lanes = append(p.lanes, newLane(p, p.host))
	}
	p.queue.timer, p.queue.backlog.inFlight = shorttimer.New(), p.inFlight
	go p.sendOverdue()
	for _, l := range p.lanes {
		l.start()
	}
	if options.From == 0 {
		p.lanes[0].flusher.Go(p.lanes[0].watchMap)
		p.lanes[0].flusher.Go(p.lanes[0].watchLinks)
	}
	return p
}

// Map returns the newest cluster map that the pool has seen.
func (p *Pool) Map() *cluster.Map { return p.current.Load() }

// Hasher returns the hasher for the cluster's secret.
func (p *Pool) Hasher() *event.Hasher { return p.hasher }

// MayWrite reports whether the token's role allows recording. Nodes hang up on a caller that writes without it.
func (p *Pool) MayWrite() bool { return !p.readOnly.Load() }

// Connect opens every lane's link to a node, and waits for them until ctx ends.
func (p *Pool) Connect(ctx context.Context, id cluster.NodeID) {
	for _, l := range p.lanes {
		for !l.connect(id) && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
}

// Close ends the calls in progress and the links. It must not be called from a call's Done.
func (p *Pool) Close() {
	p.closing.Do(func() {
		for _, l := range p.lanes {
			l.close()
		}
		p.closeQueue()
	})
}

// Adopt keeps a later map of its cluster, and has every lane follow. It may be called under a coordinator's lock.
func (p *Pool) Adopt(m *cluster.Map) {
	for old := p.Map(); m.Follows(old); old = p.Map() {
		if p.current.CompareAndSwap(old, m) {
			for _, l := range p.lanes {
				l.wake()
			}
		}
	}
	p.reroute(nil)
}
