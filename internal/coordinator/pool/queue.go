package pool

import (
	"math"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/platform/spin"
)

const (
	// timerGrace lets a caller find a flush due before the timer has to wake a goroutine for it.
	timerGrace = 30 * time.Microsecond
	// Together holds every goroutine's calls, so it may hold only so many, for so long.
	mostHeld    = 64
	longestHold = 500 * time.Microsecond

	never = time.Duration(math.MaxInt64)
)

// A queue holds the calls of the next flush. The caller who finds it due sends it, which saves waking a goroutine.
// A timer does so if no caller comes, or if the flush would hold one up for long. In a node, a front thread always does.
type queue struct {
	mu      spin.Mutex
	arrived line    // since the last flush, or in a burst that fits in the window
	backlog backlog // those that have had to wait for the window
	spare   [][]*coordinator.Call
	dueAt   time.Duration // of the next flush
	roundAt time.Duration // for which a front thread has set a timer
	turn    int
	sending int // bounds how deep calls that are started from Done can nest
	holding int // calls of Together, and front threads' rounds, in progress
	closed  bool

	inUse     []*lane
	briskness briskness
	window    window
	started   int64 // calls given to the lanes
}

func (q *queue) length() int { return q.arrived.length() + q.backlog.length }

// Submit starts a call. It may write to sockets, but never waits.
func (p *Pool) Submit(call *coordinator.Call) {
	now, q := call.Begin(p.host), &p.queue
	if call.Map.Provisional() { // the cluster may read the call's fields and families differently
		call.Refuse(answer.CatchingUp)
		return
	}
	q.mu.Lock()
	first := q.length() == 0
	q.add(call, now)
	if q.holding > 0 && q.length() < mostHeld && !q.closed {
		if first {
			p.setAlarm(longestHold)
		}
		q.mu.Unlock()
		return
	}
	p.sendIfDueUnlocking(now, first)
}

// Together runs submit, and lets all the calls that it submits share their frames. It must not wait for any of them.
func (p *Pool) Together(submit func()) {
	p.hold()
	defer p.release()
	submit()
}

func (p *Pool) hold() {
	p.queue.mu.Lock()
	defer p.queue.mu.Unlock()
	p.queue.holding++
}

// release ends a Together, even one that panics.
func (p *Pool) release() {
	now, q := p.host.Now(), &p.queue
	q.mu.Lock()
	q.holding--
	if q.dueAt-now < Gap/2 { // these calls have gathered already
		q.dueAt = now
	}
	p.sendIfDueUnlocking(now, q.length() > 0)
}

func (p *Pool) sendIfDueUnlocking(now time.Duration, setTimer bool) {
	q := &p.queue
	if p.timer == nil && !q.closed {
		if setTimer { // no front thread is in a round
			p.lanes[0].rouse()
		}
		q.mu.Unlock()
		return
	}
	setTimer = p.hurryFullBatch(now) || setTimer
	wait, brief := q.dueAt-now, min(q.length(), p.fullBatch()) <= leastBatch
	if wait <= 0 && brief && q.sending < len(p.lanes) || q.closed {
		p.sendUnlocking(nil, now)
		return
	}
	if setTimer { // under the lock, or a later setting could replace an earlier one
		p.setAlarm(wait)
	}
	q.mu.Unlock()
}

// hurryFullBatch reports whether it has made the flush due early.
func (p *Pool) hurryFullBatch(now time.Duration) bool {
	q, batch := &p.queue, p.fullBatch()
	full := q.dueAt > now && q.length() >= batch && p.room(now) >= batch
	if full {
		q.dueAt = now
	}
	return full
}

// setAlarm has a client's queue sent after a time, unless a caller does so first.
func (p *Pool) setAlarm(after time.Duration) {
	if p.timer != nil {
		p.timer.Set(max(after, 0) + timerGrace)
	}
}

func (q *queue) add(call *coordinator.Call, now time.Duration) {
	w := waitingCall{call: call, since: now, deadline: now + call.Timeout}
	w.caller = call.Caller
	for w.shard = range call.Shards {
		break
	}
	q.arrived.add(w)
}

