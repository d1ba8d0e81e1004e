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
	ends, err := s.logEnds(ctx, m, "the request for a shard's breaks", func(end *inspect.TailEnd) error {
		if end.Breaks.Undated() {
			return errBreakUndated
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	all := m.Coverage.Breaks
	for _, end := range ends {
		all = all.With(end.Breaks...)
	}
	return all, nil
}

// CarriedUntil returns the least of the shards' inspect.TailEnd.CarriedUntil.
func (s *Sender) CarriedUntil(ctx context.Context, m *cluster.Map) (int64, error) {
	ends, err := s.logEnds(ctx, m, "the request for what a shard has carried", func(*inspect.TailEnd) error { return nil })
	until := int64(math.MaxInt64)
	for _, end := range ends {
		until = min(until, end.CarriedUntil)
	}
	return until, err
}

// KeptFrom returns about the time from which a backfill will find every event in the logs, or zero if none has expired.
// That is the backfill of the latest definitions.
func (s *Sender) KeptFrom(ctx context.Context, m *cluster.Map, now int64) (from int64, _ error) {
	ends, err := s.logEnds(ctx, m, "the request for what a shard has let go", func(*inspect.TailEnd) error { return nil })
	for _, end := range ends {
		if end.Expired && m.Upcoming != nil { // which the shard has yet to take
			from = max(from, now-m.Features.Reach())
		} else if end.Expired {
			from = max(from, end.KeptFrom)
		}
	}
	return from, err
}

// logEnds asks every shard for a tail without rows, and asks again while check refuses its answer.
func (s *Sender) logEnds(ctx context.Context, m *cluster.Map, what string, check func(*inspect.TailEnd) error) ([]inspect.TailEnd, error) {
	ends := make([]inspect.TailEnd, len(m.Shards))
	group, ctx := errgroup.WithContext(ctx)
	for i, shard := range m.Shards {
		group.Go(func() error {
			from := AnyReplica{Shard: shard.ID}
			return s.OnAnyNode(ctx, what, func(node Client) (err error) {
				ends[i], err = node.Tail(ctx, from, inspect.TailQuery{After: math.MaxInt64}, func(*event.Event) error { return nil })
				if from.Turn++; err != nil {
					return err
				}
				return check(&ends[i])
			})
		})
	}
	return ends, group.Wait()
}
