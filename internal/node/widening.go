package node

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/replica"
)

// A loss spans only the time that its shard knew to be in doubt. The nodes that the shard went on without may have kept running,
// and taken later events. A salvaged log may have events from an earlier rollback that nobody saw.
// So before a log is handed back, the map gets a further loss for its events that lie outside every other.

// lossBeyondGaps returns that loss, or nil if the log has no such events since some time. It blocks.
func lossBeyondGaps(m *cluster.Map, shard cluster.ShardID, log *replica.Remains, since int64) (*cluster.Account, error) {
	losses := lossesOf(m, shard)
	if log.Diverged && losses != nil { // two histories part only where one of them has a break
		since = min(m.Coverage.FirstBreak(), log.FirstBreak(), losses[0].From)
	}
	for _, known := range append(losses, region.Break{From: region.Whole}) {
		if known.From > since {
			first, end, err := log.SpanAfter(since, m.Features)
			if err != nil || end == 0 {
				return nil, err
			} else if first <= known.From { // the other side may have moved keys between shards, so the loss is of all
				return &cluster.Account{Shard: cluster.AnyShard, AsOf: since, Until: end}, nil
			}
		}
		since = max(since, known.Until)
	}
	return nil, nil
}

// lossesOf returns the spans of a shard's losses, the earliest first. A closed one counts too, since an operator has accepted it.
func lossesOf(m *cluster.Map, shard cluster.ShardID) (spans []region.Break) {
	for _, gap := range m.Coverage.Gaps {
		if loss, found := m.Losses[gap.Cluster]; found && (loss.IsOf(shard) || m.Shard(shard) == nil) {
			spans = append(spans, region.Break{From: loss.AsOf, Until: gap.Until})
		}
	}
	slices.SortFunc(spans, func(a, b region.Break) int { return cmp.Compare(a.From, b.From) })
	return spans
}
