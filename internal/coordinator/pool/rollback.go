package pool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/link"
)

// Fields and values travel by their numbers in the map. If a cluster goes back to older folders, a client's map may be one that it
// has abandoned, and whose numbers it gives new meanings. Going back ends every link, so the handshake is where that shows.

var errLacksMap = errors.New("the node lacks this client's definitions")

// checkEdition judges a node whose map doesn't descend from m. One that is only behind, with the same definitions, may be used.
func (p *Pool) checkEdition(m *cluster.Map, other *link.OtherMap) error {
	p.doubted.Store(true)
	if !m.DescendsFrom(other.Edition) || other.Definitions < m.Features.Version {
		return errLacksMap
	}
	return nil
}

// checkAbandoned asks the control seats, and the nodes that the pool was given, for their maps. If some answer and none has
// the pool's, it has the pool replaced. That is safe even if they are only behind, since any client may start from an old map.
func (p *Pool) checkAbandoned(ctx context.Context) (replaced bool) {
	known, addrs := p.Map(), slices.Clone(p.options.Addrs)
	for _, id := range known.Control.Seats {
		addrs = append(addrs, p.routes.of(id)...)
	}
	addrs = slices.Compact(slices.Sorted(slices.Values(addrs)))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	welcomes := make(chan *link.Welcome, len(addrs))
	for _, addr := range addrs {
		go func() {
			welcome, _ := p.introduce(ctx, addr) // a node that fails has no say
			welcomes <- welcome
		}()
	}
	var newest *link.Welcome
	for range addrs {
		switch welcome := <-welcomes; {
		case welcome == nil:
		case welcome.Map.DescendsFrom(known.Edition()):
			return false
		case newest == nil || welcome.Map.Version > newest.Map.Version:
			newest = welcome
		}
	}
	if newest == nil {
		p.doubted.Store(true)
		return false
	}
	go p.replace(newest) // closing this pool waits for this call
	return true
}

// A succession is a pool and those that have replaced it.
type succession struct {
	current atomic.Pointer[Pool]
	mu      sync.Mutex // is held to replace or close that
	closed  bool

	wrongClock bool // see DialedWithWrongClock
}

// Current returns the pool, or its latest successor. A call must go to the pool whose map it was made under.
func (p *Pool) Current() *Pool { return p.succession.current.Load() }

// replace ends the calls in flight, flagged, and starts afresh.
func (p *Pool) replace(welcome *link.Welcome) {
	if p.options.Abandoned != nil {
		p.options.Abandoned()
		return
	}
	s := p.succession
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		p.closeOwn()
		s.start(p.options, welcome, p.hasher)
	}
}
