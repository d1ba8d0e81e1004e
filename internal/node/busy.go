package node

import (
	"context"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/inspect"
)

// BusyKeys answers a query for each shard that the node leads, or that has no leader. So a cluster normally samples each once.
// It leaves out one whose majority it doesn't see, since that may be taking events without it.
func (o Operator) BusyKeys(ctx context.Context, q inspect.BusyQuery) map[cluster.ShardID][]inspect.BusyKey {
	found := map[cluster.ShardID][]inspect.BusyKey{}
	status := host.Await(o.loop(), o.node.Status)
	for _, s := range status.Shards {
		if s.Shard == cluster.Control || o.node.lacksMajority(s) || s.Leader != status.ID && s.Leader != 0 && !q.Followers {
			continue
		}
		var keys []inspect.BusyKey
		err := o.read(ctx, s.Shard, false, func(v inspect.View) (err error) {
			keys, err = v.BusyKeys(ctx, q)
			return err
		})
		if err == nil { // or else the shard is reported as missing
			found[s.Shard] = keys
		}
	}
	return found
}

// erasurePatience is how long Highest waits for an erasure, before another replica is asked.
const erasurePatience = 3 * time.Second

// Highest searches the local replica's counts, which by then hold every acknowledged event.
func (o Operator) Highest(ctx context.Context, id cluster.ShardID, q inspect.HighestQuery) (found inspect.Highest, err error) {
	if err := o.complete(ctx, id); err != nil {
		return found, err
	}
	waiting, cancel := context.WithTimeout(ctx, erasurePatience)
	defer cancel()
	err = afterErasures(waiting, func() error {
		return o.readView(ctx, id, (*inspect.Inspector).OpenWithTail, func(v inspect.View) (err error) {
			found, err = v.Highest(ctx, q)
			return err
		})
	})
	return found, err
}
