package feature_test

import (
	"encoding/json"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

const (
	monthly = "name: monthly, events: [auth], by: [card], window: 30d"
	slack   = 5 * feature.Minute
)

func withIDMemory(setting string) *feature.Set {
	return must.Get(featurefile.Parse("test", []byte(setting+"\nfields: {card: key}\nfeatures: [{"+count+"}, {"+monthly+"}]")))
}

// asReleased returns the definitions as an earlier release stored them.
func asReleased(s *feature.Set) *feature.Set {
	stored := new(feature.Set)
	text := strings.Replace(string(must.Get(json.Marshal(s))), `"sets_id_memory":true,`, "", 1)
	if err := json.Unmarshal([]byte(text), stored); err != nil {
		panic(err)
	}
	return stored
}

func TestEachFeaturesIDMemoryCoversItsWindowUnlessTheFileSetsOne(t *testing.T) {
	const day = feature.Day
	for name, c := range map[string]struct {
		defs            *feature.Set
		hourly, monthly int64
	}{
		"unset":          {withIDMemory(""), day + slack, 31*day + slack},
		"24h":            {withIDMemory("id_memory: 24h"), day, day},
		"2h":             {withIDMemory("id_memory: 2h"), 2 * feature.Hour, 2 * feature.Hour},
		"24h, as stored": {asReleased(withIDMemory("id_memory: 24h")), day + slack, 31*day + slack},
		"2h, as stored":  {asReleased(withIDMemory("id_memory: 2h")), 2 * feature.Hour, 2 * feature.Hour},
	} {
		hourly, monthly := c.defs.Feature("count").IDMemory, c.defs.Feature("monthly").IDMemory
		if hourly != c.hourly || monthly != c.monthly || c.defs.Retention() != 31*day+c.monthly {
			t.Errorf("%s: the id memories are %d and %d, and the retention %d", name, hourly, monthly, c.defs.Retention())
		}
	}
}

func TestAShorterIDMemoryReachesAFeatureOnlyThroughANewGroup(t *testing.T) {
	for _, before := range []*feature.Set{withIDMemory(""), asReleased(withIDMemory("id_memory: 24h")), withIDMemory("id_memory: 7d")} {
		wanted := withIDMemory("id_memory: 24h")
		evolved := evolve(t, before, wanted)
		if got, had := evolved.Feature("monthly").IDMemory, before.Feature("monthly").IDMemory; got != had {
			t.Errorf("a group's id memory has changed from %d to %d", had, got)
		}
		change := feature.Compare(before, evolved)
		if losses := change.Losses(); !strings.Contains(losses, "shortens id_memory") {
			t.Errorf("the losses are %q", losses)
		}
		if caveats := strings.Join(change.Caveats(now), " "); !strings.Contains(caveats, "will keep events for 32d instead") {
			t.Errorf("the caveats are %q", caveats)
		}
		after, _ := regrouped(t, evolved)
		if !after.Matches(wanted) || after.Retention() != wanted.Retention() || after.Feature("count").IDMemory != feature.Day {
			t.Errorf("the definitions end as %s", must.Get(json.Marshal(after)))
		}
	}
}

func TestAGroupKeepsItsIDMemoryThroughTwoShortenings(t *testing.T) {
	twice := evolve(t, evolve(t, withIDMemory(""), withIDMemory("id_memory: 24h")), withIDMemory("id_memory: 2h"))
	if got := twice.Feature("monthly").IDMemory; got != 31*feature.Day+slack {
		t.Errorf("it is %d", got)
	}
}

func TestIDMemoryNeverGrows(t *testing.T) {
	for _, c := range [][2]string{{"id_memory: 24h", ""}, {"id_memory: 2h", "id_memory: 3h"}, {"", "id_memory: 25h"}} {
		if _, err := withIDMemory(c[0]).Evolve(withIDMemory(c[1])); err == nil || !strings.Contains(err.Error(), "it can be at most") {
			t.Errorf("from %q to %q gave %v", c[0], c[1], err)
		}
	}
}

func TestTheLogIsKeptForAHiddenFeatureAndForOneThatIsAdded(t *testing.T) {
	both, hourly := file(t, fields, count, monthly), file(t, fields, count)
	if hidden := evolve(t, both, hourly); len(hidden.Dropped) != 2 || hidden.Retention() != both.Retention() { // one is an understudy
		t.Errorf("with %d hidden features, the retention is %d", len(hidden.Dropped), hidden.Retention())
	}
	added := evolve(t, hourly, both)
	if _, backfilled := added.Unfilled(); added.Retention() != both.Retention() || backfilled != both.Retention() {
		t.Errorf("the retention is %d, and the backfill reaches back by %d", added.Retention(), backfilled)
	}
}
