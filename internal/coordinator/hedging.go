package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/coordinator/hedge"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/transport/wire"
)

// A frame that goes directly outlasts any one node, but one that goes through a door depends on it. So the rows of a late one
// are hedged: they are sent again, directly, with the same marks. The whole shard may be slow, so hedges have a budget.
// They are free once the door has been outrun, which means that a later frame has been answered while it has answered none.

const (
	// avoidOutrunFor is long enough for a door that is still away to be found silent.
	avoidOutrunFor = silentAfter + silentAfter/3
	// watchGrain is the least time between two looks at the frames.
	watchGrain = 500 * time.Microsecond
)

// A passed is a frame that has gone through a door. Its memory may since have been reused.
type passed struct {
	frame  *frame
	number uint64
}

func passedOf(f *frame) passed { return passed{f, f.ID.Number} }

func (p passed) lasts() bool { return p.frame.ID.Number == p.number && p.frame.door != 0 }

// A watch follows the frames that a coordinator has sent through doors, to hedge those that are late.
type watch struct {
	recent      fifo.Queue[passed]
	late        []passed           // and not hedged
	unconfirmed fifo.Queue[passed] // writes that are no longer recent
	tail        hedge.Tail
	budget      hedge.Budget
	timerAt     time.Duration // when the latest timer fires, or zero; earlier timers do nothing
}

func (r *row) isAwaited(f *frame) bool {
	return r.call != nil && !r.part.resolved && r.call.latestFrame(r.part) == f
}

func (f *frame) isAwaited() bool {
	return !f.failed && slices.ContainsFunc(f.rows, func(r row) bool { return r.isAwaited(f) })
}

// watchPassed starts timing a frame that has just been sent to a door.
func (c *Coordinator) watchPassed(f *frame, now time.Duration) {
	f.lateAt = f.madeAt + min(c.watch.tail.Usual(), c.watch.tail.Hurried(f.timeLeft(f.madeAt)))
	c.watch.recent.Add(passedOf(f))
	c.lookBy(f.lateAt, now)
}

func (c *Coordinator) lookBy(at, now time.Duration) {
	w := &c.watch
	if at = max(at, now+watchGrain); w.timerAt != 0 && w.timerAt <= at {
		return
	}
	w.timerAt = at
	c.config.Host.After(at-now, func() {
		c.mu.Lock()
		defer c.unlock()
		if w.timerAt == at {
			w.timerAt = 0
			c.lookAtPassed(c.config.Host.Now())
		}
	})
}

func (c *Coordinator) lookAtPassed(now time.Duration) {
	w := &c.watch
	for w.recent.Len() > 0 {
		oldest := *w.recent.At(0)
		if oldest.lasts() && now < oldest.frame.lateAt {
			c.lookBy(oldest.frame.lateAt, now)
			break
		}
		if w.recent.TakeFirst(); oldest.lasts() {
			w.late = append(w.late, oldest)
			w.unconfirmed.Add(oldest)
		}
	}
	inFlight := w.recent.Len() + len(w.late)
	w.late = slices.DeleteFunc(w.late, func(p passed) bool {
		return !p.lasts() || !p.frame.isAwaited() || c.hedgeLate(p.frame, inFlight, now)
	})
	if len(w.late) > 0 {
		c.lookBy(now+w.tail.Usual()/2, now)
	}
	c.confirmOverdue(now)
}

// hedgeLate suspects the frame's door, and reports whether it has sent a hedge.
func (c *Coordinator) hedgeLate(f *frame, inFlight int, now time.Duration) bool {
	if s := &c.view.shard(f.Shard).doors; s.suspect == 0 {
		s.suspect, s.suspectedAt = f.door, now
	}
	hasTime := func(r row) bool {
		return r.isAwaited(f) && !r.call.standsIn && !c.watch.tail.TooLate(r.call.deadline-now, r.call.Timeout)
	}
	if !slices.ContainsFunc(f.rows, hasTime) || !c.watch.budget.Spend(c.watch.tail.Limit(now-f.madeAt, inFlight)) {
		return false
	}
	c.askDirectly(f, now)
	return true
}

