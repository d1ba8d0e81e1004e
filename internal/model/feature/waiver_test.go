package feature_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature"
)

func restoredFrom(source *feature.Set) *feature.Set {
	return source.OnlyRules().WithGaps(source.Gaps(now, true), now)
}

func closesEitherWay(h *feature.Set, name string) bool {
	return restoredFrom(h.WithLossAccepted(now)).Feature(name).Whole(now) && restoredFrom(h.WithHistoryImported(now)).Feature(name).Whole(now)
}

func TestAnAcceptedLossHelpsNoLaterFeature(t *testing.T) {
	lengthened := change(t, file(t, fields, card24h), card24h, card30d)
	for how, lacking := range map[string]*feature.Set{
		"an import left the gap": file(t, fields, card24h, card30d).WithoutEventsBefore(keptFrom, now),
		"the log had expired":    lengthened,
	} {
		accepted := lacking.WithLossAccepted(now).WithLossAccepted(now)
		for name, wanted := range map[string]*feature.Set{
			"card_7d":  file(t, fields, card24h, card30d, card7d),
			"card_30d": file(t, fields, card24h, card30d+", exclude_current: true"),
		} {
			okAt := evolve(t, lacking, wanted).Backfilled(lacking.LogFrom, now).Feature(name).WholeAt()
			added := evolve(t, accepted, wanted).Backfilled(0, now)
			for where, defs := range map[string]*feature.Set{
				"added":                  added,
				"added after a restore":  evolve(t, restoredFrom(accepted), wanted).Backfilled(0, now),
				"added before a restore": restoredFrom(restoredFrom(added)),
				"in a new cluster":       wanted.WithGaps(accepted.Gaps(now, true), now),
			} {
				if got := defs.Feature(name).WholeAt(); got != okAt {
					t.Errorf("%s, and %s is %s. It is whole %d hours early", how, name, where, (okAt-got)/feature.Hour)
				}
				if !defs.Feature("card_24h").Whole(now) || name == "card_7d" && !defs.Feature("card_30d").Whole(now) {
					t.Errorf("%s, and %s is %s. An accepted feature waits again", how, name, where)
				}
				if !closesEitherWay(defs, name) {
					t.Errorf("%s, and %s is %s. Its gap can't be closed", how, name, where)
				}
			}
			if caveats := fmt.Sprint(feature.Compare(accepted, evolve(t, accepted, wanted)).Caveats(now)); !strings.Contains(caveats, "unavailable") {
				t.Errorf("%s, and the caveats for %s are %s", how, name, caveats)
			}
			if !wanted.ReachesInto(accepted.Gaps(now, false), now) {
				t.Errorf("%s, and a note that holds back %s would need no fence", how, name)
			}
		}
	}
}

func TestAnImportMakesUpForAnAcceptedLossOnlyAsFarAsFeaturesRead(t *testing.T) {
	accepted := file(t, fields, card7d, card30d).WithoutEventsBefore(keptFrom, now).WithLossAccepted(now)
	week := file(t, fields, card7d)
	imported := settled(t, week, evolve(t, accepted, week), 0).WithHistoryImported(now)
	for window, want := range map[string]bool{"6d": true, "14d": false} {
		wanted := file(t, fields, card7d, "name: later, events: [auth], by: [card], window: "+window)
		if got := evolve(t, imported, wanted).Backfilled(0, now).Feature("later").Whole(now); got != want {
			t.Errorf("a window of %s is whole: %v", window, got)
		}
	}
}

func TestALongerFeatureReopensNoClosedGapInARestoredCluster(t *testing.T) {
	source := change(t, completed(t), card24h, card30d, ipMonth)
	restored := restoredFrom(source)
	if !restored.Feature("card_30d").Whole(now) {
		t.Error("the completed feature waits again")
	}
	if early := source.Feature("ip_month").WholeFrom - restored.Feature("ip_month").WholeFrom; early != 0 {
		t.Errorf("the longer one's gap ends %d hours early", early/feature.Hour)
	}
}

// closedByTheFourthRelease returns definitions as 0.4 left them after accept-loss, and after import --complete too.
func closedByTheFourthRelease(t *testing.T) *feature.Set {
	t.Helper()
	closed := file(t, fields, card30d).WithoutEventsBefore(keptFrom, now).WithLossAccepted(now)
	closed.Expired, closed.LogFrom, closed.Waived = nil, 0, nil
	return closed
}

func TestAClosingOfUnknownKindHelpsNoLaterFeature(t *testing.T) {
	waived := closedByTheFourthRelease(t).WithUnknownClosingsAsLosses()
	added := evolve(t, waived, file(t, fields, card30d, card7d)).Backfilled(0, now)
	for where, defs := range map[string]*feature.Set{"added": added, "restored": restoredFrom(added)} {
		if later := defs.Feature("card_7d"); later.WholeFrom != keptFrom {
			t.Errorf("once it is %s, the later feature is whole from %d, not %d", where, later.WholeFrom, keptFrom)
		}
		if !defs.Feature("card_30d").Whole(now) || !closesEitherWay(defs, "card_7d") {
			t.Errorf("once it is %s, the closed feature waits again, or the later one's gap can't be closed", where)
		}
	}
}

func TestAClosingOfAKnownKindStaysAsItIs(t *testing.T) {
	lacking := file(t, fields, card30d).WithoutEventsBefore(keptFrom, now)
	for kind, defs := range map[string]*feature.Set{
		"none":      lacking,
		"an import": lacking.WithHistoryImported(now),
		"a loss":    lacking.WithLossAccepted(now),
		"converted": closedByTheFourthRelease(t).WithUnknownClosingsAsLosses(),
	} {
		if defs.WithUnknownClosingsAsLosses() != defs {
			t.Errorf("%s: the definitions changed", kind)
		}
	}
}
