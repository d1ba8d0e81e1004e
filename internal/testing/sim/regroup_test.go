package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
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
