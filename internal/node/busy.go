package node

import (
	"context"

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
