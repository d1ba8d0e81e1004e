package feature_test

import (
	"testing"

	"example.com/velocity/internal/model/missing"
)

// A payment of 15 days ago was left out as expired, so its replay of 9 days ago counts in the longer window.
func TestALongerFeatureCountsNoReplayOfWhatTheLastReleaseLetExpire(t *testing.T) {
	const week, longer = "name: week, events: [auth], by: [card], window: 7d", "name: longer, events: [auth], by: [card], window: 10d"
	old := file(t, fields, week)
	var leftOut missing.Gaps
	leftOut.AddExpired(old.IDMemory, "auth", now-old.Retention()-1)
	leftOut.Expired = nil // which 0.4 didn't note
	if evolve(t, old.WithGaps(leftOut, now), file(t, fields, week, longer)).Backfilled(0, now).Feature("longer").Whole(now) {
		t.Error("the longer window is whole at once")
	}
}
