package pool

import (
	"slices"
	"time"

	"example.com/velocity/internal/machine/shorttimer"
	"example.com/velocity/internal/request/coordinator"
	"example.com/velocity/internal/spin"
)

const (
	// flushGap is how long calls gather to share their frames, each of which costs both ends system calls.
	// A lone call doesn't wait.
	flushGap        = 150 * time.Microsecond
	mostCallsAtOnce = 256
	mostHeld        = 64 // so that a long Together doesn't hold up other callers

	// Calls that don't fit in the window wait here. That absorbs a burst or a pause, but a queue that stands for
	// burstFor is overload: then whatever has waited for sheddingWait is refused, so that the rest are served in time.
	burstFor     = 500 * time.Millisecond
	sheddingWait = 5 * time.Millisecond
	calmAfter    = 100 * time.Millisecond
	mostWaiting  = 1 << 17
	sweepEvery   = time.Millisecond
)

// A queue holds the calls of the next frame. The caller who finds it due sends it, which saves waking a goroutine.
// A timer does so if no caller comes.
type queue struct {
	timer *shorttimer.Timer

	mu        spin.Mutex
	waiting   []waitingCall // from head on
	head      int
	spare     [][]*coordinator.Call
	flushedAt time.Duration
	turn      int // lanes take turns, so that a node can serve one frame while it is still on the one before
	sending   int // bounds how deep calls that are started from Done can nest
	holding   int // calls of Together in progress
	closed    bool

	window          window
	started         int64         // calls given to the lanes
	fullSince       time.Duration // zero unless the window has held calls back ever since
	sweptAt, shedAt time.Duration
}

type waitingCall struct {
	call            *coordinator.Call
	since, deadline time.Duration
}

func (q *queue) length() int { return len(q.waiting) - q.head }

// Submit starts a call. It may write to a socket, but never waits.
func (p *Pool) Submit(call *coordinator.Call) {
	now, q := call.Begin(p.host), &p.queue
	q.mu.Lock()
	first := q.length() == 0
	q.waiting = append(q.waiting, waitingCall{call, now, now + call.Timeout})
	if q.holding > 0 && q.length() < mostHeld {
		q.mu.Unlock()
		return
	}
	wait := q.flushedAt + flushGap - now
	if wait <= 0 && q.sending < len(p.lanes) || q.closed {
		p.sendUnlocking(now)
		return
	}
	q.mu.Unlock()
	if first {
		q.timer.Set(max(wait, 0) + flushGap/2)
	}
}

// Together runs submit, and lets all the calls that it submits share their frames. It must not wait for any of them.
func (p *Pool) Together(submit func()) {
	q := &p.queue
	q.mu.Lock()
	q.holding++
	q.mu.Unlock()
	submit()
	now := p.host.Now()
	q.mu.Lock()
	q.holding--
	wait := q.flushedAt + flushGap/2 - now // these calls have gathered already
	if wait <= 0 && q.sending < len(p.lanes) || q.closed || q.length() == 0 {
		p.sendUnlocking(now)
		return
	}
	q.mu.Unlock()
	q.timer.Set(max(wait, 0) + flushGap/2)
}

func (p *Pool) sendOverdue() {
	for p.queue.timer.Wait() {
		p.queue.mu.Lock()
		p.sendUnlocking(p.host.Now())
	}
}

// sendUnlocking takes what is due under the queue's lock, which the caller holds, and releases it to send.
func (p *Pool) sendUnlocking(now time.Duration) {
	q := &p.queue
	if q.length() == 0 {
		q.mu.Unlock()
		return
	}
	refused := q.shed(now)
	calls := q.take(p.room(now), now)
	q.flushedAt, q.turn = now, (q.turn+1)%len(p.lanes)
	q.sending++
	l, more := p.lanes[q.turn], q.length() > 0
	q.mu.Unlock()

	if more {
		q.timer.Set(flushGap)
	}
	if len(calls) > 0 {
		l.flush(calls)
		clear(calls)
	}
	for _, call := range refused {
		call.Refuse()
	}

	q.mu.Lock()
	defer q.mu.Unlock()
	q.sending--
	q.spare = append(q.spare, calls[:0])
}

// room returns how many more calls fit in the window.
func (p *Pool) room(now time.Duration) int {
	q := &p.queue
	var finished int64
	for _, l := range p.lanes {
		finished += l.coordinator.Finished()
	}
	if now-q.window.resizedAt >= resizeEvery {
		var quickest time.Duration
		for _, l := range p.lanes {
			if took := l.coordinator.TakeQuickest(); took != 0 && (quickest == 0 || took < quickest) {
				quickest = took
			}
		}
		q.window.resize(now, finished, quickest)
	}
	return q.window.size - int(q.started-finished)
}

// take removes the oldest calls, as many as there is room for, and notes whether that leaves a backlog.
func (q *queue) take(room int, now time.Duration) (calls []*coordinator.Call) {
	if last := len(q.spare) - 1; last >= 0 {
		calls, q.spare = q.spare[last], q.spare[:last]
	}
	if q.length() <= room {
		q.fullSince = 0
	} else if q.fullSince == 0 {
		q.fullSince = now
	}
	for ; q.head < len(q.waiting) && len(calls) < min(room, mostCallsAtOnce); q.head++ {
		calls = append(calls, q.waiting[q.head].call)
	}
	q.started += int64(len(calls))
	if q.head > len(q.waiting)/2 {
		q.waiting, q.head = slices.Delete(q.waiting, 0, q.head), 0
	}
	return calls
}

// shed removes the calls that won't be sent.
func (q *queue) shed(now time.Duration) (refused []*coordinator.Call) {
	if !q.closed && (q.fullSince == 0 || now-q.sweptAt < sweepEvery) {
		return nil
	}
	q.sweptAt = now
	overloaded := now-q.fullSince > burstFor || now-q.shedAt < calmAfter || q.length() > mostWaiting
	kept := slices.DeleteFunc(q.waiting[q.head:], func(w waitingCall) bool {
		drop := q.closed || w.deadline <= now+sweepEvery || overloaded && now-w.since > sheddingWait
		if drop {
			refused = append(refused, w.call)
		}
		return drop
	})
	q.waiting = q.waiting[:q.head+len(kept)]
	if overloaded && refused != nil {
		q.shedAt = now
	}
	return refused
}

// closeQueue refuses what is left, and whatever comes later.
func (p *Pool) closeQueue() {
	p.queue.timer.Close()
	p.queue.mu.Lock()
	p.queue.closed = true
	p.sendUnlocking(p.host.Now())
}
