package backup

import (
	"fmt"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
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
	if _, err := parsed("id_memory: 2h\n", "", first).Follow(parsed(dayOfIDs, "", first)); err == nil {
		t.Error("a lifetime feature was replaced, though no log has all its events")
	}
}

func TestKnownBugALifetimeFeatureOfBothRegionsBarsALongerIDMemory(t *testing.T) {
	t.Parallel()
	const first = "{name: first, events: auth, by: card, window: lifetime, first_seen: true}"
	follow := func(successors ...string) error {
		r, lost, promoted := twoRegions(t, parsed(dayOfIDs, "", authsOfAMonth))
		r.send("auth", 0)
		r.exchange()
		r.shorten(lost, parsed("id_memory: 2h\n", "", authsOfAMonth), true)
		r.apply(lost, parsed("id_memory: 2h\n", "", authsOfAMonth, first))
		r.promote(promoted, true)
		r.apply(promoted, parsed(dayOfIDs, "", successors...))
		promoted.backUp()
		if lost.backUp(); lost.Map.Coverage.Standby == nil {
			t.Fatal("the returning region is no standby")
		}
		_, err := promoted.restore(lost.Cluster)
		return err
	}
	must.Succeed(t, follow(authsOfAMonth, strings.Replace(first, "first_seen", "last_seen", 1)))
	knownbug.Shows(t, "a standby refuses its source's features", follow(authsOfAMonth, first), "can't take its source's features.*id_memory can't change")
}
