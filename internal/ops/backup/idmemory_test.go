package backup

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// shorten applies a shorter id memory, and if asked also replaces the groups that have the longer one.
func (r *regions) shorten(s *site, wanted *feature.Set, regroups bool) {
	r.apply(s, wanted)
	for regroups {
		next := feature.MisfitsOf(s.Map.Features).Replacing(r.now())
		if regroups = next != nil; regroups {
			s.EditMap(func(m *cluster.Map) { m.Features = next })
			r.endBackfill(s)
		}
	}
	s.Expire()
}

func TestARegionThatShortenedItsIDMemoryFollowsASuccessorThatDidNot(t *testing.T) {
	t.Parallel()
	const first = "{name: first, events: login, by: card, window: lifetime, first_seen: true}"
	for _, groups := range []int{0, feature.MaxGroups - 4} {
		for _, regroups := range []bool{false, true} {
			t.Run(fmt.Sprint(groups, regroups), func(t *testing.T) {
				fields, features := "", []string{authsOfAMonth}
				if !regroups { // or its group would keep the log long
					features = append(features, first)
				}
				for i := range groups {
					fields += fmt.Sprintf(", k%d: key", i)
					features = append(features, fmt.Sprintf("{name: f%d, events: auth, by: k%d, window: 1h}", i, i))
				}
				r, lost, promoted := twoRegions(t, parsed("", fields, features...))
				r.send("auth", 0)
				r.wait(45 * day) // it can now only hide a later copy, and only by the longer id memory
				r.send("auth", 0)
				r.exchange()
				r.shorten(lost, parsed("id_memory: 2h\n", fields, features...), regroups)
				if kept := len(idsOf(lost)); regroups && kept != 1 {
					t.Fatalf("the shorter log has %d events", kept)
				}
				r.promote(promoted, true)
				r.send("auth", 0)
				for range 3 {
					r.exchange()
				}
				if got := lost.Map.Features; !got.Matches(promoted.Map.Features) || got.Feature("auths").IDMemory < 30*feature.Day {
					t.Fatalf("the returning region has %s", got.File())
				}
				r.expectAfterSwitch(lost, "auths", 3)
				if !regroups && !r.isOK(lost, "first") {
					t.Error("the lifetime feature is flagged")
				}
			})
		}
	}
}

func TestOnlyAStandbyTakesALongerIDMemory(t *testing.T) {
	t.Parallel()
	const first = "{name: first, events: auth, by: card, window: lifetime, first_seen: true}"
	short, long := parsed("id_memory: 2h\n", "", authsOfAMonth), parsed(dayOfIDs, "", authsOfAMonth)
	if _, err := short.Evolve(long); err == nil {
		t.Error("an active cluster takes it")
	}
	if got := must.Get(short.Follow(long)).Feature("auths"); !got.AwaitsBackfill() || got.IDMemory != feature.Day {
		t.Errorf("a standby has %+v", got)
	}
	if got := must.Get(parsed("id_memory: 2h\n", "", first).Follow(parsed(dayOfIDs, "", first))).Feature("first"); !got.AwaitsBackfill() {
		t.Errorf("a lifetime feature keeps what it has counted by the shorter id memory: %+v", got)
	}
}

// The returning region has counted the feature by its shorter id memory, and counts it again from its successor's backup.
func TestALifetimeFeatureOfBothRegionsTakesTheLongerIDMemory(t *testing.T) {
	l := startLasting(t, dayOfIDs, authsOfAnHour)
	lost, promoted := l.active, l.standby()
	l.pay("auth", 1, 5, 0)
	l.exchange()
	l.shorten(lost, parsed("id_memory: 2h\n", lastingFields, authsOfAnHour), true)
	l.apply(lost, parsed("id_memory: 2h\n", lastingFields, authsOfAnHour, onCard))
	l.promote(promoted, true)
	l.apply(promoted, l.definitions(authsOfAnHour, onCard))
	paid := l.pay("auth", 1, 100, 0)
	lost.backUp()
	l.restoreActive()
	l.passDays(10, 1, l.backUpActive)
	l.restoreStandby()
	if f := lost.Map.Features.Feature("largest"); f.IDMemory != feature.Day {
		t.Errorf("the feature has an id memory of %d ms", f.IDMemory)
	}
	l.check()
	l.expectSince(lost)
	l.expectLargest(lost, paid)
}
