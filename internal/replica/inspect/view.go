// Package inspect lets operators read a serving replica's log and views: to export, audit, explain and preview an erasure.
package inspect

import (
	"context"
	"errors"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/compare"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/erasure"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/vfs"
)

// ErrNotServing says that a replica can't vouch for holding every acknowledged event.
var ErrNotServing = errors.New("this node has no replica of the shard that has caught up")

// ErrErasing says that the views can't be compared with the log until an erasure has been swept from both.
var ErrErasing = errors.New("an erasure is under way on this replica; try again when it has ended")

var (
	errErasedMeanwhile  = errors.New("an erasure began meanwhile; try again")
	errExpiredMeanwhile = errors.New("the log let events go before they were recounted; try again")
)

// An Inspector opens views. It belongs to the loop.
type Inspector struct {
	*core.Core
	member   membership.View
	eraser   *erasure.Eraser
	comparer *compare.Comparer
	breaks   *region.Breaks // in the replica's state
	carried  *int64         // likewise, as in a TailEnd
	keptFrom *int64         // likewise
	outlived func() entry.Outlived
}

// New returns an Inspector.
func New(c *core.Core, member membership.View, eraser *erasure.Eraser, comparer *compare.Comparer, breaks *region.Breaks, carriedUntil, keptFrom *int64, outlived func() entry.Outlived) *Inspector {
	return &Inspector{c, member, eraser, comparer, breaks, carriedUntil, keptFrom, outlived}
}

// A View gives blocking access to a serving replica's files, off the loop, and keeps them open until it is closed.
type View struct {
	snapshot *counters.Snapshot

	open     *files.Set
	release  func()
	through  uint64
	erasures *event.Erasures
	swept    bool // its reader expects the views to match the log
	shard    routing.ShardID
	ranges   routing.Table
	breaks   region.Breaks
	carried  int64
	keptFrom int64
	outlived entry.Outlived
	claim    *Claim

	// These are set by OpenWithTail.
	tail    []*stream.Piece
	tailJob fold.Job
}

// Open returns a view, which must be passed to Close. With swept, it is for a reader that expects the views to match the log.
func (in *Inspector) Open(swept bool) (View, error) {
	switch {
	case !in.serves() || in.Counters == nil || in.Counters.Retired() || in.comparer.Suspect():
		return View{}, ErrNotServing
	case swept && !in.eraser.Finished():
		return View{}, ErrErasing
	}
	return View{
		snapshot: in.Counters.Snapshot(), open: in.Files, release: in.Files.Jobs.Hold(), through: in.Saved, erasures: in.Erasures, swept: swept,
		shard: in.Shard, ranges: in.ranges(), breaks: *in.breaks, carried: *in.carried, keptFrom: *in.keptFrom, outlived: in.outlived(),
	}, nil
}

// serves is false until the node's map has any loss of the shard, since nothing would flag what is read before.
func (in *Inspector) serves() bool { return in.member.Serving() && in.member.LossesRecorded() }

// ranges returns nil if no key has ever moved.
func (in *Inspector) ranges() routing.Table {
	if in.Defs == nil {
		return nil
	}
	return in.Defs.Routing.Reads()
}

// Close takes the error that reading a view ended with, and returns the one to report.
func (in *Inspector) Close(v View, err error) error {
	v.release()
	v.snapshot.Release()
	if v.swept && (in.Erasures != v.erasures || !in.eraser.Finished()) {
		return errErasedMeanwhile
	}
	if errors.Is(err, vfs.ErrDamaged) {
		v.open.FailNow(files.ViewsFault, err)
	}
	return err
}

// Audit recounts the buckets that are in their windows at asOf from the whole log, and compares them with the exact runs,
// and the resident records with all the runs. The replica then repairs what differs.
func (in *Inspector) Audit(asOf, closeAfter int64, done func(audit.Result, error)) {
	v, err := in.Open(false)
	if err != nil {
		done(audit.Result{}, err)
		return
	}
	first := v.open.Log.First()
	in.comparer.Audit(v.snapshot, asOf, closeAfter, func() {}, func(result audit.Result, err error) {
		switch err = in.Close(v, err); {
		case err != nil || result.Differences == 0 || in.Files != v.open:
		case v.open.Log.First() != first && audit.Overtaken(v.snapshot, asOf, entry.Horizon(in.Time)-in.Defs.Retention()):
			err = errExpiredMeanwhile // by a job that had begun before the audit
		default:
			in.comparer.Repair(result)
		}
		done(result, err)
	})
}

// Ended is closed once the replica has given up its files. It stays out of service until the view is closed too.
func (v View) Ended() <-chan struct{} { return v.open.Closed }

// ReleaseRuns is for a long read that needs only Rows, so that it keeps no former runs on the disk.
func (v View) ReleaseRuns() {
	v.snapshot.Release()
}

// Buckets visits the exact runs' buckets that were closed at asOf, of some keys or with nil of all.
func (v View) Buckets(asOf, closeAfter int64, keys map[event.Hash]bool, visit func(audit.Bucket) error) error {
	// The records of keys that have moved away stay until they expire.
	isOwn := func(route event.Hash) bool { return v.ranges == nil || v.ranges.ShardOf(route.Hi) == v.shard }
	return audit.Buckets(v.snapshot, asOf, closeAfter, keys, isOwn, visit)
}

// Rows visits every row of the saved log.
func (v View) Rows(visit func(*event.Row) error) error {
	return v.open.Rows(1, v.through, func(_ uint64, row *event.Row) error { return visit(row) })
}

// Expired reports whether the log may have let any of its events go.
func (v View) Expired() bool { return v.open.Log.First() > 1 || v.outlived.Before != 0 }

// paceRows is how many rows are read between pauses.
const paceRows = 512

// pacer returns a function to call for each row, which now and then gives way to requests and notices a caller who has gone.
func (v View) pacer(ctx context.Context) func() error {
	rows := 0
	return func() error {
		rows++
		if rows%paceRows != 0 {
			return nil
		}
		v.open.Host.Pace(host.Stream)
		return ctx.Err()
	}
}