// askDirectly gives new rows to the calls that wait for a frame, which may yet answer them too.
func (c *Coordinator) askDirectly(f *frame, now time.Duration) {
	f.waiting++
	for i := range f.rows {
		if r := f.rows[i]; r.isAwaited(f) && !r.call.standsIn {
			r.part.askedAt, r.call.avoidsDoors = 0, true
			c.reviewRecall(r.call, now)
			c.ask(r.call, now)
		}
	}
	if f.waiting--; f.waiting == 0 {
		c.retire(f, now)
	}
}

// giveUpOnDoor is askDirectly for a frame that won't be answered soon, so that no stand-in need keep its place either.
func (c *Coordinator) giveUpOnDoor(f *frame, now time.Duration) {
	for _, r := range f.rows {
		if r.isAwaited(f) && r.call.standsIn {
			r.part.askedAt = 0
		}
	}
	c.askDirectly(f, now)
}

// noteAnswered is called when a frame's replies have resolved some of its parts. It times the frame's door, and decides about
// a suspected one: that is cleared if it has answered, and avoided if a later frame has outrun it.
func (c *Coordinator) noteAnswered(f *frame, now time.Duration) {
	w, s := &c.watch, &c.view.shard(f.Shard).doors
	if f.door != 0 && !f.timed {
		if f.timed = true; now-f.madeAt <= w.tail.Usual() {
			w.budget.Earn()
		}
		w.tail.Note(now-f.madeAt, now)
	}
	switch suspect := s.suspect; {
	case suspect == 0:
	case f.door == suspect:
		s.suspect = 0
	case f.madeAt >= s.suspectedAt:
		s.suspect, s.find(suspect).avoidedUntil = 0, now+avoidOutrunFor
		w.budget.Refund()
		c.leaveDoor(func(other *frame) bool { return other.door == suspect && other.Shard == f.Shard }, now)
	}
}

// leaveDoor hedges some frames whatever the budget.
func (c *Coordinator) leaveDoor(chosen func(*frame) bool, now time.Duration) {
	leave := func(p passed) {
		if p.lasts() && chosen(p.frame) && p.frame.isAwaited() {
			c.giveUpOnDoor(p.frame, now)
		}
	}
	for _, p := range c.watch.late {
		leave(p)
	}
	for i := range c.watch.recent.Len() {
		leave(*c.watch.recent.At(i))
	}
}

// loseDoors forgets the doors of a node whose link is lost, and hedges the frames that they had. The node announces its open
// doors again on the next link.
func (c *Coordinator) loseDoors(id cluster.NodeID, now time.Duration) {
	for _, s := range c.view.shards {
		if s != nil {
			s.doors.shut(id)
		}
	}
	c.leaveDoor(func(f *frame) bool { return f.door == id }, now)
}

// confirmOverdue confirms the writes that went through a door long ago, even if their calls haven't ended, and names the
// shards that lack them so far.
// A door confirms its joined frame only once all its coordinators have. Without this, one slow shard would leave nearly every
// joined frame unconfirmed, and all their rows would be delivered to all shards.
func (c *Coordinator) confirmOverdue(now time.Duration) {
	w, within, confirmed := &c.watch, wire.ConfirmationWait(c.view.layout)*3/4, false
	for ; w.unconfirmed.Len() > 0; w.unconfirmed.TakeFirst() {
		oldest := *w.unconfirmed.At(0)
		f := oldest.frame
		if !oldest.lasts() || !f.AwaitsConfirmation() {
			continue
		}
		if now-f.madeAt < within {
			c.lookBy(f.madeAt+within, now)
			break
		}
		for _, r := range f.rows {
			if r.call != nil {
				f.noteLacking(r.call)
			}
		}
		c.confirm(f, now)
		confirmed = true
	}
	if confirmed {
		c.outbox.flush(now, now)
	}
}
