package pool

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/link"
)

// The lanes of a node or a proxy run on its front threads, one on each. Any goroutine may queue a call. The first thread to end a round when
// the queue is due sends it on its own lane, and reads the replies. So that work falls mostly to the threads with time to spare,
// and a lone call stays on one thread.

// runOn gives the lane to a thread.
func (l *lane) runOn(thread host.Rounds) {
	l.thread = thread
	l.rouse = thread.NewTask(host.OnLoop, func() {
		l.taken = l.takeHanded(l.taken[:0])
		if l.guest != nil && len(l.taken) > 0 {
			l.guest.SetParking(l.taken[0].Awaited)
			l.taken = l.pool.addLatecomers(l.taken)
		}
		l.flush(l.taken)
		clear(l.taken)
	}).Wake
}

// sendFrom has each of some front threads hold the queue during its rounds, and send it when it is due.
func (p *Pool) sendFrom(threads []host.Rounds) {
	for _, thread := range threads {
		thread.AroundInput(p.hold, func() { p.endRound(thread) })
	}
}

func (p *Pool) endRound(thread host.Rounds) {
	q := &p.queue
	q.holding.Add(-1)
	if q.len() == 0 {
		return
	}
	now := thread.Now()
	if alarmAt := q.alarmAt.get(); now < alarmAt && alarmAt <= p.due() {
		return
	}
	var b *batch
	q.mu.Lock()
	if now >= p.due() {
		b = p.takeLocked(thread, now)
	} else if now >= q.alarmAt.get() { // it rang too early, and rings only once
		q.alarmAt.set(never)
	}
	p.setAlarmLocked(thread, p.due(), now)
	p.unlock(now)
	p.send(b)
}

// within runs f where the lane's coordinator may be used.
func (l *lane) within(f func()) {
	if l.thread == nil {
		f()
	} else {
		l.thread.After(0, f)
	}
}

func (l *lane) newFrontLink(id cluster.NodeID, config link.Config) carrier {
	if o := &l.pool.options; id == o.From {
		return link.NewPipe(l.thread, config.Receive, o.Loop, o.Serve)
	}
	return link.NewOnLoop(l.thread, config)
}
