package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/inspect"
)

// The methods in this file block, so the simulator uses Replica instead.

// ErrNotHere says that the node has no replica of the shard that can prove itself complete.
var ErrNotHere = inspect.ErrNotServing

const completePatience = 10 * time.Second

// Replica returns the node's replica of a shard, or nil.
func (n *Node) Replica(id cluster.ShardID) *replica.Locked { return n.layout.Load().replica(id) }

// complete returns a replica once its log holds every event that was acknowledged before the call.
func (n *Node) complete(ctx context.Context, id cluster.ShardID) (*replica.Locked, error) {
	r := n.Replica(id)
	if r == nil {
		return nil, ErrNotHere
	}
	done := make(chan struct{})
	if err := r.WhenComplete(completePatience, func() { close(done) }); err != nil {
		return nil, err
	}
	select {
	case <-done:
		return r, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(completePatience):
		return nil, fmt.Errorf("shard %d: %w", id, ErrNotHere)
	}
}

// Recompute brings the local replica's batch view up to every acknowledged event.
func (n *Node) Recompute(ctx context.Context, id cluster.ShardID) error {
	r, err := n.complete(ctx, id)
	if err != nil {
		return err
	}
	return await(ctx, r.Recompute)
}

// await starts something that reports its end, and blocks until then or until ctx ends.
func await(ctx context.Context, start func(done func(error))) error {
	done := make(chan error, 1)
	start(func(err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *Node) inspect(id cluster.ShardID, read func(inspect.View) error) error {
	if r := n.Replica(id); r != nil {
		return r.Inspect(read)
	}
	return ErrNotHere
}

// inspectViews first waits for erasures to be swept.
func (n *Node) inspectViews(ctx context.Context, id cluster.ShardID, read func(inspect.View) error) error {
	for r := n.Replica(id); r != nil; r = n.Replica(id) {
		if err := r.InspectViews(read); !errors.Is(err, inspect.ErrErasing) || ctx.Err() != nil {
			return err
		}
		time.Sleep(replica.TickEvery)
	}
	return ErrNotHere
}

// Audit recounts the buckets that were closed at asOf from the whole log, and compares them with the batch view.
func (n *Node) Audit(ctx context.Context, id cluster.ShardID, asOf int64) (result counts.AuditResult, err error) {
	err = n.inspectViews(ctx, id, func(v inspect.View) error {
		result, err = v.Counts.Audit(asOf, n.config.CloseAfter.Milliseconds())
		return err
	})
	return result, err
}

// Buckets visits the batch view's buckets that were closed at asOf. Unless of is nil, it visits only those events' keys.
func (n *Node) Buckets(ctx context.Context, id cluster.ShardID, asOf int64, of []event.Event, visit func(counts.Bucket) error) error {
	return n.inspectViews(ctx, id, func(v inspect.View) error {
		return v.Counts.Buckets(asOf, n.config.CloseAfter.Milliseconds(), n.keysOf(of), visit)
	})
}

func (n *Node) keysOf(events []event.Event) map[event.Hash]bool {
	if events == nil {
		return nil
	}
	m, keys := n.Map(), map[event.Hash]bool{}
	erasures := event.NewErasures(n.config.Marker, m.Tombstones, m.Features.FieldNames())
	for _, e := range events {
		e.Erasures = erasures
		for _, family := range m.Features.Families {
			if family.HasKey(&e) {
				keys[family.Key(&e)] = true
			}
		}
	}
	return keys
}

// Expired reports whether the local replica's log has let any events go.
func (n *Node) Expired(id cluster.ShardID) (expired bool, err error) {
	err = n.inspect(id, func(v inspect.View) error {
		expired = v.Expired()
		return nil
	})
	return expired, err
}

// Rows visits the local replica's log, which by then holds every acknowledged event.
func (n *Node) Rows(ctx context.Context, id cluster.ShardID, visit func(*event.Row) error) error {
	if _, err := n.complete(ctx, id); err != nil {
		return err
	}
	return n.inspect(id, func(v inspect.View) error { return v.Rows(visit) })
}

// AcceptRisk lets the local replica resume a shard without proof that it is complete.
func (n *Node) AcceptRisk(id cluster.ShardID) error {
	if n.Map().Provisional() { // it would found a second cluster
		return cluster.ErrProvisional
	} else if r := n.Replica(id); r != nil {
		return r.AcceptRisk()
	}
	return ErrNotHere
}
