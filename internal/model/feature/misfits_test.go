package feature_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

const (
	pairEvents = "name: pair_events, events: [auth, login], by: [card, ip], window: 10m"
	pairAuths  = "name: pair_auths, events: [auth], by: [card, ip], window: 7d"
	byCard     = ", place_by: card"
)

// asLastRelease returns definitions that are grouped as release 0.5 did it, which gave no heed to the types of events.
func asLastRelease(t *testing.T, features ...string) *feature.Set {
	t.Helper()
	var sameTypes []string
	for _, f := range features {
		sameTypes = append(sameTypes, strings.Replace(f, "events: [auth],", "events: [auth, login],", 1))
	}
	packed, wanted := file(t, manyFields, sameTypes...), file(t, manyFields, features...)
	for i, f := range packed.Features {
		f.Events = wanted.Features[i].Events
	}
	linked := new(feature.Set)
	must.Succeed(t, json.Unmarshal(must.Get(json.Marshal(packed)), linked))
	return linked
}

// regrouped runs every backfill that a cluster would, and checks that the features stay whole.
func regrouped(t *testing.T, s *feature.Set) (_ *feature.Set, regroupings int) {
	t.Helper()
	for s = settled(t, s, s, 0); regroupings < feature.MaxGroups; regroupings++ {
		next := feature.MisfitsOf(s).Replacing(now)
		if next == nil {
			return s, regroupings
		}
		s = settled(t, s, next, 0)
	}
	t.Fatal("the regroupings don't end")
	return nil, 0
}

// manyFields are enough for pairs.
var manyFields = fields + ", " + strings.Join(strings.Split("abcdefghstuvwxyz", ""), ": key, ") + ": key"

// pairs returns a short and a long feature on each of so many keys.
func pairs(keys int) (features []string) {
	for i := range keys {
		by := fmt.Sprintf("%c, %c", 'a'+i/8, 's'+i%8)
		features = append(features, fmt.Sprintf("name: short%d, events: [auth, login], by: [%s], window: 10m", i, by),
			fmt.Sprintf("name: long%d, events: [auth], by: [%s], window: 7d", i, by))
	}
	return features
}

func TestWhichFeaturesShareAGroup(t *testing.T) {
	const (
		pairLogins = "name: pair_logins, events: [login], by: [card, ip], window: 7d"
		reset      = ", reset_on: {events: [login]}"
	)
	for _, c := range []struct {
		why      string
		groups   int
		features []string
	}{
		{"logins would be kept for a week", 2, []string{pairEvents, pairAuths}},
		{"likewise in the other order", 2, []string{pairAuths, pairEvents}},
		{"so would the logins that only reset", 2, []string{pairAuths, strings.Replace(pairEvents, ", login", "", 1) + reset}},
		{"logins are kept for a week anyway", 1, []string{pairLogins, pairAuths, pairEvents}},
		{"they reset the long window", 1, []string{pairEvents, pairAuths + reset}},
		{"the windows are too near", 1, []string{pairEvents, strings.Replace(pairAuths, "7d", "239m", 1)}},
		{"the key has one field", 1, []string{strings.Replace(pairEvents, ", ip", "", 1), strings.Replace(pairAuths, ", ip", "", 1)}},
		{"they are placed alike", 1, []string{pairLogins + byCard, pairAuths + byCard}},
		{"they are placed differently", 2, []string{pairLogins + byCard, pairAuths}},
		{"there is room", 48, pairs(24)},
		{"later features might find no slot", 25, pairs(25)},
		{"release 0.5 took that file", feature.MaxGroups, pairs(feature.MaxGroups)},
	} {
		if got := len(file(t, manyFields, c.features...).Groups); got != c.groups {
			t.Errorf("%d groups, want %d, since %s", got, c.groups, c.why)
		}
	}
}

func TestAPlacedKeyIsOnTheShardOfItsFieldAndStaysAKeyOfItsOwn(t *testing.T) {
	s, hasher := file(t, fields, count, pairAuths+byCard), event.NewHasher([]byte("secret"))
	card, pair := s.Feature("count").Group, s.Feature("pair_auths").Group
	keys := map[event.Hash]bool{}
	for _, ip := range []string{"a", "b"} {
		var b event.Builder
		var e event.Event
		b.SetIdentifier(0, hasher.Identifier([]byte("card")))
		b.SetIdentifier(1, hasher.Identifier([]byte(ip)))
		must.Succeed(t, e.Decode(b.Append(nil, hasher, event.Head{ID: "1", Version: 1})))
		if keys[pair.Key(&e)] = true; pair.Route(&e) != card.Route(&e) {
			t.Errorf("the pair's route is %v, and its card's %v", pair.Route(&e), card.Route(&e))
		}
	}
	if len(keys) != 2 {
		t.Error("two pairs of one card have one key")
	}
}

