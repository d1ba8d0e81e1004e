package pool

import (
	"time"

	"example.com/velocity/internal/platform/host"
)

// Waking a lane would cost a caller as much as ten calls. So while a client goes straight to the replicas, its queue is paced:
// after each flush the first lane sets itself a timer for the next, and callers make no system call. See journal/shared-client.md.

// pacerGrace is how late that lane may be before a caller sends the queue, perhaps to another lane.
const pacerGrace = Gap

func (p *Pool) pacer() host.Rounds { return p.directLanes()[0].thread }

func (p *Pool) startPacer() { p.pacer().AroundInput(func() {}, p.endPacersRound) }

// callersGrace returns how long callers leave a flush that is due to others.
func (p *Pool) callersGrace() time.Duration {
	if p.queue.paced.Load() {
		return pacerGrace
	}
	return 0
}

// paceLocked sets the alarm for the flush after a batch, before any call has come. It expects them to come as that batch's did.
func (p *Pool) paceLocked(b *batch, latest, now time.Duration) {
	q := &p.queue
	at := q.readsDueAt.get()
	if hadRead := !b.calls[0].Write; !hadRead {
		untilAmple := (now - q.flushedAt) / time.Duration(len(b.calls)) * ampleWrites
		at = max(at, min(now+untilAmple, latest))
	}
	q.paced.Store(true)
	q.dueAt.set(at)
	q.alarmAt.set(at)
	p.pacer().After(at-now, func() {})
}

// endPacersRound sends the queue if the alarm has rung. It gives a Together that has begun since that was set its time.
func (p *Pool) endPacersRound() {
	q, now := &p.queue, p.host.Now()
	if !q.paced.Load() || now < q.alarmAt.get() {
		return
	}
	heldUntil := p.due() + longestHold
	if now >= heldUntil || p.sendAt(now) <= now {
		p.sendNow(p.pacer())
		return
	}
	q.mu.Lock()
	q.alarmAt.set(never)
	p.setAlarmLocked(nil, heldUntil, now)
	p.unlock(now)
}
