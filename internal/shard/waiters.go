package shard

import (
	"slices"
	"time"
)

// maxWaiters bounds the batches that wait to settle or for the disk.
const maxWaiters = 1 << 14

// A barrier waits until every row that was pending when it was set has been applied.
type barrier struct {
	position uint64
	urgent   bool          // order the rows at once
	expires  time.Duration // zero for never
	then     func()
}

func (r *Replica) whenApplied(b barrier) {
	if r.pending.span() == 0 {
		b.then()
		return
	}
	b.position = r.pending.end
	r.barriers = append(r.barriers, b)
	if b.urgent {
		r.ordering.urgentThrough = b.position
	}
}

func (r *Replica) passBarriers() {
	for len(r.barriers) > 0 && r.barriers[0].position <= r.pending.head {
		then := r.barriers[0].then
		r.barriers[0], r.barriers = barrier{}, r.barriers[1:]
		then()
	}
}

// An awaited is a rare wait, for any condition. It is checked after each entry, write, beat and tick.
type awaited struct {
	ready   func() bool
	expires time.Duration // zero for never
	then    func()
}

func (r *Replica) await(a awaited) {
	if a.ready() {
		a.then()
	} else {
		r.awaited = append(r.awaited, a)
	}
}

func (r *Replica) checkAwaited() {
	waiting := r.awaited
	r.awaited = nil
	for _, a := range waiting {
		r.await(a)
	}
}

// whenDrained calls then once all that is pending now is applied, and would still be after a restart.
func (r *Replica) whenDrained(urgent bool, expires time.Duration, then func()) {
	r.whenApplied(barrier{urgent: urgent, expires: expires, then: func() {
		index := max(r.applied, r.pending.lastApplied)
		if urgent && r.saved < index {
			r.group.Save()
		}
		r.await(awaited{func() bool { return r.saved >= index }, expires, then})
	}})
	r.scheduleOrder(r.Host.Now())
}

func (r *Replica) expireWaiters() {
	now := r.Host.Now()
	r.barriers = slices.DeleteFunc(r.barriers, func(b barrier) bool { return b.expires != 0 && b.expires < now })
	r.awaited = slices.DeleteFunc(r.awaited, func(a awaited) bool { return a.expires != 0 && a.expires < now })
	r.checkAwaited()
}
