// Package legacy is the first engine's request path, and the link to its views in package counts.
//
//	serve.go, answer.go   admitting requests and answering them, with permit.go, touch.go, doubts.go and pending.go
//	order.go, push.go     from pending to the log, on a leader and on a follower, with patience.go and receipts.go
//	decoded.go, views.go  from the log to the counts
package legacy

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/replica/compare"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/erasure"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/rollout"
)

// A Lock is the replica's. The views' jobs take it themselves.
type Lock interface {
	sync.Locker
	// Later calls f once the lock has been released.
	Later(f func())
}

// Config is what only this engine needs.
type Config struct {
	Lock           Lock
	Unlocked       host.Host // its timers don't take the lock
	Budget         *counts.Budget
	Tuning         counts.Tuning
	Marker         event.Marker
	RecomputeEvery time.Duration
	PendingRows    int // where the replica starts to refuse writes
}

// A Path is one replica's request path. It implements core.Unlogged and inspect.Values.
type Path struct {
	prefetchable atomic.Pointer[counts.Store] // the store, for those without the lock; nil while closed
	permit       atomic.Pointer[permit]

	*core.Core
	config    Config
	member    membership.View
	eraser    *erasure.Eraser
	comparer  *compare.Comparer
	forwarder *delivery.Forwarder
	backfill  *rollout.Backfill

	store        *counts.Store // nil while closed, and on the control shard
	pending      pendingRows
	restoredFrom uint64
	shrunkAt     time.Duration
	ordering     ordering
	barriers     []barrier
	parked       []parkedAsks
	decoded      decodedEntry // scratch
	news         counts.News
}

const shrinkEvery = 10 * time.Second

// New returns a path with nothing pending.
func New(
	c *core.Core, config Config, member membership.View, eraser *erasure.Eraser, comparer *compare.Comparer,
	forwarder *delivery.Forwarder, backfill *rollout.Backfill,
) *Path {
	return &Path{
		Core: c, config: config, member: member, eraser: eraser, comparer: comparer, forwarder: forwarder, backfill: backfill,
		restoredFrom: entry.NoIndex,
	}
}

// Restore makes a row from the write-ahead log pending again. No entry up to applied holds it. It must precede Start.
func (r *Path) Restore(flags event.RowFlags, families event.FamilyMask, e *event.Event, applied uint64) {
	if s := (&share{e.Copy, e.Sender, families, flags&event.Home != 0}); r.pending.find(s) == nil {
		r.pending.add(s, e.Bytes(), r.Host.Now())
		r.restoredFrom = min(r.restoredFrom, applied+1)
	}
}

// ReplayFrom returns the first entry that may hold a restored row, until the replica has joined its shard.
func (r *Path) ReplayFrom() uint64 { return r.restoredFrom }

// Joined follows the replay of the log.
func (r *Path) Joined() {
	r.restoredFrom = entry.NoIndex
	r.Recount()
}

// Opened follows a change of the core's Views.
func (r *Path) Opened() {
	if v, open := r.Views.(*storeViews); open {
		r.store = v.Store
		r.prefetchable.Store(v.Store)
	}
}

// Closed follows the closing of the replica's files. The pending rows stay.
func (r *Path) Closed() {
	r.store, r.parked = nil, nil
	r.prefetchable.Store(nil)
	r.ordering.dueAt = 0 // its timer does nothing while the replica is closed
}

// LogLost comes before the log is set aside.
func (r *Path) LogLost() { r.pending.forgetApplied() }

// GroupRestarted has every pending row handed to the log again.
func (r *Path) GroupRestarted() { r.ordering.term = 0 }

// ErasuresChanged takes the erased identifiers out of the pending rows.
func (r *Path) ErasuresChanged() {
	r.permit.Store(nil)
	if r.Erasures == nil {
		return
	}
	var e event.Event
	r.pending.each(func(row *pendingRow) {
		if scrubbed := r.Erasures.Scrubbed(row.decode(&e)); scrubbed != nil {
			row.encoded = scrubbed
		}
	})
}

// Recount gives views that are new, or that count in a new way, the rows that are still pending.
func (r *Path) Recount() {
	var e event.Event
	var touches []touch
	r.pending.each(func(row *pendingRow) {
		if r.Defs != nil {
			touches = appendTouches(touches[:0], r.Defs, row.families, row.decode(&e))
			r.followErasures(touches, &e)
			r.holdTouches(touches)
		}
	})
}

// Tick does whatever is due.
func (r *Path) Tick() {
	r.movePending()
	now := r.Host.Now()
	r.barriers = slices.DeleteFunc(r.barriers, func(b barrier) bool { return b.expires != 0 && b.expires < now })
	if now-r.shrunkAt >= shrinkEvery {
		r.shrunkAt = now
		r.pending.shrink()
	}
}

// Advance follows each entry that the group has applied.
func (r *Path) Advance() {
	r.passBarriers()
	r.scheduleOrder(r.Host.Now())
}

// PendingRows counts the rows from the oldest pending one on.
func (r *Path) PendingRows() int { return r.pending.span() }

// EachPending visits the rows that the write-ahead log must keep, with the applied index that precedes them.
// It reports false, and visits none, while some applied rows aren't yet safe from a restart.
func (r *Path) EachPending(visit func(_ event.RowFlags, _ event.FamilyMask, encoded []byte, applied uint64)) bool {
	if r.Saved < r.pending.lastApplied {
		return false
	}
	r.pending.each(func(row *pendingRow) { visit(row.flags(), row.families, row.encoded, r.Saved) })
	return true
}
