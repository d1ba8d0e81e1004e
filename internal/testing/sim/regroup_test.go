package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/needs"
)

// The world is gentle, so no value of a feature that was there before may be flagged, also for callers that never hear of maps.
func TestFeaturesKeepTheirAnswersWhileTheyMoveToANewGroup(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := calmWorldOf(t, Options{Seed: seed, Seats: 3, Shards: 3})
		w.traffic.sendTraffic(w.Now() + 8*time.Second)
		w.Run(2 * time.Second)
		w.operator.applyFeatures(w.operator.edited(func(f *feature.Feature) {
			if f.Kind == feature.Max {
				f.Where = []feature.Filter{{Field: "amount", Within: &feature.Range{Least: 1, Most: 1 << groupSize}}}
			}
		}))
		w.Run(6 * time.Second)
		defs := w.newestMap().Features
		if len(defs.Groups) != keyFields || len(defs.Dropped) > 0 || defs.Features[spend].Group.Since == 1 {
			t.Errorf("with seed %d, the features are %s", seed, w.newestMap().Encode())
		}
	}
}

// burdenedWorld is gentle too. It has had traffic under release 0.5's groups, and has more for a while.
func burdenedWorld(t *testing.T, seed uint64) *world {
	needs.FullRun(t)
	w := newWorld(told(Options{Seed: seed, Seats: 3, Shards: 3, Regroups: true, Active: version.Second}), burdened())
	calm(t, w)
	w.traffic.sendTraffic(w.Now() + 16*time.Second)
	w.Run(2 * time.Second)
	return w
}

func placedByOneField(f *feature.Feature) { f.PlaceBy = f.By[0] }

func TestGroupsAreSplitAfterTheUpgradeAndThenPlacedAnewWithNoFlag(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := burdenedWorld(t, seed)
		expect := func(when string, groups int, placeBy string) {
			w.mustAwait("the end of a regrouping", w.resharded)
			if defs := w.newestMap().Features; len(defs.Groups) != groups || len(defs.Dropped) > 0 || defs.Features[spend].Group.PlaceBy != placeBy {
				t.Errorf("with seed %d, %s, the map is %s", seed, when, w.newestMap().Encode())
			}
		}
		w.Run(2 * time.Second)
		expect("before the upgrade", keyFields, "")

		w.operator.changeMap(finishUpgrade)
		w.mustAwait("a backfill", func() bool { return w.newestMap().Features.Backfilling })
		restart := kill(pick(w, w.machines...))
		expect("after the upgrade", 2*keyFields, "")
		restart()
		w.awaitHealth("after a kill")

		w.operator.applyFeatures(w.operator.edited(placedByOneField))
		w.Run(time.Second)
		expect("with place_by", 2*keyFields, "card")

		w.operator.fixShards(2)
		w.Run(time.Second)
		expect("with fewer shards", 2*keyFields, "card")
		w.Run(10 * time.Second)
	}
}
