package admin

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
)

const localSightPath = localPrefix + "sight"

// A sightRequest asks a replica what some tombstones' marks would erase from the events that are dated from Since on.
type sightRequest struct {
	Marks  []event.Hash
	Fields []string // the current map's, which the replica's node may lack
	Since  int64
}

// sight adds up the answers of one replica of each shard. It asks all shards at once, as findIDs does.
func (f *fanout) sight(ctx context.Context, marks []event.Hash, since int64) (inspect.Sightings, error) {
	request := sightRequest{marks, f.m.LatestFeatures().FieldNames(), since}
	found := make([]inspect.Sightings, len(f.m.Shards))
	asking, ctx := errgroup.WithContext(ctx)
	for id := range found {
		asking.Go(func() error {
			_, err := f.askAny(ctx, cluster.ShardID(id), localSightPath, request, &found[id])
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	all := inspect.Sightings{}
	for _, sightings := range found {
		for field, sighting := range sightings {
			all.Add(field, sighting)
		}
	}
	return all, nil
}

func (h *handler) localSight(r *http.Request, id cluster.ShardID) (inspect.Sightings, error) {
	var request sightRequest
	if err := readLocal(r, &request); err != nil {
		return nil, err
	}
	return h.Explainer.Sight(r.Context(), id, request.Marks, request.Fields, request.Since)
}
