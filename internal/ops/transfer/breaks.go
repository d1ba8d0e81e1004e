package transfer

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/replica/inspect"
)

var errBreakUndated = errors.New("the shard has only just resumed")

// Breaks returns the cluster's breaks. If the last one ends later than at an earlier call, the cluster may have gone back
// to snapshots, and lost what it acknowledged meanwhile. It asks every shard, since one serves before the map has its break.
func (s *Sender) Breaks(ctx context.Context, m *cluster.Map) (region.Breaks, error) {
	if !m.Coverage.ListsBreaks {
		return nil, nil
	}
	ends := make([]inspect.TailEnd, len(m.Shards))
	group, ctx := errgroup.WithContext(ctx)
	for i, shard := range m.Shards {
		group.Go(func() error {
			from := AnyReplica{Shard: shard.ID}
			return s.OnAnyNode(ctx, "the request for a shard's breaks", func(node Client) (err error) {
				ends[i], err = node.Tail(ctx, from, inspect.TailQuery{After: math.MaxInt64}, func(*event.Event) error { return nil })
				if from.Turn++; err == nil && ends[i].Breaks.Undated() {
					return errBreakUndated
				}
				return err
			})
		})
	}
	err, all := group.Wait(), m.Coverage.Breaks
	if err != nil {
		return nil, err
	}
	for _, end := range ends {
		all = all.With(end.Breaks...)
	}
	return all, nil
}
