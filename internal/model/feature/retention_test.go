package feature_test

import (
	"maps"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/testing/must"
)

const (
	yearly        = "name: yearly, events: [auth], by: [card], window: 400d"
	loginsByIP    = "name: logins, events: [login], by: [ip], window: 30d"
	loginsByCard  = "name: by_card, events: [login], by: [card], window: 30d"
	loginsOfAYear = "name: long_logins, events: [login], by: [ip], window: 400d"
)

func leanFile(features ...string) *feature.Set {
	text := "retention: lean\nfields: {card: key, ip: ip, amount: integer}\nfeatures: [{" + strings.Join(features, "}, {") + "}]"
	return must.Get(featurefile.Parse("test", []byte(text)))
}

func fullFile(features ...string) *feature.Set {
	defs := leanFile(features...)
	defs.Lean = false
	return defs
}

func TestALeanLogKeepsEachTypeAndIdentifierForTheFeaturesThatReadIt(t *testing.T) {
	const day = feature.Day
	for why, c := range map[string]struct {
		defs *feature.Set
		want feature.Ages
	}{
		"a full log": {fullFile(yearly, loginsByIP), nil},
		"two types":  {leanFile(yearly, loginsByIP), feature.Ages{"auth/ip": 402 * day, "login/": 62*day + slack, "login/card": 32 * day}},
		"a reset":    {leanFile(yearly+", reset_on: {events: [login]}", loginsByIP), feature.Ages{"auth/ip": 402 * day, "login/ip": 402 * day}},
		"a reply":    {leanFile(yearly + ", reply_to: [login]"), feature.Ages{"auth/ip": 402 * day, "login/": 2 * day}},
		"a member":   {leanFile(yearly + ", distinct: ip"), nil},
	} {
		if got := feature.RetentionOf(c.defs).Ages(); !maps.Equal(got, c.want) {
			t.Errorf("with %s, the ages are %v, want %v", why, got, c.want)
		}
	}
}

func TestTheRetentionIsPartOfAFile(t *testing.T) {
	full, lean := fullFile(yearly, loginsByIP), leanFile(loginsByIP, yearly) // which number their types differently
	if written := must.Get(featurefile.ParseWritten(lean.File())); full.Matches(lean) || !written.Matches(lean) {
		t.Errorf("it is written as %s", lean.File())
	}
	if feature.Compare(full, lean).Losses() == "" || feature.Compare(lean, full).Losses() != "" || feature.Compare(lean, leanFile(yearly, loginsByIP)).Losses() != "" {
		t.Error("only a change to lean loses something")
	}
	if feature.Compare(lean, leanFile(yearly, strings.Replace(loginsByIP, "30d", "7d", 1))).Losses() == "" {
		t.Error("a shorter window for logins loses nothing")
	}
	if _, err := featurefile.Parse("test", []byte("retention: 90d\n"+full.File())); err == nil || !strings.Contains(err.Error(), "must be full or lean") {
		t.Errorf("a duration gave %v", err)
	}
}

// A login of 32 days ago has lost its card. Its replay may come 31 days later, and then stays in a window for 31 more.
func TestAFeatureWaitsUntilNoPrunedCopyCanHideOneInItsWindow(t *testing.T) {
	old, wanted := leanFile(yearly, loginsByIP), leanFile(yearly, loginsByIP, loginsByCard)
	backToFull := settled(t, old, evolve(t, old, fullFile(yearly, loginsByIP)), 0)
	for how, defs := range map[string]*feature.Set{
		"in the log":          evolve(t, old, wanted).Backfilled(0, now),
		"before two changes":  evolve(t, evolve(t, old, leanFile(yearly, loginsByIP, loginsByCard, count)), wanted).Backfilled(0, now),
		"while it was lean":   evolve(t, backToFull, fullFile(yearly, loginsByIP, loginsByCard)).Backfilled(0, now),
		"in an export's logs": wanted.WithGaps(old.Pruned(now), now),
	} {
		added := defs.Feature("by_card")
		if added.Whole(now+29*feature.Day) || !added.Whole(now+31*feature.Day) || !defs.Feature("logins").Whole(now) || !defs.Feature("yearly").Whole(now) {
			t.Errorf("after a pruning %s, it is whole from hour %d", how, (added.WholeFrom-now)/feature.Hour)
		}
		if closed := defs.WithoutGaps(now).WithGaps(missing.Gaps{}, now); !closed.Feature("by_card").Whole(now) {
			t.Errorf("after a pruning %s, the gap can't be closed", how)
		}
	}
	if caveats := strings.Join(feature.Compare(old, evolve(t, old, wanted)).Caveats(now), " "); !strings.Contains(caveats, "by_card needs") {
		t.Errorf("the caveats are %q", caveats)
	}
}

