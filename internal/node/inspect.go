package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/node/maps"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/inspect"
)

// ErrNotHere says that the node has no replica of the shard that can prove itself complete.
var ErrNotHere = inspect.ErrNotServing

const completePatience = 10 * time.Second

// patiently is awaitReplica for a step that gives up silently after completePatience.
func (o Operator) patiently(ctx context.Context, id cluster.ShardID, start func(r *replica.Replica, done func(error))) error {
	ctx, cancel := context.WithTimeoutCause(ctx, completePatience, fmt.Errorf("shard %d: %w", id, ErrNotHere))
	defer cancel()
	return o.awaitReplica(ctx, id, start)
}

// complete returns once the replica's log holds every event that was acknowledged before the call.
func (o Operator) complete(ctx context.Context, id cluster.ShardID) error {
	return o.completeThrough(ctx, id, 0)
}

// completeThrough also waits for the entry at an index, if the shard has committed one.
func (o Operator) completeThrough(ctx context.Context, id cluster.ShardID, index uint64) error {
	return o.patiently(ctx, id, func(r *replica.Replica, done func(error)) {
		if err := r.WhenCompleteThrough(index, completePatience, func() { done(nil) }); err != nil {
			done(err)
		}
	})
}

// Recompute brings the local replica's exact runs up to every acknowledged event.
func (o Operator) Recompute(ctx context.Context, id cluster.ShardID) error {
	if err := o.complete(ctx, id); err != nil {
		return err
	}
	return o.awaitReplica(ctx, id, (*replica.Replica).Recompute)
}

type interruptKey struct{}

// Interruptible returns a context for Rows or Buckets, which they cancel if the replica needs its files back.
// A visitor that may block must then return.
func Interruptible(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	return context.WithValue(ctx, interruptKey{}, cancel), cancel
}

// read keeps a replica's files open while a thread of low priority reads them. That thread is the call's own, since
// an export takes as long as its receiver likes. With swept, the views must match the log.
func (o Operator) read(ctx context.Context, id cluster.ShardID, swept bool, read func(inspect.View) error) error {
	return o.readView(ctx, id, func(in *inspect.Inspector) (inspect.View, error) { return in.Open(swept) }, read)
}

// readView is read for any way of opening a view.
func (o Operator) readView(ctx context.Context, id cluster.ShardID, open func(*inspect.Inspector) (inspect.View, error), read func(inspect.View) error) error {
	var owner *replica.Replica
	var view inspect.View
	err := o.awaitReplica(context.Background(), id, func(r *replica.Replica, done func(error)) {
		if o.node.maps.Forks.Silences() {
			done(maps.ErrForkUnrecorded)
			return
		}
		var err error
		owner = r
		view, err = open(r.Inspector())
		done(err)
	})
	if err != nil {
		return err
	}
	done := thread.Start("inspect", thread.Low, func() { err = read(view) })
	select {
	case <-done:
	case <-view.Ended():
		if interrupt, ok := ctx.Value(interruptKey{}).(context.CancelCauseFunc); ok {
			interrupt(entry.ErrClosed)
		}
		<-done
	}
	return host.Await(o.loop(), func() error { return owner.Inspector().Close(view, err) })
}

// readLog first waits for the log to hold every acknowledged event.
func (o Operator) readLog(ctx context.Context, id cluster.ShardID, read func(inspect.View) error) error {
	if err := o.complete(ctx, id); err != nil {
		return err
	}
	return o.read(ctx, id, false, read)
}

// afterErasures repeats a step for as long as erasures are being swept.
func afterErasures(ctx context.Context, step func() error) error {
	for {
		if err := step(); !errors.Is(err, inspect.ErrErasing) || ctx.Err() != nil {
			return err
		}
		time.Sleep(replica.TickEvery)
	}
}

// Audit recounts the buckets that were closed at asOf from the whole log, and compares them with what the replica serves.
func (o Operator) Audit(ctx context.Context, id cluster.ShardID, asOf int64) (audit.Result, error) {
	var result audit.Result
	err := o.awaitReplica(ctx, id, func(r *replica.Replica, done func(error)) {
		r.Inspector().Audit(asOf, o.node.config.CloseAfter.Milliseconds(), func(found audit.Result, err error) {
			result = found
			done(err)
		})
	})
	if err != nil {
		return audit.Result{}, err
	}
	return result, nil
}

// Buckets visits the exact runs' buckets that were closed at asOf. Unless of is nil, it visits only those events' keys.
func (o Operator) Buckets(ctx context.Context, id cluster.ShardID, asOf int64, of []event.Event, visit func(audit.Bucket) error) error {
	if err := o.awaitReplica(ctx, id, func(r *replica.Replica, done func(error)) { done(r.CheckSound()) }); err != nil {
		return err
	}
	return afterErasures(ctx, func() error {
		return o.read(ctx, id, true, func(v inspect.View) error {
			return v.Buckets(asOf, o.node.config.CloseAfter.Milliseconds(), o.keysOf(of), visit)
		})
	})
}

func (o Operator) keysOf(events []event.Event) map[event.Hash]bool {
	if events == nil {
		return nil
	}
	m, keys := o.Map(), map[event.Hash]bool{}
	erasures := m.Tombstones.Erasures(o.node.config.Hasher.Marker(), 0, m.Features.ForTombstones())
	for _, e := range events {
		e.Erasures = erasures
		for _, group := range m.Features.Groups {
			if group.HasKey(&e) {
				keys[group.Key(&e)] = true
			}
		}
	}
	return keys
}

// Expired reports whether the local replica's log has let any events go.
func (o Operator) Expired(id cluster.ShardID) (expired bool, err error) {
	err = o.read(context.Background(), id, false, func(v inspect.View) error {
		expired = v.Expired()
		return nil
	})
	return expired, err
}

// Rows visits the local replica's log, which by then holds every acknowledged event.
func (o Operator) Rows(ctx context.Context, id cluster.ShardID, visit func(*event.Row) error) error {
	return o.readLog(ctx, id, func(v inspect.View) error {
		v.ReleaseRuns()
		return v.Rows(visit)
	})
}
