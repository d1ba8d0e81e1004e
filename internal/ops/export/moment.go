package export

import (
	"context"
	"errors"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

// checkOneMoment follows the reading of all shards. It fails if some of them may have been read before a change and others after,
// and otherwise returns the cluster as it is now.
func (x *exporter) checkOneMoment(ctx context.Context, client transfer.Client) (current.View, error) {
	view, err := client.Cluster(ctx, current.ToRead)
	switch {
	case err != nil:
	case view.Map.Risks() != x.layout.Risks():
		err = errors.New("a risk was accepted during the export; run it again")
	case view.Map.Erased != x.layout.Erased:
		err = errors.New("an identifier was erased during the export; run it again")
	case !keepsFeatures(view.Map.LatestFeatures(), x.layout.LatestFeatures()):
		err = errFeaturesChanged
	}
	return view, err
}

// checkOneSet fails if a key's old and new shard or group might both have given its buckets, or neither.
func (x *exporter) checkOneSet(after *cluster.Map) error {
	if !keepsFeatures(after.LatestFeatures(), x.layout.Features) {
		return errFeaturesChanged
	}
	var names []string
	for _, f := range x.layout.Features.Features {
		names = append(names, f.Name)
	}
	return current.CheckOneSet(x.layout, after, names...)
}

// keepsFeatures reports whether later definitions have the same features, and none was dropped and added again in between.
func keepsFeatures(later, earlier *feature.Set) bool {
	return later.Matches(earlier) && !slices.ContainsFunc(later.Features, func(f *feature.Feature) bool {
		return f.Group.Since > earlier.Version
	})
}

var errFeaturesChanged = errors.New("the features changed during the export; run it again")

// anyExpired reports whether the log of any shard has let events go. Until then, the cluster has all of its history.
func (x *exporter) anyExpired(ctx context.Context, client transfer.Client) (expired bool, err error) {
	for i := 0; i < len(x.layout.Shards) && !expired && err == nil; i++ {
		err = x.fromOneReplica(ctx, x.layout.Shards[i].ID, func(from transfer.Replica) (err error) {
			expired, err = client.Expired(ctx, from)
			return err
		})
	}
	return expired, err
}

// checkNoneExpired holds a replica that has been read to the note, which was written before.
func checkNoneExpired(ctx context.Context, client transfer.Client, from transfer.Replica) error {
	if expired, err := client.Expired(ctx, from); err != nil || !expired {
		return err
	}
	return rpc.Refuse(errors.New("events began to expire during the export; run it again"))
}