func TestABurdenedGroupIsSplitOnce(t *testing.T) {
	old := asLastRelease(t, count, pairEvents, pairAuths)
	s, regroupings := regrouped(t, old)
	if len(old.Groups) != 2 || len(s.Groups) != 3 || regroupings != 1 || len(s.Dropped) > 0 || !s.Matches(old) ||
		storage(s.Feature("count")) != storage(old.Feature("count")) {
		t.Errorf("after %d regroupings, the definitions are %s", regroupings, must.Get(json.Marshal(s)))
	}
}

func TestSplittingLeavesSlotsForLaterFeatures(t *testing.T) {
	for keys, want := range map[int]int{10: 20, 30: 47, 47: 47, feature.MaxGroups: feature.MaxGroups} {
		if s, _ := regrouped(t, asLastRelease(t, pairs(keys)...)); len(s.Groups) != want {
			t.Errorf("%d keys end up with %d groups, want %d", keys, len(s.Groups), want)
		}
	}
}

func TestAFeatureThatIsAddedLaterTakesInOnlyThoseThatSuitIt(t *testing.T) {
	for _, first := range []string{pairEvents, strings.Replace(pairAuths, "pair_auths", "placed", 1) + byCard} {
		old := file(t, fields, first)
		if s := evolve(t, old, file(t, fields, first, pairAuths)); len(s.Dropped) > 0 {
			t.Errorf("%s has an understudy", first)
		}
	}
}

func TestAnotherPlaceByMovesAFeatureAndKeepsItWhole(t *testing.T) {
	other := strings.Replace(pairAuths, "pair_auths", "other", 1)
	s := file(t, fields, pairAuths, other)
	for _, step := range []struct{ first, second string }{{"card", ""}, {"ip", "ip"}, {"", "ip"}} {
		place := map[string]string{"card": byCard, "ip": ", place_by: ip"}
		next := evolve(t, s, file(t, fields, pairAuths+place[step.first], other+place[step.second]))
		if diff := feature.Compare(s, next).Diff(); len(diff) == 0 || feature.Compare(s, next).Caveats(now) != nil {
			t.Errorf("the change is %v, with the caveats %q", diff, feature.Compare(s, next).Caveats(now))
		}
		s, _ = regrouped(t, settled(t, s, next, 0))
		if s.Features[0].Group.PlaceBy != step.first || s.Features[1].Group.PlaceBy != step.second || len(s.Dropped) > 0 {
			t.Errorf("for %+v, the definitions are %s", step, must.Get(json.Marshal(s)))
		}
	}
}

func TestAMisfitWaitsUntilTheLogCoversItsWindow(t *testing.T) {
	old := file(t, fields, pairAuths)
	old.LogFrom = now - feature.Day
	next := evolve(t, old, file(t, fields, pairAuths+byCard))
	s := settled(t, old, next, old.LogFrom)
	if caveats := feature.Compare(old, next).Caveats(now); len(caveats) != 1 || !strings.Contains(caveats[0], "will move by itself") {
		t.Errorf("the caveats are %q", caveats)
	}
	const covered = now + 6*feature.Day + feature.Minute
	if feature.MisfitsOf(s).Replacing(covered-1) != nil {
		t.Error("a backfill begins that would be in vain")
	}
	if moved := feature.MisfitsOf(s).Replacing(covered).Backfilled(old.LogFrom, covered); moved.Features[0].Group.PlaceBy != "card" {
		t.Errorf("the definitions are %s", must.Get(json.Marshal(moved)))
	}
}

func TestABackfillThatFindsTooLittleLogIsNotRepeatedAtOnce(t *testing.T) {
	old := asLastRelease(t, pairEvents, pairAuths)
	s := settled(t, old, feature.MisfitsOf(old).Replacing(now), now-feature.Day)
	if len(s.Groups) != 1 || s.Groups[0].Since != 1 || feature.MisfitsOf(s).Replacing(now) != nil {
		t.Errorf("the definitions are %s", must.Get(json.Marshal(s)))
	}
}

func TestAGroupFromBeforeAnAcceptedRiskStaysWhereItIs(t *testing.T) {
	old := asLastRelease(t, pairEvents, pairAuths).Renewed(0, []uint64{1})
	next := evolve(t, old, file(t, manyFields, pairEvents, pairAuths+byCard))
	if caveats := feature.Compare(old, next).Caveats(now); len(caveats) != 1 || !strings.Contains(caveats[0], "accepted risk") {
		t.Errorf("the caveats are %q", caveats)
	}
	if _, regroupings := regrouped(t, next); regroupings > 0 {
		t.Error("the group was replaced")
	}
}

