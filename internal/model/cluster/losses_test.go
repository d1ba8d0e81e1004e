package cluster

import (
	"testing"

	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/model/feature"
)

func TestTheEventsOfAnAcceptedLossMayStillComeBack(t *testing.T) {
	const now = 1000 * feature.Day
	m := &Map{Features: &feature.Set{Version: 1}, Upcoming: &feature.Set{Version: 2}}
	m.AddLoss(AnyShard, Unproven, now)
	m.Coverage.CloseGaps(now)
	if latest := m.LatestLacking(now + feature.Second); latest < now+coverage.DatedAhead || m.Coverage.GapsEnd() != 0 {
		t.Errorf("the latest is dated %d, with the gaps %+v", latest, m.Coverage.Gaps)
	}
}
