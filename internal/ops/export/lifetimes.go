package export

import (
	"context"
	"math"
	"slices"

	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/replica/entry"
)

// An export has only the rows that are their events' homes. A lifetime feature may rest on a row that is none: one that a backfill
// or a move of keys has brought, or one whose shard is late with its carrying.
// The home can then expire before that row is carried as one.
// So the note vouches for a feature's older events only while every row that has yet to be carried still has its home.

// carriedUntil returns a log time before which all rows have been carried, or needn't be. It is asked before the logs are read.
func (x *exporter) carriedUntil(ctx context.Context, client transfer.Client, expired bool) (int64, error) {
	retiredExpired := x.layout.HasRetiredShards() && x.layout.LatestFeatures().LogFrom != 0
	if !expired && !retiredExpired || !x.layout.Features.HasLifetime() {
		return math.MaxInt64, nil
	}
	return transfer.NewSender(client, x.layout, x.layout.Fingerprint, x.patience).CarriedUntil(ctx, x.layout)
}

// lifetimes returns the note's Lifetimes, given the cluster as it is after the logs were read.
func (x *exporter) lifetimes(end current.View, carriedUntil int64) missing.Times {
	now := end.Clock.Millis()
	all, last := missing.Times{}, end.Map.SoundDefinitions(end.Map.LatestFeatures(), now)
	expiredUntil := max(entry.Horizon(now)-min(x.layout.Features.Retention(), last.Retention()), last.LogFrom)
	for _, f := range x.layout.Features.Features {
		later := last.Feature(f.Name)
		if !f.IsLifetime || later == nil || later.RuleName() != f.RuleName() || slices.Contains(x.summary.Partial, f.Name) {
			continue
		}
		if carriedUntil > max(f.FilledAt, later.FilledAt, expiredUntil) {
			all[f.RuleName()] = max(f.Since(), later.Since())
		}
	}
	return all
}
