package feature_test

import (
	"fmt"
	"math/bits"
	"testing"

	"example.com/velocity/internal/model/feature"
)

// settled also checks that the features of the definitions before stay whole.
func settled(t *testing.T, before, s *feature.Set, logFrom int64) *feature.Set {
	t.Helper()
	for ; ; s = s.Backfilled(logFrom, now) {
		for _, f := range before.Features {
			if f.Whole(now) && !s.Feature(f.Name).Whole(now) {
				t.Fatalf("version %d has %+v", s.Version, s.Feature(f.Name))
			}
		}
		if !s.Backfilling {
			return s
		}
	}
}

func TestFeaturesThatAreAddedOneAtATimeEndUpGroupedAsIfTogether(t *testing.T) {
	for _, waits := range []bool{true, false} {
		lines := []string{byIP}
		s := file(t, fields, lines...)
		for i := range 100 {
			lines = append(lines, fmt.Sprintf("name: f%d, events: [auth], by: [card], window: %s%s", i, []string{"1m", "1h", "7d", "24h", "30d"}[i%5], []string{"", ", sum: amount"}[i%2]))
			next := evolve(t, s, file(t, fields, lines...))
			if waits {
				next = settled(t, s, next, 0)
			}
			s = next
		}
		s = settled(t, s, s, 0)
		if together := file(t, fields, lines...); len(s.Groups) != len(together.Groups) || len(s.Dropped) > 0 {
			t.Errorf("%d groups and %d hidden features, where %d and none would do", len(s.Groups), len(s.Dropped), len(together.Groups))
		}
	}
}

func TestChangesThatOvertakeEachOtherLeaveNoGroupBehind(t *testing.T) {
	var lines []string
	add := func() *feature.Set {
		lines = append(lines, fmt.Sprintf("name: f%d, events: [auth], by: [card], window: 1h", len(lines)))
		return file(t, fields, lines...)
	}
	for range 6 {
		add()
	}
	first := add()
	s := first
	for range 20 {
		add()
		s = evolve(t, s, add())
		if unfilled, _ := s.Unfilled(); bits.OnesCount64(uint64(unfilled)) != len(s.Groups)-1 || len(s.Groups) > len(lines)/feature.GroupSize+3 {
			t.Fatalf("%d features have %d groups, of which %b are to be filled", len(lines), len(s.Groups), unfilled)
		}
	}
	if s = settled(t, first, s, 0); len(s.Groups) > len(lines)/feature.GroupSize+2 {
		t.Errorf("%d features end up in %d groups", len(lines), len(s.Groups))
	}
}

func TestAReplacedGroupIsCountedUntilItsReadersAreFencedOff(t *testing.T) {
	const since = "name: since, events: [auth], by: [card], window: 1h, reset_on: {events: [auth], where: {outcome: ok}}, reply_to: [quote]"
	first := file(t, fields, count, since)
	filling := evolve(t, first, file(t, fields, count, since, largest))
	both := filling.Backfilled(0, now)
	changedAgain := evolve(t, both, file(t, fields, count, since, largest, byIP))
	if filling.Feature("count").Slot != 0 || both.Feature("since").Slot != 1 || !both.Feature("since").RepliesTo(1) || !both.Backfilling {
		t.Errorf("the features went from %+v to %+v", filling.Features[0], both.Features[1])
	}
	for _, s := range []*feature.Set{both, changedAgain} {
		if last := s.Backfilled(0, now); s.Group(0) == nil || last.Group(0) != nil || last.Fence() != s.Version || last.Backfilling {
			t.Errorf("%+v was followed by %+v", s, last)
		}
	}
}

func TestAGroupStaysAsItIsWhereABackfillCouldCostItsFeatures(t *testing.T) {
	const month = "name: month, events: [auth], by: [card], window: 30d"
	first, long := file(t, fields, count), file(t, fields, month)
	filling := evolve(t, first, file(t, fields, count, spend))
	afterRisk := first.Renewed(0, nil)
	for name, s := range map[string]*feature.Set{
		"the log lacks part of its window": settled(t, first, filling, now-feature.Minute),
		"a risk was accepted before":       settled(t, first, evolve(t, afterRisk, file(t, fields, count, spend)), 0),
		"a risk was accepted meanwhile":    settled(t, first, filling.Renewed(0, nil), 0),
		"the backfill would be far longer": settled(t, long, evolve(t, long, file(t, fields, month, count)), 0),
	} {
		if s.Features[0].Slot != 0 || s.Features[1].Slot != 1 {
			t.Errorf("%s, but the first feature is %+v", name, s.Features[0])
		}
	}
}

// Releases before 0.3 kept no record of an accepted risk, so their groups may count events that no backfill can find.
func TestAFeatureKeepsItsGroupWhileItMayCountEventsOfAnEarlyRelease(t *testing.T) {
	const old, added = "name: old, events: [auth], by: [card], window: 24h", "name: added, events: [auth], by: [card], window: 24h"
	for ago, wantKept := range map[int64]bool{feature.Hour: true, 3 * feature.Day: false} {
		before := file(t, fields, old)
		before.Respelled = now - ago
		after := settled(t, before, evolve(t, before, file(t, fields, old, added)), 0)
		if kept := after.Feature("old").Group.Since == before.Version; kept != wantKept {
			t.Errorf("%d ms after the upgrade, the feature has the group %+v", ago, after.Feature("old").Group.Since)
		}
	}
}
