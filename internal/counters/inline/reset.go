package inline

import (
	"sync/atomic"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/model/event"
)

// slotsPerResetTurn take about 100 µs.
const slotsPerResetTurn = 1024

// Afresh is what a reset comes to.
type Afresh struct {
	// Drops reports whether a key or a member is to be loaded from the runs again. Any thread may call it.
	// If it is nil, nothing is dropped.
	Drops func(event.Hash) bool
	// ChangedAfter, unless it is nil, also drops the records that have been changed since that epoch.
	ChangedAfter *Epoch
	// Records are those of them for which the runs aren't complete.
	Records []fold.Touched
}

// Reset puts a correction of more records than can be listed among the commands. Each worker finishes all the commands before it,
// and takes no later one until it has made it. done, unless it is nil, is called then. give must follow.
func (c *WorkerPool) Reset(s *Setting, done func()) (give func(*Afresh)) {
	var given atomic.Pointer[Afresh]
	cmd := eachCommand(s, func(w *worker) {
		for _, share := range w.shares {
			share.startAfresh(given.Load().Records)
		}
	}, done)
	cmd.ready = func(w *worker) bool { return given.Load() != nil && w.dropFor(given.Load()) }
	c.Issue(cmd)
	return func(a *Afresh) {
		given.Store(a)
		c.Wake()
	}
}

// dropFor drops a reset's records, some in each turn, and reports whether that is done.
func (w *worker) dropFor(a *Afresh) bool {
	for _, s := range w.shares {
		if len(s.queues.byKey)+len(s.cold.loading) > 0 {
			return false
		}
		if a.Drops != nil && !s.dropSome(a) {
			w.task.Wake()
			return false
		}
	}
	return true
}

func (s *share) dropSome(a *Afresh) (done bool) {
	then := Setting{Epoch: s.Epoch, Streamed: s.Epoch}
	if a.ChangedAfter != nil {
		then.Streamed = *a.ChangedAfter
	}
	drops := func(key event.Hash, e entry) bool {
		return e.stamp()&asLoaded == 0 && !then.streamed(e.stamp()) || a.Drops(key)
	}
	for slots := 0; s.resetParts < len(s.table.parts); s.resetParts++ {
		if slots >= slotsPerResetTurn {
			return false
		}
		p := &s.table.parts[s.resetParts]
		s.table.removeAllIf(p, drops)
		slots += len(p.slots)
	}
	return true
}

// startAfresh takes its own among the records for which the runs aren't complete. Any key that is absent then may be in any run.
func (s *share) startAfresh(records []fold.Touched) {
	s.resetParts, s.evicted.forgottenThrough = 0, s.Runs.Through()
	for _, r := range records {
		if s.owns(r.Key) {
			s.put(s.table.find(r.Hash), r.Hash, r.Record, s.stamp()).seenAgain()
		}
	}
}

// TakeOn must be the first command whose setting isn't Leaving. The workers take no later one until give has been called,
// with the left keys' records for which the runs aren't complete. If those couldn't be made, the keys stay left.
func (c *WorkerPool) TakeOn(s *Setting) (give func(records []fold.Touched, made bool)) {
	type outcome struct {
		records []fold.Touched
		made    bool
	}
	var given atomic.Pointer[outcome]
	cmd := eachCommand(s, func(w *worker) {
		if o := given.Load(); o.made {
			w.open(leftShare)
			w.adopt(s)
			w.shares[leftShare].startAfresh(o.records)
		}
	}, nil)
	cmd.ready = func(*worker) bool { return given.Load() != nil }
	c.Issue(cmd)
	return func(records []fold.Touched, made bool) {
		given.Store(&outcome{records, made})
		c.Wake()
	}
}
