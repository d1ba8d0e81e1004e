package rollout

import (
	"math"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
)

// What one shard has lost, others may have: an event goes whole to each of its shards, and a giver's log keeps the rows of keys that
// have moved. So the backfill that follows a loss offers those. As in a resharding, a row that arrives twice is harmless.

// A regaining picks those rows.
type regaining struct {
	layout  *cluster.Map
	horizon int64
	from    map[cluster.ShardID]int64 // the log time from which each shard may lack them
	oldest  int64                     // the least of those

	parts   []cluster.Part
	encoded []byte
}

// regaining returns nil unless another shard has had a loss.
func (r *Rollout) regaining(layout *cluster.Map) *regaining {
	g := &regaining{layout: layout, horizon: entry.Horizon(r.Time), from: map[cluster.ShardID]int64{}, oldest: math.MaxInt64}
	for _, loss := range layout.Losses {
		for _, s := range layout.Shards {
			from := loss.AsOf - entry.ExpirySlack
			if known, found := g.from[s.ID]; loss.Regaining && loss.IsOf(s.ID) && s.ID != r.Shard && (!found || from < known) {
				g.from[s.ID], g.oldest = from, min(g.oldest, from)
			}
		}
	}
	if len(g.from) == 0 {
		return nil
	}
	return g
}

func (g *regaining) add(to delivery.RowsByShard, logged int64, row *event.Row, step int, offered *tally) {
	e, defs := row.Event, g.layout.Features
	g.parts = g.layout.SplitWrite(g.parts[:0], &e, defs.FilledBy(row, g.horizon))
	e.Version = defs.Version
	for _, part := range g.parts {
		if from, lost := g.from[part.Shard]; lost && logged >= from {
			g.encoded = e.AppendSlim(g.encoded[:0], defs.Needs(part.Groups))
			to.Add(part.Shard, 0, part.Groups, g.encoded, step, 0)
			offered.add(g.encoded)
		}
	}
}
