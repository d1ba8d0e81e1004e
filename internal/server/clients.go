package server

import (
	"maps"
	"sync"
	"sync/atomic"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
)

// clients give each caller a share of the node's one pool, so that one's flood doesn't crowd out another's requests.
type clients struct {
	pool    *pool.Pool
	observe client.Observer

	adding sync.Mutex
	byName atomic.Pointer[map[string]*client.Client] // never changed in place
}

func newClients(p *pool.Pool, observe client.Observer) *clients {
	c := &clients{pool: p, observe: observe}
	c.byName.Store(&map[string]*client.Client{})
	return c
}

// of takes a lock only for a caller's first request.
func (c *clients) of(caller string) *client.Client {
	if known := (*c.byName.Load())[caller]; known != nil {
		return known
	}
	c.adding.Lock()
	defer c.adding.Unlock()
	all := maps.Clone(*c.byName.Load())
	if all[caller] == nil {
		all[caller] = client.Over(c.pool.NewShare(), c.observe)
		c.byName.Store(&all)
	}
	return all[caller]
}
