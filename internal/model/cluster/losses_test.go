package cluster

import (
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

func TestTheEventsOfAnAcceptedLossMayStillComeBack(t *testing.T) {
	const now = 1000 * feature.Day
	m := &Map{Features: &feature.Set{Version: 1}, Upcoming: &feature.Set{Version: 2}}
	m.AddLoss(AnyShard, Unproven, now)
	m.Coverage.CloseGaps(now)
	if latest := m.LatestLacking(now + feature.Second); latest < now+region.DatedAhead || m.Coverage.GapsEnd() != 0 {
		t.Errorf("the latest is dated %d, with the gaps %+v", latest, m.Coverage.Gaps)
	}
}
