package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica"
)

const (
	proposeAgainAfter = 100 * time.Millisecond
	mapPoll           = 5 * time.Millisecond
)

var errUncommitted = errors.New("the control shard hasn't confirmed the change, though it still may; it needs a majority")

// AgreedTime returns the time if a majority of some shard has just confirmed this node's clock, and otherwise zero.
func (o Operator) AgreedTime() int64 { return host.Await(o.loop(), o.node.agreedTime) }

// ProveMap returns the version that a map needs to have all that a shard's majority has confirmed before the call.
func (o Operator) ProveMap(ctx context.Context, id cluster.ShardID) (uint64, error) {
	return o.proveMap(ctx, id, 0)
}

func (o Operator) proveMap(ctx context.Context, id cluster.ShardID, seen uint64) (uint64, error) {
	var proven uint64
	err := o.patiently(ctx, id, func(r *replica.Replica, done func(error)) {
		r.ProveMap(seen, completePatience, func(version uint64, err error) {
			proven = version
			done(err)
		})
	})
	if err != nil {
		return 0, err
	}
	return proven, nil
}

// AwaitMap returns once the node's map has reached a version, and has its tombstones.
func (o Operator) AwaitMap(ctx context.Context, version uint64) error {
	for m := o.Map(); m.Version < version || !m.HasTombstones(); m = o.Map() {
		if ctx.Err() != nil && m.Version >= version {
			return control.ErrLacksTombstones
		} else if ctx.Err() != nil {
			return fmt.Errorf("this node has version %d of the cluster map, and the cluster has %d", o.Map().Version, version)
		}
		time.Sleep(mapPoll)
	}
	return nil
}

// ChangeMap proposes what change makes of the newest map, until change returns nil or an error.
// So change must itself refuse to undo a later one, as package control describes.
// Nil and a refusal stand only for a map that is proven current, and that every later proof will reach.
func (o Operator) ChangeMap(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) error {
	for current := uint64(0); ; {
		m, verdict := o.proposeUntilNeedless(ctx, change)
		if verdict != nil && !errors.Is(verdict, control.ErrRefused) || current != 0 && m.Version == current {
			return verdict
		}
		proven, err := o.proveMap(ctx, cluster.Control, m.Version)
		switch {
		case err != nil || o.AwaitMap(ctx, proven) != nil:
			return errUncommitted
		case current != 0 || proven == m.Version:
			return verdict
		}
		current = proven
	}
}

// proposeUntilNeedless returns the map for which change gave nil or an error. Calls take turns, since only one proposal for a version can win.
func (o Operator) proposeUntilNeedless(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) (*cluster.Map, error) {
	select {
	case o.node.proposing <- struct{}{}:
		defer func() { <-o.node.proposing }()
	case <-ctx.Done():
		return nil, errUncommitted
	}
	for {
		_ = o.AwaitMap(ctx, 0) // a change that needs the tombstones says so
		m := o.Map()
		next, verdict := change(m)
		if verdict == nil && next != nil {
			verdict = control.CheckSize(m, next)
		}
		if verdict != nil || next == nil {
			return m, verdict
		} else if ctx.Err() != nil {
			return nil, errUncommitted
		}
		if err := host.Await(o.loop(), func() error { return o.node.ProposeMap(next) }); err != nil {
			return nil, err
		}
		attempt, cancel := context.WithTimeout(ctx, proposeAgainAfter)
		_ = o.AwaitMap(attempt, next.Version) // or else it is proposed again
		cancel()
	}
}
