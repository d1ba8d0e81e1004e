package feature_test

import (
	"reflect"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
)

func TestAGapHoldsBackOnlyTheFeaturesThatReachIntoIt(t *testing.T) {
	const recent, old = now - feature.Minute, now - 3*feature.Hour
	for name, c := range map[string]struct {
		gaps    missing.Gaps
		waiting []string
	}{
		"none":                 {missing.Gaps{}, nil},
		"an undeclared name":   {missing.Gaps{Fields: missing.Times{"shop": recent}, Types: missing.Times{"refund": recent}}, nil},
		"a field":              {missing.Gaps{Fields: missing.Times{"amount": recent}}, []string{"spend", "largest"}},
		"the last field":       {missing.Gaps{Fields: missing.Times{"outcome": recent}}, []string{"by_ip"}},
		"a type":               {missing.Gaps{Types: missing.Times{"login": recent}}, []string{"by_ip"}},
		"before short windows": {missing.Gaps{Types: missing.Times{"auth": old}}, []string{"spend"}},
	} {
		all := file(t, fields, count, spend, largest, byIP)
		existing := all.WithGaps(c.gaps, now)
		few := file(t, fields, "name: other, events: [auth, login], by: [card], window: 1s").WithGaps(c.gaps, now)
		for _, defs := range []*feature.Set{existing, evolve(t, few, all).Backfilled(0, now)} {
			var waiting []string
			for _, f := range defs.Features {
				if !f.Whole(now) {
					waiting = append(waiting, f.Name)
				}
				if !f.Whole(now+feature.Day+feature.Hour) || !defs.WithoutGaps(now).Feature(f.Name).Whole(now) {
					t.Errorf("%s: %s waits for good", name, f.Name)
				}
			}
			if !reflect.DeepEqual(waiting, c.waiting) {
				t.Errorf("%s: in version %d, %q wait, not %q", name, defs.Version, waiting, c.waiting)
			}
		}
	}
}

func TestGapsPassFromOneClusterToTheNext(t *testing.T) {
	const byNet = "name: by_net, events: [refund], by: [net], window: 30d"
	wanted := file(t, fields+", net: {network: ip}", spend, byNet)
	filling := evolve(t, file(t, fields, spend), wanted)
	source, declared := filling.Backfilled(now-feature.Day, now), now+2*feature.Minute
	want := missing.Gaps{Fields: missing.Times{"net": declared}, Types: missing.Times{"auth": now - 25*feature.Hour, "refund": declared}}
	for defs, authsKept := range map[*feature.Set]int64{filling: wanted.Retention(), source: feature.Day + wanted.Feature("spend").IDMemory} {
		want.Expired = missing.Times{"auth": now - authsKept, "refund": now - wanted.Retention()}
		if got := defs.Gaps(now, true); !reflect.DeepEqual(got, want) {
			t.Errorf("version %d lacks %v, not %v", defs.Version, got, want)
		}
		restored := wanted.WithGaps(want, now)
		if got := restored.Gaps(now, false); !reflect.DeepEqual(got, want) || restored.Version != 1 || !restored.Upgradable(1) {
			t.Errorf("the restored cluster lacks %v, not %v", got, want)
		}
	}
	if noted := source.WithGaps(missing.Gaps{Fields: missing.Times{"card": 1}}, now); noted.Upgradable(1) || !noted.Upgradable(2) {
		t.Errorf("the note has changed which events lack the network: %+v", noted.Additions)
	}
}