func (p *Pool) sendOverdue() {
	for p.timer.Wait() {
		p.queue.mu.Lock()
		p.sendUnlocking(nil, p.host.Now())
	}
}

// sendUnlocking takes what is due under the queue's lock, which the caller holds, and releases it to send.
// A front thread names its own lane.
func (p *Pool) sendUnlocking(l *lane, now time.Duration) {
	q := &p.queue
	if q.length() == 0 {
		q.mu.Unlock()
		return
	}
	refused := q.expire(now)
	calls, more := q.take(p.room(now), p.fullBatch(), now)
	q.sending++
	if l == nil {
		l = p.laneFor(calls, now)
	}
	p.passTurn()
	if !more {
		refused = q.backlog.shed(refused, now)
	}
	p.schedule(l, more, now)
	q.mu.Unlock()

	if len(calls) > 0 {
		l.flush(calls)
		clear(calls)
	}
	for _, call := range refused {
		call.Refuse(answer.Overloaded)
	}

	ended := p.host.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	if !more && l != p.relay {
		q.dueAt = max(q.dueAt, ended+p.restAfter(ended-now))
	}
	q.sending--
	q.spare = append(q.spare, calls[:0])
}

// schedule sets the time of the next flush.
func (p *Pool) schedule(l *lane, more bool, now time.Duration) {
	q := &p.queue
	if l == p.relay && q.length() == 0 {
		q.dueAt = min(max(q.dueAt, now-savedGaps*p.gap), now) + p.gap
		return
	}
	q.dueAt = now + p.gap
	if q.length() == 0 {
		return
	}
	if more {
		q.dueAt = now
	}
	p.setAlarm(q.dueAt - now)
}

// room returns how many more calls fit in the window.
func (p *Pool) room(now time.Duration) int {
	q := &p.queue
	var finished int64
	for _, l := range q.inUse {
		finished += l.engine.Finished()
	}
	if now-q.window.resizedAt >= resizeEvery {
		var quickest time.Duration
		var wasted int64
		for _, l := range p.lanes {
			wasted += l.roundTrips.TakeWasted()
			if took := l.roundTrips.TakeQuickest(); took != 0 && (quickest == 0 || took < quickest) {
				quickest = took
			}
		}
		q.window.review(now, wasted > 0)
		q.window.resize(now, finished, quickest)
	}
	return q.window.allows(p.fullBatch()) - int(q.started-finished)
}

// take removes as many calls as there is room for. If those make two batches it takes one, and reports that more can follow at once.
func (q *queue) take(room, batch int, now time.Duration) (calls []*coordinator.Call, more bool) {
	if last := len(q.spare) - 1; last >= 0 {
		calls, q.spare = q.spare[last], q.spare[:last]
	}
	count, allFit := min(q.length(), room), q.length() <= room
	if more = count >= 2*batch; more {
		count = batch
	}
	if b := &q.backlog; b.length == 0 && (allFit || q.length() == 0) {
		for len(calls) < count {
			calls = append(calls, q.arrived.takeFirst().call)
		}
	} else {
		for q.arrived.length() > 0 {
			b.add(q.arrived.takeFirst(), now)
		}
		if !allFit && !more {
			calls = b.takeReserves(calls, q.window.allows(batch), now)
		}
		calls = b.takeInTurns(calls, count, allFit)
		b.noteFlush(!more, now)
	}
	q.started += int64(len(calls))
	q.arrived.compact()
	return calls, more
}

// expire removes the calls that the window has held back until their deadline, or all once the queue is closed.
func (q *queue) expire(now time.Duration) (refused []*coordinator.Call) {
	if !q.closed {
		return q.backlog.expire(nil, now)
	}
	for refused = q.backlog.abandon(nil); q.arrived.length() > 0; {
		refused = append(refused, q.arrived.takeFirst().call)
	}
	return refused
}

// closeQueue refuses what is left, and whatever comes later.
func (p *Pool) closeQueue() {
	if p.timer != nil {
		p.timer.Close()
	}
	p.queue.mu.Lock()
	p.queue.closed = true
	p.sendUnlocking(nil, p.host.Now())
}
