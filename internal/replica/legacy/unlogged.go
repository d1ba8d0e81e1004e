package legacy

import "time"

// maxWaiters bounds the batches that wait to settle or for the disk.
const maxWaiters = 1 << 14

// A barrier waits until every row that was pending when it was set has been applied.
type barrier struct {
	position uint64
	urgent   bool          // order the rows at once
	expires  time.Duration // zero for never
	then     func()
}

func (r *Path) whenApplied(b barrier) {
	if r.AllLogged() {
		b.then()
		return
	}
	b.position = r.pending.end
	r.barriers = append(r.barriers, b)
	if b.urgent {
		r.ordering.urgentThrough = b.position
	}
}

func (r *Path) passBarriers() {
	for len(r.barriers) > 0 && r.barriers[0].position <= r.pending.head {
		then := r.barriers[0].then
		r.barriers[0], r.barriers = barrier{}, r.barriers[1:]
		then()
	}
}

// WhenApplied implements core.Unlogged.
func (r *Path) WhenApplied(urgent bool, expires time.Duration, then func()) {
	r.whenApplied(barrier{urgent: urgent, expires: expires, then: then})
	r.scheduleOrder(r.Host.Now())
}

// Oldest implements core.Unlogged.
func (r *Path) Oldest() (arrived time.Duration, exists bool) {
	if r.pending.span() == 0 {
		return 0, false
	}
	return r.pending.at(r.pending.head).arrived, true
}

// LastApplied implements core.Unlogged.
func (r *Path) LastApplied() uint64 { return r.pending.lastApplied }

// LastArrival implements core.Unlogged.
func (r *Path) LastArrival() time.Duration { return r.pending.appliedArrival }
