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

func TestAnUpgradedClusterStillTakesAFileThatSays24h(t *testing.T) {
	saysADay := withIDMemory("id_memory: 24h")
	upgraded := asReleased(saysADay)
	if !upgraded.Matches(saysADay) || !upgraded.Matches(withIDMemory("")) || evolve(t, upgraded, saysADay).Retention() != upgraded.Retention() {
		t.Error("the file changes the cluster's id memory")
	}
	if _, err := saysADay.Evolve(withIDMemory("")); err == nil || !strings.Contains(err.Error(), "from 24h to the default") {
		t.Errorf("unsetting the id memory gave %v", err)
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
