package cluster_test

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestAnAcceptedLossHelpsNoLaterFeatureOnceItsShardHasRetired(t *testing.T) {
	const (
		now, logFrom = 20_000 * feature.Day, 19_999 * feature.Day

		day   = "fields: {card: key}\nfeatures:\n- {name: day, events: auth, by: card, window: 24h}\n"
		month = "- {name: month, events: auth, by: card, window: 30d}\n"
		later = "- {name: later, events: auth, by: card, window: 14d}\n"
	)
	var m *cluster.Map
	finish := func(logFrom int64) {
		for m.Features = m.Upcoming; m.Features.Backfilling; m.Features = m.Upcoming {
			m.EndBackfill(logFrom, now)
		}
	}
	apply := func(file string, logFrom int64) {
		m.Upcoming = must.Get(m.Features.Evolve(must.Get(featurefile.Parse("test", []byte(file)))))
		finish(logFrom)
	}
	for _, acceptsFirst := range []bool{true, false} {
		m = &cluster.Map{Features: must.Get(featurefile.Parse("test", []byte(day))), FirstShards: 2, Shards: []cluster.Shard{{}, {ID: 1}}}
		if apply(day+month, logFrom); acceptsFirst {
			m.Features = m.Features.History().WithoutGaps(now)
		}
		m.BeginResharding([]cluster.ShardID{0})
		if finish(logFrom); !acceptsFirst {
			m.Features = m.Features.History().WithoutGaps(now)
		}
		apply(day+month+later, 0) // the taker's own log has let nothing go
		if accepted, added := m.Features.Feature("month").Whole(now), m.Features.Feature("later").Whole(now); !accepted || added {
			t.Errorf("accepting first: %v. The accepted feature is whole: %v, and the later one: %v", acceptsFirst, accepted, added)
		}
	}
}