func TestALeanLogStillCoversItsOwnFeaturesWhenTheyAreRegrouped(t *testing.T) {
	const bySecond = "name: fine, events: [login], by: [card], window: 2h, bucket: 1s"
	old, wanted := leanFile(yearly, bySecond), leanFile(yearly, bySecond)
	old = settled(t, old, evolve(t, old, wanted), 0)
	wanted.IDRule = feature.IDRule{IDMemory: feature.Day, SetsIDMemory: true}
	if after, _ := regrouped(t, evolve(t, old, wanted)); after.LongestIDMemory() != feature.Day {
		t.Errorf("the id memory is still %d", after.LongestIDMemory())
	}
	placed := leanFile(yearly, pairAuths+byCard)
	if after, _ := regrouped(t, evolve(t, leanFile(yearly, pairAuths), placed)); after.Feature("pair_auths").Group.PlaceBy != "card" {
		t.Error("a key wasn't moved")
	}
}

func TestADroppedFeatureStopsHoldingItsTypeInALeanLog(t *testing.T) {
	old, wanted := leanFile(yearly, loginsByIP, loginsOfAYear), leanFile(yearly, loginsByIP)
	evolved := evolve(t, old, wanted)
	if age, pruned := feature.RetentionOf(evolved).Ages()["login/"]; pruned {
		t.Errorf("logins go at %d while a hidden feature still counts them", age)
	}
	after := settled(t, wanted, evolved, 0)
	if got := feature.RetentionOf(after).Ages(); !maps.Equal(got, feature.RetentionOf(wanted).Ages()) || after.LeanerAt != now {
		t.Errorf("the ages are %v, since %d", got, after.LeanerAt)
	}
}

// Payments are pruned after two days, and logins can be revised for thirty.
func TestARevisionIsRefusedIfALifetimeMaxMayLackItsPrunedEvent(t *testing.T) {
	file := func(retention, more string) *feature.Set {
		return must.Get(featurefile.Parse("test", []byte("retention: "+retention+`
fields: {card: key, amount: integer, rev: revision}
features:
  - {name: payments, events: [auth], by: [card], window: 24h}
  - {name: logins, events: [login], by: [card], window: 30d, revisions: latest}
`+more)))
	}
	const largest = "  - {name: largest, events: [auth], by: [card], window: lifetime, max: amount}"
	for retention, prunes := range map[string]bool{"lean": true, "full": false} {
		adding := evolve(t, file(retention, ""), file(retention, largest))
		added := adding.Backfilled(0, now)
		for _, c := range []struct {
			defs *feature.Set
			days int64
		}{{adding, 0}, {added, 0}, {added, 10}, {added, 40}} {
			want := int64(30)
			if prunes {
				want = min(2+c.days, want)
			}
			if age := c.defs.RevisionAge("auth", now+c.days*feature.Day); age/feature.Day-want > 1 || age/feature.Day < want {
				t.Errorf("%d days after a %s log got the feature, a revision may be %d hours old", c.days, retention, age/feature.Hour)
			}
		}
	}
}
