package cluster_test

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestRetiringAShardReopensNoGapButHoldsBackLaterFeatures(t *testing.T) {
	const now, logFrom = 20_000 * feature.Day, 19_999 * feature.Day
	const file = "fields: {card: key, till: key}\nfeatures:\n- {name: cards, events: auth, by: card, window: 30d}\n"
	closed := must.Get(featurefile.Parse("test", []byte(file))).History().WithoutEventsBefore(logFrom, now).History().WithoutGaps(now)
	closed.Additions, closed.FieldsByType = nil, nil // only the shards know what a lengthened window lacked
	m := &cluster.Map{Features: closed, FirstShards: 2, Shards: []cluster.Shard{{}, {ID: 1}}}
	m.BeginResharding([]cluster.ShardID{1})
	for m.Features = m.Upcoming; m.Features.Backfilling; m.Features = m.Upcoming {
		if m.EndBackfill(logFrom, now); !m.Upcoming.Feature("cards").Whole(now) {
			t.Fatal("the feature waits again")
		}
	}
	for _, later := range []string{"by: card, window: 60d", "by: till, window: 30d"} {
		wanted := must.Get(featurefile.Parse("test", []byte(file+"- {name: later, events: auth, "+later+"}")))
		if must.Get(m.Features.Evolve(wanted)).Backfilled(0, now).Feature("later").Whole(now) {
			t.Errorf("a later feature with %s is whole", later)
		}
	}
}
