package admin

import (
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func TestAnErasureOnAStandbyCoversTheReplaysThatItsSourceTookMeanwhile(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	client, fakes := startFakes(t)
	const travels = 4 * time.Second
	n, replayedAt := fakes[0], time.Now().Add(travels).UnixMilli()
	n.m.Coverage.Standby = &region.Standby{AsOf: replayedAt - 1, ActiveHasErased: new(0)}
	defer time.AfterFunc(travels, func() {
		next := n.Map().Next()
		next.Coverage.Standby = &region.Standby{AsOf: replayedAt + region.DatedAhead, ActiveHasErased: new(10)}
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, each := range fakes {
			each.rows = rowsOfCardAt(replayedAt)
		}
		n.changed = next
	}).Stop()
	if erasure := must.Get(client.Erase(t.Context(), cardOf(n))); erasure.At.UnixMilli() < replayedAt {
		t.Errorf("the erasure ends %d ms before the replay", replayedAt-erasure.At.UnixMilli())
	}
}

func TestAnErasureOnAStandbyFailsUnlessTheActiveClusterHasIt(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	caughtUp := time.Now().Add(time.Hour).UnixMilli()
	for name, c := range map[string]struct {
		standby region.Standby
		fails   bool
	}{
		"it restores the erasure":          {region.Standby{Active: "a", AsOf: caughtUp, ActiveHasErased: new(10)}, false},
		"its restore has stopped":          {region.Standby{Active: "a", AsOf: caughtUp, ActiveHasErased: new(0)}, true},
		"it never restores the standby":    {region.Standby{Active: "a", AsOf: caughtUp}, true},
		"the standby's restore has halted": {region.Standby{Active: "a", AsOf: 1, ActiveHasErased: new(10)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, fakes := startFakes(t)
			fakes[0].m.Coverage.Standby = &c.standby
			_, err := client.Erase(t.Context(), cardOf(fakes[0]))
			if (err != nil) != c.fails || c.fails && err.Error() != errActiveMayLackErasure.Error() {
				t.Errorf("got %v", err)
			}
		})
	}
}

// A final backup may be claimed by either region, and lacks the tombstone.
func TestAnErasureFailsWhileTheRegionsAreBeingSwitched(t *testing.T) {
	t.Parallel()
	for _, demotedItself := range []bool{false, true} {
		client, fakes := startFakes(t)
		m := fakes[0].m
		if m.Coverage.Standby = (&region.Standby{Active: "a", AsOf: 1, Final: true}); demotedItself {
			m.Coverage.Standby.Active = m.ID
		}
		if _, err := client.Erase(t.Context(), cardOf(fakes[0])); err == nil || err.Error() != errSuccessorMayLackErasure.Error() {
			t.Errorf("having demoted itself %t, it gives %v", demotedItself, err)
		}
	}
}

func TestAnErasureFailsUnlessEveryKnownStandbyHasIt(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for name, c := range map[string]struct {
		erased []int // by each standby, a moment after the erasure
		fails  bool
	}{
		"both restore it":                 {[]int{1, 1}, false},
		"one doesn't":                     {[]int{1, 0}, true},
		"one counts an abandoned history": {[]int{7}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, fakes := startFakes(t)
			n := fakes[0]
			n.m.Active, n.m.Coverage.Own.Followed = version.Third, make([]region.Follower, len(c.erased))
			defer time.AfterFunc(5*time.Second, func() {
				next := n.Map().Next()
				next.Coverage = next.Coverage.Clone()
				for i, count := range c.erased {
					next.Coverage.Own.Followed[i].Erased = count
				}
				n.mu.Lock()
				defer n.mu.Unlock()
				n.changed = next
			}).Stop()
			_, err := client.Erase(t.Context(), cardOf(n))
			if (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "a standby has yet to show") {
				t.Errorf("got %v", err)
			}
			if has := onStandbys(n.Map()); (*has == 1) == c.fails {
				t.Errorf("it returned while the standbys had %d", *has)
			}
		})
	}
}
