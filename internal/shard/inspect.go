package shard

import (
	"errors"
	"time"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
)

// ErrNotServing says that a replica can't vouch for holding every acknowledged event.
var ErrNotServing = errors.New("this node has no replica of the shard that has caught up")

// ErrErasing says that the views can't be compared with the log until an erasure has been swept from both.
var ErrErasing = errors.New("an erasure is under way on this replica; try again when it has ended")

// WhenComplete calls done once the saved log holds every event acknowledged before now. It gives up silently after patience.
func (r *Replica) WhenComplete(patience time.Duration, done func()) error {
	r.Lock()
	defer r.Unlock()
	now := r.Host.Now()
	if !r.serving || !r.peers.inMajority(now-aliveFor) && now-r.openedAt > aliveFor {
		return ErrNotServing
	}
	r.askForProofs()
	r.await(awaited{func() bool { return r.peers.completeAt >= now }, now + patience, func() {
		r.whenDrained(true, now+patience, func() { r.later(done) })
	}})
	return nil
}

// Recompute brings the batch view up to the saved log.
func (r *Replica) Recompute(done func(error)) {
	r.Lock()
	defer r.Unlock()
	if !r.serving || r.store == nil {
		r.later(func() { done(ErrNotServing) })
		return
	}
	r.store.Recompute(func(err error) { r.later(func() { done(err) }) })
}

// A View gives blocking access to a serving replica's files.
type View struct {
	Counts  *counts.Store
	files   *storage
	through uint64
}

// Rows visits every row of the saved log.
func (v View) Rows(visit func(*event.Row) error) error {
	return v.files.rows(1, v.through, func(_ uint64, row *event.Row) error { return visit(row) })
}

// Expired reports whether the log has let any of its entries go.
func (v View) Expired() bool { return v.files.log.First() > 1 }

// InspectViews is Inspect for a reader that expects the views to match the log.
func (r *Replica) InspectViews(read func(View) error) error {
	return r.Inspect(func(v View) error {
		before, swept := r.sweptErasures()
		if !swept {
			return ErrErasing
		}
		err := read(v)
		if after, swept := r.sweptErasures(); after != before || !swept {
			return errErasedMeanwhile
		}
		return err
	})
}

func (r *Replica) sweptErasures() (_ *event.Erasures, swept bool) {
	r.Lock()
	defer r.Unlock()
	return r.erasures, !r.unswept() && r.state.Tombstones.List.Len() >= r.Node.Map().Tombstones.Len()
}

var errErasedMeanwhile = errors.New("an erasure began meanwhile; try again")

// Inspect calls read without the lock, and keeps the files open until it returns.
func (r *Replica) Inspect(read func(View) error) error {
	r.Lock()
	if !r.serving || r.store == nil || r.comparing.suspect {
		r.Unlock()
		return ErrNotServing
	}
	view := View{r.store, r.storage, r.saved}
	view.files.jobs.running.Add(1)
	r.Unlock()
	defer view.files.jobs.running.Add(-1)
	err := read(view)
	if errors.Is(err, vfs.ErrDamaged) {
		r.failFiles(view.files, viewsFault, err)
	}
	return err
}
