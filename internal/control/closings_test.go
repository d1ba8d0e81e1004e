package control

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
)

func TestAGapThatAnEarlierReleaseClosedHoldsBackALaterFeatureAfterTheUpgrade(t *testing.T) {
	const (
		now   = 1_800_000_000_000
		month = "fields: {card: key}\nfeatures:\n  - {name: month, events: auth, by: card, window: 30d}\n"
		week  = "  - {name: week, events: auth, by: card, window: 7d}\n"
	)
	parse := func(text string) *feature.Set { return must.Get(featurefile.Parse("f.yaml", []byte(text))) }
	closed := parse(month).WithoutEventsBefore(now-feature.Day, now).WithoutGaps(now)
	old := must.Get(cluster.NewMap("test", "f", []cluster.Node{{ID: 1}}, 1, 1, closed))
	old.Active = version.Second
	finished := must.Get(FinishUpgrade(old, map[cluster.NodeID]version.Cluster{1: version.Third}))

	for _, m := range []*cluster.Map{LeaveRetiredVersion(old), finished} {
		defs := must.Get(ChangeFeatures(m, parse(month+week))).Upcoming.Backfilled(0, now)
		if former, later := defs.Feature("month").Whole(now), defs.Feature("week").Whole(now); !former || later {
			t.Errorf("under version %d, the closed feature is whole: %v, and the later one: %v", m.Active, former, later)
		}
	}
}