func TestAnOperatorsChangeDoesNotWaitForARegrouping(t *testing.T) {
	old := asLastRelease(t, pairEvents, pairAuths)
	s := evolve(t, feature.MisfitsOf(old).Replacing(now), file(t, manyFields, pairEvents, pairAuths, count))
	if unfilled, _ := s.Unfilled(); unfilled != 1<<s.Feature("count").Slot {
		t.Errorf("the groups %b are to be filled", unfilled)
	}
	if s, _ = regrouped(t, s); len(s.Groups) != 3 || slices.ContainsFunc(s.Groups, func(g *feature.Group) bool { return g.Since == 1 }) {
		t.Errorf("the definitions end as %s", must.Get(json.Marshal(s)))
	}
}

// switching returns definitions in which pair_auths has just gone to its card's shard.
func switching(t *testing.T, more ...string) *feature.Set {
	t.Helper()
	old := file(t, fields, append(more, pairAuths)...)
	asked := settled(t, old, evolve(t, old, file(t, fields, append(more, pairAuths+byCard)...)), 0)
	return feature.MisfitsOf(asked).Replacing(now).Backfilled(0, now)
}

func TestAFeatureIsSwitchingUntilABackfillHasFencedOffItsFormerGroup(t *testing.T) {
	s := switching(t)
	overtaken := evolve(t, s, file(t, fields, pairAuths+byCard, count))
	for _, s := range []*feature.Set{s, s.Resumed(), overtaken} {
		if f := s.Feature("pair_auths"); !s.Backfilling || len(s.Dropped) != 1 || s.Dropped[0].SwitchedTo(s) != f {
			t.Errorf("the definitions are %s", must.Get(json.Marshal(s)))
		}
		if next := s.Backfilled(0, now); feature.IsSwitching(next) || next.Fence() < s.Version {
			t.Errorf("they end as %s", must.Get(json.Marshal(next)))
		}
	}
	if split := feature.MisfitsOf(asLastRelease(t, pairEvents, pairAuths)).Replacing(now).Backfilled(0, now); feature.IsSwitching(split) {
		t.Error("features that stay on their shards are switching")
	}
}

func TestAnAcceptedRiskHasASwitchingFeatureCountedAfresh(t *testing.T) {
	s := switching(t, count).Renewed(0, []uint64{1})
	if !s.Feature("pair_auths").AwaitsBackfill() || !s.Backfilling || s.Feature("count").AwaitsBackfill() || feature.IsSwitching(s) {
		t.Errorf("the definitions are %s", must.Get(json.Marshal(s)))
	}
}

func TestAnAdditionSharesItsKeysGroupOnceSlotsAreScarce(t *testing.T) {
	all := pairs(feature.MaxGroups - 1)
	var features []string
	for pair := range slices.Chunk(all, 2) {
		features = append(features, pair[0])
	}
	s := file(t, manyFields, features...)
	for pair := range slices.Chunk(all[:6], 2) {
		features = append(features, pair[1])
		s = settled(t, s, evolve(t, s, file(t, manyFields, features...)), 0)
	}
	if len(s.Groups) != feature.MaxGroups-1 {
		t.Errorf("there are %d groups", len(s.Groups))
	}
}

func TestKnownBugSplitGroupsKeepSlotsThatALaterFileNeeds(t *testing.T) {
	_, err := file(t, manyFields, pairs(1)...).Evolve(file(t, manyFields, pairs(feature.MaxGroups)...))
	knownbug.Shows(t, "a short window's own group isn't given back when the slots run out", err, "more than 64 groups")
}

func TestALifetimeIsCountedAfreshOnlyIfTheOperatorSaysSo(t *testing.T) {
	with := func(keys string) *feature.Set {
		return must.Get(featurefile.Parse("test", []byte("fields: {card: key, amount: integer}\nfeatures: [{name: f, events: auth, by: card, "+keys+"}]")))
	}
	for keys, forgets := range map[string]bool{
		"window: lifetime, max: amount, reply_to: login": false, "window: lifetime, max: amount, place_by: card": false,
		"window: lifetime, min: amount": true, "window: lifetime, max: amount, exclude_current: true": true, "window: 400d, max: amount": true,
	} {
		if losses := feature.Compare(with("window: lifetime, max: amount"), with(keys)).Losses(); strings.Contains(losses, "forgets") != forgets {
			t.Errorf("%s has the losses %q", keys, losses)
		}
	}
}
