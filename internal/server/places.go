package server

import (
	"container/list"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/platform/quota"
)

// The limits on connections. Other nodes' don't count as callers', so a crowd of callers can't keep them out.
const (
	maxCallers  = 16384
	maxGreeting = 4096 // connections that have yet to show their protocol, or to finish a link's handshake
	// memoryPerCaller of a node's bound allows one connection, whose buffers take a fraction of that.
	memoryPerCaller = 128 << 10
	// greetingGrace is how long a connection may be silent before it has to make room for a new one.
	greetingGrace = time.Second
	// idleGrace is the same for an HTTP/1.1 connection between requests.
	idleGrace = time.Second
	// idleSearch is how many connections a newcomer looks through for an idle one.
	idleSearch = 256
)

var (
	errTooManyConnections = errors.New("this node has as many connections as it allows; reuse connections, or try another node")
	errTokensConnections  = errors.New("this token has its share of the node's connections; reuse connections, or try another node")
)

// processStart lets a monotonic time fit in an integer.
var processStart = time.Now()

// places decide which connections a port keeps.
//
// A connection is a stranger until it makes a call, which charges it to its caller. There are a few more places than
// callers can have, so a full node still answers a probe, and can tell a new caller why it is refused.
type places struct {
	maxCallers, maxGreeting int
	spare                   int
	byToken                 *quota.Quota
	refusal                 error

	mu        sync.Mutex
	callers   int
	greeting  list.List // of *connection, oldest first
	excused   int       // those that greet too, but wait for this node
	strangers list.List // the callers that have yet to show a good token, likewise
	charged   list.List // the others, in the order in which to look for an idle one
}

// A place is what places know of one connection, under their lock.
type place struct {
	since                       time.Time
	greeting, stranger, charged *list.Element
	counted                     bool
	share                       *quota.Share
	idleSince                   atomic.Int64 // from processStart, or 0; it needs no lock
}

// setIdle notes whether a connection of HTTP/1.1 is between requests.
func (p *place) setIdle(idle bool) {
	var since time.Duration
	if idle {
		since = time.Since(processStart)
	}
	p.idleSince.Store(int64(since))
}

// newPlaces leaves half of the process's descriptors to storage and to other nodes.
func newPlaces(descriptors int, memory int64, hasTokens bool) *places {
	greeting := max(min(maxGreeting, descriptors/8), 1)
	callers := max(min(maxCallers, descriptors/2-greeting, int(memory/memoryPerCaller)), 1)
	p := &places{
		maxCallers: callers, maxGreeting: greeting, spare: max(callers/64, 8),
		byToken: quota.New(int64(callers), hasTokens), refusal: errTooManyConnections,
	}
	if hasTokens {
		p.refusal = errTokensConnections
	}
	return p
}

func descriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// arrive gives a new connection a place among those that greet, and reports false if it has to wait for one.
func (p *places) arrive(c *connection) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.greeting.Len()+p.excessWaitersLocked() >= p.maxGreeting {
		oldest := p.greeting.Front()
		if oldest == nil || time.Since(oldest.Value.(*connection).since) < greetingGrace {
			return false
		}
		p.evictLocked(oldest.Value.(*connection))
	}
	c.since, c.greeting = time.Now(), p.greeting.PushBack(c)
	return true
}

// hasExcessWaiters reports that more connections wait for this node than callers have left places for.
func (p *places) hasExcessWaiters() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.excessWaitersLocked() > 0
}

func (p *places) excessWaitersLocked() int { return max(p.excused-max(p.maxCallers-p.callers, 0), 0) }

// excuse keeps a connection that greets from eviction while it waits for this node. Its grace begins anew at resume.
// Meanwhile it takes a place that callers don't use, if there is one, so that the port goes on accepting.
func (p *places) excuse(c *connection) (resume func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	unlist(&p.greeting, &c.greeting)
	p.excused++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.excused--
		c.since, c.greeting = time.Now(), p.greeting.PushBack(c)
	}
}

func (p *places) greeted(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	unlist(&p.greeting, &c.greeting)
}

func unlist(from *list.List, entry **list.Element) {
	if *entry != nil {
		from.Remove(*entry)
		*entry = nil
	}
}

// admit counts a connection as a caller's. If there is no room, the oldest stranger gives up its place.
func (p *places) admit(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.callers >= p.maxCallers+p.spare {
		p.evictLocked(p.strangers.Front().Value.(*connection))
	}
	p.callers++
	c.counted, c.stranger = true, p.strangers.PushBack(c)
}

// charge has a connection count against the first caller who shows a good token on it.
// If that caller has its share already, one of its idle connections makes room.
func (p *places) charge(c *connection, caller string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.stranger == nil {
		return nil
	}
	share := p.byToken.For(caller)
	for !share.Take(1) {
		idle := p.findIdleLocked(share)
		if idle == nil {
			return p.refusal
		}
		p.evictLocked(idle)
	}
	c.share, c.charged = &share, p.charged.PushBack(c)
	unlist(&p.strangers, &c.stranger)
	return nil
}

// findIdleLocked goes on from where the last search ended.
func (p *places) findIdleLocked(of quota.Share) *connection {
	latest := int64(time.Since(processStart) - idleGrace)
	for range min(p.charged.Len(), idleSearch) {
		c := p.charged.Front().Value.(*connection)
		p.charged.MoveToBack(c.charged)
		if since := c.idleSince.Load(); since != 0 && since <= latest && *c.share == of {
			return c
		}
	}
	return nil
}

func (p *places) evictLocked(c *connection) {
	p.leaveLocked(c)
	go c.socket.Close() // whoever serves it finds it closed
}

func (p *places) leave(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leaveLocked(c)
}

func (p *places) leaveLocked(c *connection) {
	unlist(&p.greeting, &c.greeting)
	unlist(&p.strangers, &c.stranger)
	unlist(&p.charged, &c.charged)
	if c.counted {
		p.callers--
	}
	if c.share != nil {
		c.share.Return(1)
	}
	c.counted, c.share = false, nil
}
