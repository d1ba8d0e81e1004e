package transfer

import (
	"context"
	"errors"
	"time"
)

// An ErasureCheck asks a node whether the first so many tombstones are in effect.
type ErasureCheck func(ctx context.Context, addr string, stored int) (bool, error)

// ErrErasuresPending says that erased identifiers may still be counted.
var ErrErasuresPending = errors.New("the erasures are stored, but have yet to come into effect")

const (
	// erasuresWithin is twice what a long list takes in a large cluster.
	erasuresWithin = 2 * time.Minute
	erasurePoll    = 100 * time.Millisecond
)

// AwaitErasures returns once the tombstones that the cluster has now are in effect. Until then their keys keep their counts, and
// nothing flags that. A nil check is for nodes that keep no counts.
func (s *Sender) AwaitErasures(ctx context.Context, check ErasureCheck) error {
	if check == nil {
		return nil
	}
	view, err := s.View(ctx)
	if err != nil || view.Map.Erased.Count == 0 {
		return err
	}
	for deadline := time.Now().Add(erasuresWithin); time.Now().Before(deadline); time.Sleep(erasurePoll) {
		var inEffect bool
		err := s.OnAnyNode(ctx, "the request for the erasures' progress", func(node Client) (err error) {
			inEffect, err = check(ctx, node.Addr, view.Map.Erased.Count)
			return err
		})
		if err != nil || inEffect {
			return err
		}
	}
	return ErrErasuresPending
}
