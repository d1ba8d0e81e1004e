package cluster_test

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// wholeAfterRetiring closes a longer feature's gap before or after a shard retires, and then adds another feature.
func wholeAfterRetiring(closeGaps func(*feature.Set, int64) *feature.Set, closesFirst bool) (closed, added bool) {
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
	m = &cluster.Map{Features: must.Get(featurefile.Parse("test", []byte(day))), FirstShards: 2, Shards: []cluster.Shard{{}, {ID: 1}}}
	if apply(day+month, logFrom); closesFirst {
		m.Features = closeGaps(m.Features, now)
	}
	m.BeginResharding([]cluster.ShardID{0})
	if finish(logFrom); !closesFirst {
		m.Features = closeGaps(m.Features, now)
	}
	apply(day+month+later, 0) // the taker's own log has let nothing go
	return m.Features.Feature("month").Whole(now), m.Features.Feature("later").Whole(now)
}

func TestAnAcceptedLossHelpsNoLaterFeatureOnceItsShardHasRetired(t *testing.T) {
	for _, acceptsFirst := range []bool{true, false} {
		if accepted, added := wholeAfterRetiring((*feature.Set).WithoutGaps, acceptsFirst); !accepted || added {
			t.Errorf("accepting first: %v. The accepted feature is whole: %v, and the later one: %v", acceptsFirst, accepted, added)
		}
	}
}

func TestOnlyACompletedHistoryServesALaterFeatureOnceItsShardHasRetired(t *testing.T) {
	for imported, closeGaps := range map[bool]func(*feature.Set, int64) *feature.Set{
		true: (*feature.Set).WithHistoryImported, false: (*feature.Set).WithLossAccepted,
	} {
		for _, closesFirst := range []bool{true, false} {
			if closed, added := wholeAfterRetiring(closeGaps, closesFirst); !closed || added != imported {
				t.Errorf("imported: %v, and first: %v. The closed feature is whole: %v, and the later one: %v", imported, closesFirst, closed, added)
			}
		}
	}
}
