package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
)

const localSightPath = localPrefix + "sight"

// callsPerQuery fit into maxLocalBody.
const callsPerQuery = 1 << 15

// sight adds up the answers of one replica of each shard. It asks all shards at once, as findIDs does.
func (f *fanout) sight(ctx context.Context, q inspect.Query) (*inspect.Found, error) {
	declared := f.m.LatestFeatures().ForTombstones()
	q.Fields, q.Derived = declared.Names, declared.Derived
	answers := make([]inspect.Found, len(f.m.Shards))
	asking, ctx := errgroup.WithContext(ctx)
	for i, s := range f.m.Shards {
		asking.Go(func() error {
			_, err := f.askAny(ctx, s.ID, localSightPath, q, &answers[i])
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return nil, err
	}
	all := &inspect.Found{Sightings: inspect.Sightings{}, Guests: map[uint64]inspect.Guest{}, Homes: map[uint64][]inspect.Guest{}}
	for _, found := range answers {
		for field, sighting := range found.Sightings {
			all.Add(field, sighting)
		}
		maps.Copy(all.Guests, found.Guests)
		all.AtHome = append(all.AtHome, found.AtHome...)
		for id, copies := range found.Homes {
			if len(copies) > len(all.Homes[id]) {
				all.Homes[id] = copies
			}
		}
	}
	return all, nil
}

// losses counts each event at its home, or once if it is only a guest on other shards.
func (f *fanout) losses(ctx context.Context, marks []event.Hash) (inspect.Sightings, error) {
	retiring := slices.ContainsFunc(f.m.Shards, func(s cluster.Shard) bool { return f.m.LatestFeatures().Routing.Retires(s.ID) })
	all, err := f.sight(ctx, inspect.Query{Marks: marks, WithGuests: true, RenewedIn: f.m.LatestFeatures().RenewedIn, ListsHomes: retiring})
	if err != nil {
		return nil, err
	}
	oldestFirst := func(a, b uint64) int { return cmp.Compare(all.Guests[a].Time, all.Guests[b].Time) }
	for calls := range slices.Chunk(slices.SortedFunc(maps.Keys(all.Guests), oldestFirst), callsPerQuery) {
		found, err := f.sight(ctx, inspect.Query{Marks: marks, Since: all.Guests[calls[0]].Time, Calls: calls})
		if err != nil {
			return nil, err
		}
		for _, call := range found.AtHome {
			delete(all.Guests, call)
		}
	}
	for _, guest := range all.Guests {
		all.AddEvent(guest.Fields, guest.Time, 1)
	}
	for _, copies := range all.Homes {
		for _, c := range copies {
			all.AddEvent(c.Fields, c.Time, 1)
		}
	}
	return all.Sightings, nil
}

func (h *handler) localSight(r *http.Request, id cluster.ShardID) (*inspect.Found, error) {
	q := new(inspect.Query)
	if err := readLocal(r, q); err != nil {
		return nil, err
	}
	return h.Explainer.Sight(r.Context(), id, q)
}
