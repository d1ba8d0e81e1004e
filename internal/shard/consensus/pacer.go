package consensus

import (
	"sync"
	"time"

	"example.com/velocity/internal/host"
)

const (
	longestTurn = 200 * time.Millisecond
	longestRest = 100 * time.Millisecond
)

// A Pacer lets a node's groups send old entries one message at a time, and rests after each for as long as it took to
// arrive. So catching up adds at most one message to any queue, and takes less of a network or a core the busier it is.
type Pacer struct {
	Host host.Host

	mu      sync.Mutex
	busy    bool
	waiting []func(*turn)
}

// A turn lasts from reading a message until the receiver has it.
type turn struct {
	pacer *Pacer
	began time.Duration
	once  sync.Once
}

// take calls send from a job, once the turns before it have ended.
func (p *Pacer) take(send func(*turn)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, send)
	if !p.busy {
		p.busy = true
		p.Host.Go(host.Stream, p.next)
	}
}

func (p *Pacer) next() {
	p.mu.Lock()
	p.busy = len(p.waiting) > 0
	if !p.busy {
		p.mu.Unlock()
		return
	}
	send := p.waiting[0]
	p.waiting[0], p.waiting = nil, p.waiting[1:]
	p.mu.Unlock()

	t := &turn{pacer: p, began: p.Host.Now()}
	p.Host.After(longestTurn, t.end)
	send(t)
}

func (t *turn) end() {
	t.once.Do(func() {
		h := t.pacer.Host
		h.After(min(h.Now()-t.began, longestRest), func() { h.Go(host.Stream, t.pacer.next) })
	})
}
