package inline

import (
	"sync/atomic"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/model/event"
)

// slotsPerResetTurn take about 100 µs.
const slotsPerResetTurn = 1024

// A Reset is a correction of more records than can be listed. Each worker finishes all the commands before it,
// and takes no later one until it has made it.
type Reset struct{ given atomic.Pointer[Afresh] }

// Afresh is what a reset comes to.
type Afresh struct {
	// Drops reports whether a key or a member is to be loaded from the runs again. Any thread may call it.
	Drops func(event.Hash) bool
	// ChangedAfter, unless it is nil, also drops the records that have been changed since that epoch.
	ChangedAfter *Epoch
	// Records are those of them for which the runs aren't complete.
	Records []fold.Touched
}

// Reset puts a reset among the commands, and calls done, unless it is nil, once it has been made. give must follow.
func (c *WorkerPool) Reset(s *Setting, done func()) (give func(*Afresh)) {
	r := new(Reset)
	cmd := eachCommand(s, func(w *worker) { w.finishReset(r.given.Load()) }, done)
	cmd.reset = r
	c.Issue(cmd)
	return func(a *Afresh) {
		r.given.Store(a)
		c.Wake()
	}
}

// readyFor drops a reset's records, some in each turn, and reports whether that is done.
func (w *worker) readyFor(r *Reset) bool {
	given := r.given.Load()
	switch {
	case w.stopping.Load(): // it may never be given
		w.stop()
		return true
	case given == nil || len(w.queues.byKey)+len(w.cold.loading) > 0:
		return false
	}
	then := Setting{Epoch: w.Epoch, Streamed: w.Epoch}
	if given.ChangedAfter != nil {
		then.Streamed = *given.ChangedAfter
	}
	drops := func(key event.Hash, e entry) bool {
		return e.stamp()&asLoaded == 0 && !then.streamed(e.stamp()) || given.Drops(key)
	}
	for slots := 0; w.resetParts < len(w.table.parts); w.resetParts++ {
		if slots >= slotsPerResetTurn {
			w.task.Wake()
			return false
		}
		p := &w.table.parts[w.resetParts]
		w.table.removeAllIf(p, drops)
		slots += len(p.slots)
	}
	return true
}

func (w *worker) finishReset(given *Afresh) {
	w.resetParts, w.evicted.forgottenThrough = 0, w.Runs.Through()
	for _, r := range given.Records {
		if w.owns(r.Key) {
			w.put(w.table.find(r.Hash), r.Hash, r.Record, w.stamp()).seenAgain()
		}
	}
}
