package feature_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
)

const (
	card24h = "name: card_24h, events: [auth], by: [card], window: 24h"
	card7d  = "name: card_7d, events: [auth], by: [card], window: 7d"
	card30d = "name: card_30d, events: [auth], by: [card], window: 30d"
	ipMonth = "name: ip_month, events: [auth], by: [ip], window: month"

	keptFrom = now - 25*feature.Hour // by a log that was kept for card24h
)

// change applies a file to a cluster whose log has let events expire.
func change(t *testing.T, defs *feature.Set, features ...string) *feature.Set {
	t.Helper()
	for defs = evolve(t, defs, file(t, fields, features...)); defs.Backfilling; {
		defs = defs.Backfilled(keptFrom, now)
	}
	return defs
}

// completed returns such a cluster's definitions once it has added card30d, and closed its gap.
func completed(t *testing.T) *feature.Set {
	t.Helper()
	return change(t, file(t, fields, card24h), card24h, card30d).WithoutGaps(now)
}

func TestALongerFeatureReopensNoOthersGap(t *testing.T) {
	defs := change(t, completed(t), card24h, card30d, ipMonth)
	var oldRow missing.Gaps
	oldRow.AddExpired(defs.IDMemory, "auth", now-365*feature.Day)
	expired := func(before int64) missing.Gaps { return missing.Gaps{Expired: missing.Times{"auth": before}} }
	for name, c := range map[string]struct {
		gaps  missing.Gaps
		whole bool
	}{
		"a row that is a year old":      {oldRow, true},
		"its own note":                  {defs.Gaps(now, true), true},
		"a note of a later expiry":      {expired(now - 20*feature.Day), false},
		"one of another within its ids": {expired(now - 50*feature.Day), false},
	} {
		after := defs.WithGaps(c.gaps, now)
		if closed, added := after.Feature("card_30d").Whole(now), after.Feature("ip_month").Whole(now); closed != c.whole || added {
			t.Errorf("after %s, the completed feature is whole: %v, and the longer one: %v", name, closed, added)
		}
	}
}

func TestDiffWarnsOfTheFeaturesThatAnAgedLogCannotCover(t *testing.T) {
	const calendar = "name: card_day, events: [auth], by: [card], window: day, timezone: Asia/Kolkata"
	forgetful := func(features ...string) *feature.Set {
		defs := file(t, fields, features...)
		defs.IDRule = feature.IDRule{IDMemory: 12 * feature.Hour, SetsIDMemory: true}
		return defs.OnlyRules()
	}
	lengthened := settled(t, forgetful(card24h), evolve(t, forgetful(card24h), forgetful(card24h, card30d)), keptFrom)
	for name, c := range map[string]struct {
		from, to *feature.Set
		waits    bool
	}{
		"card_30d": {completed(t), file(t, fields, card24h, card30d+", exclude_current: true"), true},
		"card_7d":  {lengthened, forgetful(card24h, card30d, card7d), true},
		"card_day": {file(t, fields, card24h), file(t, fields, card24h, calendar), true},
		"spend":    {completed(t), file(t, fields, card24h, card30d, spend), false},
	} {
		next := evolve(t, c.from, c.to)
		caveats := fmt.Sprint(feature.Compare(c.from, next).Caveats(now))
		if waits := !next.Backfilled(keptFrom, now).Feature(name).Whole(now); waits != c.waits || strings.Contains(caveats, "unavailable") != waits {
			t.Errorf("%s waits: %v, with the caveats %s", name, waits, caveats)
		}
	}
}

func TestDroppingTheLongestFeatureOfAGroupShortensTheLog(t *testing.T) {
	const since = "name: since, events: [auth], by: [card], window: 1h, reset_on: {events: [login]}"
	before, wanted := file(t, fields, count, since, card30d), file(t, fields, count, since)
	dropping := evolve(t, before, wanted)
	if caveats := fmt.Sprint(feature.Compare(before, dropping).Caveats(now)); !strings.Contains(caveats, "for 1d1h6m instead of 62d5m") {
		t.Errorf("the caveats are %s", caveats)
	}
	for _, defs := range []*feature.Set{dropping, evolve(t, dropping, file(t, fields, count, since, byIP))} {
		if got := settled(t, wanted, defs, now-before.Reach()).Retention(); got != wanted.Retention() {
			t.Errorf("after version %d, the log is kept for %s", defs.Version, feature.FormatEachUnit(got))
		}
	}
}

func TestADropMovesNoFeatureNeedlesslyOrAtACost(t *testing.T) {
	before, short, long := file(t, fields, count, card30d), file(t, fields, count), file(t, fields, card30d)
	for name, defs := range map[string]*feature.Set{
		"the log stays as long":            settled(t, long, evolve(t, before, long), 0),
		"the log lacks part of its window": settled(t, short, evolve(t, before, short), now-feature.Minute),
		"a risk was accepted meanwhile":    settled(t, short, evolve(t, before, short).Renewed(0, nil), 0),
	} {
		if f := defs.Features[0]; f.Slot != 0 || len(defs.Groups) != 1 {
			t.Errorf("%s, but there are %d groups, and the feature is %+v", name, len(defs.Groups), f)
		}
	}
}

func TestADropShortensTheLogOnceARiskOrAGapNoLongerMatters(t *testing.T) {
	before, wanted := file(t, fields, count, card30d), file(t, fields, count)
	later := now + wanted.Retention() + feature.Hour
	renewed := settled(t, before, before.Renewed(0, nil), 0)
	for name, s := range map[string]*feature.Set{
		"a risk":           settled(t, wanted, evolve(t, renewed, wanted), 0),
		"a risk meanwhile": settled(t, wanted, evolve(t, before, wanted).Renewed(0, nil), 0),
		"a gap":            settled(t, wanted, evolve(t, before, wanted), now-feature.Minute),
	} {
		if kept := whenIdle(t, s, now+feature.Minute).Retention(); kept != before.Retention() {
			t.Errorf("just after %s, the log keeps only %s", name, feature.FormatEachUnit(kept))
		}
		if got := whenIdle(t, s, later); got.Retention() != wanted.Retention() || !got.Features[0].Whole(later) {
			t.Errorf("long after %s, the log keeps %s, and the feature is %+v", name, feature.FormatEachUnit(got.Retention()), got.Features[0])
		}
	}
	again := settled(t, wanted, evolve(t, renewed, wanted), 0).Renewed(0, nil).Backfilled(0, later)
	if kept := whenIdle(t, again, later).Retention(); kept != before.Retention() {
		t.Errorf("just after a second risk, the log keeps only %s", feature.FormatEachUnit(kept))
	}
}

func TestDiffWarnsOfWhatExpiredBeforeTheFourthReleaseLengthenedAWindow(t *testing.T) {
	from := change(t, file(t, fields, card24h), card24h, card30d)
	from.Expired, from.LogFrom = nil, 0 // which 0.4 didn't note
	next := evolve(t, from, file(t, fields, card24h, card30d, card7d))
	if next.Backfilled(keptFrom, now).Feature("card_7d").Whole(now) {
		t.Fatal("the new feature doesn't wait")
	}
	if caveats := fmt.Sprint(feature.Compare(from, next).Caveats(now)); !strings.Contains(caveats, "card_7d needs more of the log") {
		t.Errorf("the caveats are %s", caveats)
	}
}
