package feature_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
)

const (
	fields  = "card: key, ip: ip, amount: integer, outcome: label"
	count   = "name: count, events: [auth], by: [card], window: 1h"
	spend   = "name: spend, events: [auth], by: [card], window: 24h, sum: amount"
	largest = "name: largest, events: [auth], by: [card], window: 1h, max: amount"
	byIP    = "name: by_ip, events: [auth, login], by: [ip], window: 1h, where: {outcome: [a, b]}"

	now = 1000 * feature.Day
)

func file(t *testing.T, fields string, features ...string) *feature.Set {
	t.Helper()
	set, err := featurefile.Parse("test", fmt.Appendf(nil, "fields: {%s}\nfeatures: [{%s}]",
		fields, strings.Join(features, "}, {")))
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// evolve also passes the result through JSON, as the cluster map does, and checks that old is untouched.
func evolve(t *testing.T, old, wanted *feature.Set) *feature.Set {
	t.Helper()
	before, _ := json.Marshal(old)
	next, err := old.Evolve(wanted)
	if err != nil {
		t.Fatal(err)
	}
	encoded, _ := json.Marshal(next)
	decoded := new(feature.Set)
	if err := json.Unmarshal(encoded, decoded); err != nil {
		t.Fatal(err)
	}
	if after, _ := json.Marshal(old); !slices.Equal(before, after) || !decoded.Matches(wanted) || decoded.Version != old.Version+1 {
		t.Fatalf("%s became %s, and evolved to %s", before, after, encoded)
	}
	return decoded
}

// storage is all that decides how a feature's stored data is read.
func storage(f *feature.Feature) string {
	return fmt.Sprint(f.Slot, f.Group.Since, f.Bit, f.Operand, f.Group.ByMask, f.Group.Operands, len(f.Group.Features), f.Needs)
}

func TestUnchangedFeaturesKeepTheirStorage(t *testing.T) {
	old := file(t, fields, spend, count, largest, byIP)
	reordered := "name: by_ip, events: [login, auth], by: [ip], window: 60m, bucket: 1m, where: {outcome: [b, a]}"
	next := evolve(t, old, file(t, "outcome: label, merchant: key, amount: integer, ip: ip, card: key",
		reordered, "name: new, events: [refund], by: [card], window: 1h", largest, count))
	for _, name := range []string{"count", "largest", "by_ip"} {
		if f := next.Feature(name); storage(f) != storage(old.Feature(name)) || !f.Whole(now) || next.Features[f.Index] != f {
			t.Errorf("%s went from %s to %s: %+v", name, storage(old.Feature(name)), storage(f), f)
		}
	}
	if added := next.Feature("new"); added.Group.Since != 2 || added.Whole(now) || added.Index != 1 {
		t.Errorf("the new feature is %+v", added)
	}
	if !slices.Equal(next.Fields[:4], old.Fields) || !slices.Equal(next.Types, []string{"auth", "login", "refund"}) {
		t.Errorf("numbers have moved: %v, %v", next.Fields, next.Types)
	}
	if next.Feature("spend") != nil || !next.Feature("count").Group.Features[0].Hidden {
		t.Error("the dropped feature should be hidden in its group")
	}
}

func TestANameUsedAgainCarriesNothingOver(t *testing.T) {
	first := file(t, fields, count, spend, byIP)
	left := file(t, "card: key", count)
	dropped := settled(t, left, evolve(t, first, left), 0)
	if len(dropped.Groups) != 1 || len(dropped.Fields) != len(first.Fields) {
		t.Errorf("want one group and all fields, got %d and %v", len(dropped.Groups), dropped.Fields)
	}
	caveats := feature.Compare(first, evolve(t, first, file(t, fields, byIP))).Caveats(now)
	if len(caveats) != 1 || !strings.Contains(caveats[0], "for 1d1h6m instead of 2d2h5m. Older") {
		t.Errorf("dropping the longest window gave the caveats %q", caveats)
	}
	again := evolve(t, dropped, first)
	short := file(t, fields, byIP)
	if caveats := feature.Compare(short, evolve(t, short, first)).Caveats(now); !strings.Contains(fmt.Sprint(caveats), "for 2d2h5m instead of 1d1h6m. Check") {
		t.Errorf("a longer window gave the caveats %q", caveats)
	}
	for _, name := range []string{"spend", "by_ip"} {
		if f := again.Feature(name); f.Group.Since != again.Version || !f.AwaitsBackfill() {
			t.Errorf("%s is %+v in %+v", name, f, f.Group)
		}
	}
}

func TestASlotIsReusedOnlyByALaterChange(t *testing.T) {
	first := file(t, fields, count)
	second := evolve(t, first, file(t, fields, spend))
	third := evolve(t, second, first)
	if second.Feature("spend").Slot != 1 || second.Group(0) != nil || third.Feature("count").Slot != 0 || len(third.Dropped) != 0 {
		t.Errorf("got %+v, and then %+v", second.Features[0], third.Features[0])
	}
	if groups, retention := third.Unfilled(); groups != 1 || retention != feature.Hour+feature.Minute+feature.Day+slack {
		t.Errorf("unfilled: %b, for %d ms", groups, retention)
	}
}

func TestWhenABackfilledFeatureIsWhole(t *testing.T) {
	const network = "name: f, events: [auth], by: [net], window: 1h"
	for name, c := range map[string]struct {
		fields, feature string
		logFrom, want   int64
	}{
		"the log is whole":          {fields, "name: f, events: [auth], by: [card, ip], window: 30d", 0, 0},
		"the log covers the window": {fields, "name: f, events: [auth], by: [ip], window: 1h", now - feature.Day, 0},
		"the log has expired": {
			fields, "name: f, events: [auth], by: [ip], window: 30d", now - feature.Day, (29 + 30) * feature.Day, // window and id memory
		},
		"another field is new": {fields + ", shop: key", "name: f, events: [auth], by: [ip], window: 1h", 0, 0},
		"its field is new": {
			fields + ", shop: key", "name: f, events: [auth], by: [ip], window: 1h, distinct: shop", 0, feature.Hour,
		},
		"its type is new":    {fields, "name: f, events: [auth, refund], by: [ip], window: 1h", 0, feature.Hour},
		"its network is new": {fields + ", net: {network: ip}", network, 0, 62 * feature.Minute},
	} {
		old := file(t, fields, count)
		filling := evolve(t, old, file(t, c.fields, count, c.feature))
		filled := filling.Backfilled(c.logFrom, now)
		f, okAt := filled.Feature("f"), now+c.want
		if filling.Feature("f").Whole(okAt) || !f.Whole(okAt) || !filled.Feature("count").Whole(now) {
			t.Errorf("%s: %+v should be whole after the backfill and %d ms", name, f, c.want)
		}
		if c.want > 0 && (f.Whole(okAt-1) || f.WholeAt() != okAt || filled.Percent(f, okAt-1) != 99 ||
			strings.Count(fmt.Sprint(feature.Compare(old, filling).Caveats(now)), "unavailable") != 1) {
			t.Errorf("%s: %+v is whole at %d, want %d; caveats: %q", name, f, f.WholeAt(), okAt, feature.Compare(old, filling).Caveats(now))
		}
		if filled.Upgradable(1) == (c.feature == network) || !filled.Upgradable(2) || filled.Upgradable(4) {
			t.Errorf("%s: only a new network should outdate encoded events", name)
		}
	}
}

func TestAFieldCountsFromTheChangeThatDeclaredIt(t *testing.T) {
	const byShop, byTill = "name: a, events: [auth], by: [shop], window: 1h", "name: b, events: [auth], by: [till], window: 1h"
	declared := evolve(t, file(t, fields, count), file(t, fields+", shop: key", count)).Backfilled(0, now)
	used := evolve(t, declared, file(t, fields+", shop: key, till: key", byShop, byTill)).Backfilled(0, now+feature.Day)
	if a, b := used.Feature("a").WholeFrom, used.Feature("b").WholeFrom; a != now || b != now+feature.Day {
		t.Errorf("whole from %d and %d", a, b)
	}
}

func TestRefusals(t *testing.T) {
	many := func(prefix string) *feature.Set {
		var names, features []string
		for i := range 40 {
			names = append(names, fmt.Sprintf("%s%d: key", prefix, i))
			features = append(features, fmt.Sprintf("name: f%d, events: [auth], by: [%s%d], window: 1h", i, prefix, i))
		}
		return file(t, strings.Join(names, ", "), features...)
	}
	forgetful, longer := file(t, fields, count), many("a")
	forgetful.IDMemory = feature.Hour
	for _, f := range longer.Features {
		f.Window *= 2
	}
	for want, c := range map[string][2]*feature.Set{
		"id_memory can't change from 1h to the default": {forgetful, file(t, fields, count)},
		"field card can't change from key to email":     {file(t, fields, count), file(t, "card: email", count)},
		"to {network: ip, v4_bits: 16, v6_bits: 64}": {
			file(t, fields+", n: {network: ip}", count), file(t, fields+", n: {network: ip, v4_bits: 16}", count),
		},
		"at most 64 fields":   {many("a"), many("b")},
		"drop features first": {many("a"), longer},
	} {
		if _, err := c[0].Evolve(c[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestDiff(t *testing.T) {
	wanted := file(t, "card: key, shop: key, outcome: label", strings.Replace(count, "1h", "90s, bucket: 5s", 1),
		"name: seen, events: [refund], by: [shop, card], window: 7d, first_seen: true, where: {outcome: [b, a]}")
	want := []feature.Difference{
		{Action: feature.Add, What: "field", Name: "shop", After: "key"},
		{Action: feature.Add, What: "event type", Name: "refund"},
		{
			Action: feature.Change, What: "feature", Name: "count",
			Before: "events: [auth], by: [card], window: 1h", After: "events: [auth], by: [card], window: 90s, bucket: 5s",
		},
		{
			Action: feature.Add, What: "feature", Name: "seen",
			After: `events: [refund], by: [shop, card], window: 7d, first_seen: true, where: {outcome: ["a", "b"]}`,
		},
		{Action: feature.Drop, What: "feature", Name: "spend", Before: "events: [auth], by: [card], window: 24h, sum: amount"},
	}
	if got := feature.Compare(file(t, fields, count, spend), wanted).Diff(); !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}
