package node

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
)

// A gap ends when its shard went on. The nodes that it went on without may have kept running, and taken later events.
// So before a log of theirs is handed back, the map gets a further loss, from that gap's end to the log's.

// lossBeyondGaps returns that loss, or nil if the log has no such events. It blocks.
func lossBeyondGaps(m *cluster.Map, shard cluster.ShardID, log *replica.Remains) (*cluster.Account, error) {
	flaggedUntil := int64(cluster.Unproven)
	for _, gap := range m.Coverage.Gaps {
		if loss, found := m.Losses[gap.Cluster]; found && (loss.IsOf(shard) || m.Shard(shard) == nil) {
			flaggedUntil = max(flaggedUntil, gap.Until)
		}
	}
	end, err := log.RunsPast(flaggedUntil, m.Features)
	if end == 0 {
		return nil, err
	}
	// The other side may have moved keys between shards, so the loss is of all.
	return &cluster.Account{Shard: cluster.AnyShard, AsOf: flaggedUntil, Until: end}, nil
}
