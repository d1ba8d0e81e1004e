package cluster_test

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/testing/must"
)

func TestRetiringAShardReopensNoGapButHoldsBackLaterFeatures(t *testing.T) {
	const now, logFrom = 20_000 * feature.Day, 19_999 * feature.Day
	const file = "fields: {card: key, till: key}\nfeatures:\n- {name: cards, events: auth, by: card, window: 30d}\n"
	closed := must.Get(featurefile.Parse("test", []byte(file))).WithoutEventsBefore(logFrom, now).WithoutGaps(now)
	closed.Additions, closed.FieldsByType = nil, nil // only the shards know what a lengthened window lacked
	m := &cluster.Map{Features: closed, FirstShards: 2, Shards: []cluster.Shard{{}, {ID: 1}}}
	m.BeginResharding([]cluster.ShardID{1})
	for m.Features = m.Upcoming; m.Features.Backfilling; m.Features = m.Upcoming {
		if m.EndBackfill(logFrom, now); !m.Upcoming.Feature("cards").Whole(now) {
			t.Fatal("the feature waits again")
		}
	}
	if !m.Features.WithGaps(missing.Gaps{}, now).Feature("cards").Whole(now) {
		t.Error("the feature waits again after the next import")
	}
	for _, later := range []string{"by: card, window: 60d", "by: till, window: 30d"} {
		wanted := must.Get(featurefile.Parse("test", []byte(file+"- {name: later, events: auth, "+later+"}")))
		if must.Get(m.Features.Evolve(wanted)).Backfilled(0, now).Feature("later").Whole(now) {
			t.Errorf("a later feature with %s is whole", later)
		}
	}
}

func TestWhatARetiredShardLetExpireStillHidesReplays(t *testing.T) {
	const now, file = 20_000 * feature.Day, "fields: {card: key, till: key}\nfeatures:\n- {name: hour, events: auth, by: card, window: 1h}\n"
	defs := must.Get(featurefile.Parse("test", []byte(file)))
	logFrom := now - defs.Reach()
	m := &cluster.Map{Features: defs, FirstShards: 2, Shards: []cluster.Shard{{}, {ID: 1}}}
	m.BeginResharding([]cluster.ShardID{0})
	for m.Features = m.Upcoming; m.Features.Backfilling; m.Features = m.Upcoming {
		m.EndBackfill(logFrom, now)
	}
	for _, window := range []string{"1h", "7d"} {
		wanted := must.Get(featurefile.Parse("test", []byte(file+"- {name: later, events: auth, by: till, window: "+window+"}")))
		want := must.Get(defs.Evolve(wanted)).Backfilled(logFrom, now).Feature("later").WholeAt()
		if got := must.Get(m.Features.Evolve(wanted)).Backfilled(0, now).Feature("later").WholeAt(); got != want {
			t.Errorf("a window of %s is whole %d minutes sooner than if the shard had stayed", window, (want-got)/feature.Minute)
		}
	}
}
