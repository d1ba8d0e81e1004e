package pool

import (
	"time"

	"example.com/velocity/internal/request/coordinator"
	"example.com/velocity/internal/spin"
)

// flushGap is how long calls gather to share their frames, each of which costs both ends system calls. A lone call doesn't wait.
const flushGap = 150 * time.Microsecond

// A queue holds the calls of the next frame. The caller who finds it due sends it, which saves waking a goroutine.
// A timer does so if no caller comes.
type queue struct {
	timer *shortTimer

	mu        spin.Mutex
	calls     []*coordinator.Call
	spare     [][]*coordinator.Call
	flushedAt time.Duration
	turn      int // lanes take turns, so that a node can serve one frame while it is still on the one before
	sending   int // bounds how deep calls that are started from Done can nest
	closed    bool
}

// Submit starts a call. It may write to a socket, but never waits.
func (p *Pool) Submit(call *coordinator.Call) {
	now, q := call.Begin(p.host), &p.queue
	q.mu.Lock()
	q.calls = append(q.calls, call)
	wait, first := q.flushedAt+flushGap-now, len(q.calls) == 1
	if wait <= 0 && q.sending < len(p.lanes) || q.closed {
		p.sendUnlocking(now)
		return
	}
	q.mu.Unlock()
	if first {
		q.timer.set(max(wait, 0) + flushGap/2)
	}
}

func (p *Pool) sendOverdue() {
	for p.queue.timer.wait() {
		p.queue.mu.Lock()
		p.sendUnlocking(p.host.Now())
	}
}

func (p *Pool) sendUnlocking(now time.Duration) {
	q := &p.queue
	calls := q.calls
	if len(calls) == 0 {
		q.mu.Unlock()
		return
	}
	if q.calls = nil; len(q.spare) > 0 {
		q.calls, q.spare = q.spare[len(q.spare)-1], q.spare[:len(q.spare)-1]
	}
	q.flushedAt, q.turn = now, (q.turn+1)%len(p.lanes)
	q.sending++
	l := p.lanes[q.turn]
	q.mu.Unlock()

	l.flush(calls)
	clear(calls)

	q.mu.Lock()
	defer q.mu.Unlock()
	q.sending--
	q.spare = append(q.spare, calls[:0])
}

// closeQueue follows the closing of the lanes, which refuse what is left.
func (p *Pool) closeQueue() {
	p.queue.timer.close()
	p.queue.mu.Lock()
	p.queue.closed = true
	p.sendUnlocking(p.host.Now())
}
