package control

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
)

func TestWhichUndoneChangesAreMadeAgain(t *testing.T) {
	const file, at = "fields: {card: key}\nfeatures: [{name: one, events: auth, by: card, window: 2h}]", 1e12
	asItIs := func(*cluster.Map) {}
	for name, c := range map[string]struct {
		from, to  string
		meanwhile func(*cluster.Map)
		again     bool
	}{
		"a longer window":  {"2h", "3h", asItIs, true},
		"a shorter window": {"2h", "1h", asItIs, false},
		"a drop":           {"one", "two", asItIs, false},
		"on a standby":     {"2h", "3h", func(m *cluster.Map) { m.Coverage = coverage.NewStandby() }, false},
		"beside 0.4":       {"2h", "3h", func(m *cluster.Map) { m.Active = version.First }, false},
		"overruled by a slow clock": {"2h", "3h", func(m *cluster.Map) {
			*m = *must.Get(ApplyFeatures(m, m.Features, at/2, at/2))
		}, false},
	} {
		first := &cluster.Map{ID: "a", Active: version.Second, Coverage: coverage.NewActive(), Features: must.Get(featurefile.ParseWritten(file))}
		wanted := must.Get(featurefile.ParseWritten(strings.Replace(file, c.from, c.to, 1)))
		lost, m := must.Get(ApplyFeatures(first, wanted, at, at)), first.Resume(at+1)
		m.Features, m.Upcoming = m.Upcoming, nil
		request := cluster.ChangeRequest{Undone: lost.UndoneIn(m)}
		c.meanwhile(m)
		if next := Grant(m, []cluster.ChangeRequest{must.Get(cluster.DecodeChangeRequest(request.Append(nil)))}, 2*at); next != nil {
			m = next
		}
		if again := m.LatestFeatures().Matches(wanted); again != c.again || m.Lacks(request.Undone) {
			t.Errorf("%s: made again %v, still offered %v", name, again, m.Lacks(request.Undone))
		}
	}
}
