package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
)

func TestEventsThatAreLoadedAgainAreNotLoggedAgain(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 2, RecomputeEvery: time.Second})
	events, rows := w.plainEvents(200)
	for load := range 8 {
		if load == 4 { // the ids leave RAM, and the events get rows for more groups than an id file lists by id
			for range 5 {
				w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) { f.By = append(slices.Clone(f.By), f.By[0])[:len(f.By)%3+1] }))
				w.mustAwait("the backfill", func() bool { return w.newestMap().Features.Backfilling })
				w.operator.awaitRollout()
			}
			w.Run(20 * time.Second)
			rows = int64(w.countRows().rows)
		}
		w.importAll(t, events)
		if got := w.countRows(); load != 4 && int64(got.rows) != rows || got.repeats > 0 {
			t.Fatalf("after load %d the logs have %+v, and should have %d rows", load, got, rows)
		} else {
			rows = int64(got.rows) // an event may have a new home by now
		}
	}
}

// The keys come back to a shard that has their rows, and leave it again for one that doesn't.
func TestKeysThatComeAndGoAfterARiskKeepTheirRowsOnce(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.finish()
	for range 2 {
		r.operator.changeMap(func(next *cluster.Map) { next.Upcoming = next.Features.Renewed(0, nil) })
		r.Run(time.Second)
		r.operator.awaitRollout()
		r.tour(1)
		r.mustCountOnce()
		r.tour(2)
		r.mustCountOnce()
	}
	if got := r.countRows(); got.repeats > 0 {
		t.Errorf("the logs have %+v", got)
	}
}
