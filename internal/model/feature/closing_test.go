package feature_test

import (
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
)

func TestClosingAGapVouchesOnlyForWhatFeaturesRead(t *testing.T) {
	const declared = "card: key, device: key, shop: key"
	present := []string{
		"name: auths, events: [auth], by: [card], window: 1h",
		"name: devices, events: [auth], by: [device], window: 10m",
		"name: logins, events: [login], by: [device], window: 30d",
	}
	types := missing.Gaps{Types: missing.Times{"auth": now, "login": now}}
	fields := missing.Gaps{Fields: missing.Times{"device": now, "shop": now}}
	for _, c := range []struct {
		gaps  missing.Gaps
		added string
		whole bool
	}{
		{types, "events: [auth], by: [card], window: 1h", true},
		{types, "events: [login], by: [device], window: 30d", true},
		{types, "events: [auth], by: [card, device], window: 10m", true},
		{types, "events: [auth], by: [device], window: 1h", false},
		{types, "events: [auth], by: [shop], window: 1h", false},
		{types, "events: [login], by: [card], window: 30d", false},
		{types, "events: [auth], by: [card], window: 2h", false},
		{types, "events: [auth, login], by: [card], window: 30d", false},
		{types, "events: [login], by: [device], window: 31d", false},
		{fields, "events: [auth], by: [card], window: 90d", true},
		{fields, "events: [auth, login], by: [device], window: 10m", true},
		{fields, "events: [login], by: [card], window: 30d, distinct: device", true},
		{fields, "events: [auth], by: [device], window: 1h", false},
		{fields, "events: [login], by: [device], window: 31d", false},
		{fields, "events: [auth], by: [shop], window: 1m", false},
	} {
		closed := file(t, declared, present...).WithGaps(c.gaps, now).WithoutGaps(now).WithoutGaps(now)
		wanted := file(t, declared, append([]string{"name: added, " + c.added}, present...)...)
		for how, defs := range map[string]*feature.Set{
			"applied":  evolve(t, closed, wanted).Backfilled(0, now).WithGaps(missing.Gaps{}, now),
			"restored": wanted.WithGaps(closed.Gaps(now, false), now),
		} {
			for _, f := range defs.Features {
				if want := c.whole || f.Name != "added"; f.Whole(now) != want {
					t.Errorf("with {%s} %s after %v was closed, %s is whole: %v", c.added, how, c.gaps, f.Name, !want)
				}
			}
		}
	}
}

func TestClosingTheWaitForAnExpiredLogVouchesForNoOtherType(t *testing.T) {
	const logins = "name: logins, events: [auth, login], by: [card], window: 1h"
	wanted := file(t, fields, logins, "name: month, events: [login], by: [card], window: 30d")
	closed := evolve(t, file(t, fields, logins), wanted).Backfilled(now-feature.Day, now).WithoutGaps(now)
	if gaps := closed.Gaps(now, true); gaps.Types["auth"] < now-feature.Day || gaps.Types["login"] > now-30*feature.Day {
		t.Errorf("an export would say that the log lacks only %v", gaps)
	}
}
