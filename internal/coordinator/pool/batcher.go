package pool

import (
	"sync"

	"example.com/velocity/internal/coordinator"
)

// A Batcher is one goroutine's way into a client's pool. Its Together holds back only its own calls, however many they are,
// and then sends them at once. So a bulk sender fills its frames.
type Batcher struct {
	*Pool

	mu        sync.Mutex // a call that is checked again is submitted by another goroutine
	gathering bool
	calls     []*coordinator.Call
}

// NewBatcher returns one that needs no closing.
func (p *Pool) NewBatcher() *Batcher { return &Batcher{Pool: p} }

// Widen lets some times the usual number of calls be in flight. When the cluster is busy, other callers wait behind them.
func (p *Pool) Widen(times int) { p.gates.Widen(times) }

// Submit is Pool.Submit. A bulk sender's stamps come from its source, and say nothing of its own clock.
func (b *Batcher) Submit(call *coordinator.Call) {
	call.StampClock = 0
	if call.Map.Provisional() || !b.gather(call) {
		b.Pool.Submit(call)
	}
}

func (b *Batcher) gather(call *coordinator.Call) (gathered bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.gathering {
		call.Begin(b.host)
		b.calls = append(b.calls, call)
	}
	return b.gathering
}

// Together runs submit, and then sends the calls that it has submitted.
func (b *Batcher) Together(submit func()) {
	b.setGathering(true)
	submit()
	b.setGathering(false)

	for _, call := range b.calls {
		b.queue.add(call)
	}
	b.sendNow()
	clear(b.calls)
	b.calls = b.calls[:0]
}

func (b *Batcher) setGathering(gathering bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.gathering = gathering
}
