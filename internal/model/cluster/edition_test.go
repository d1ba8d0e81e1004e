package cluster

import "testing"

func TestAMapDescendsOnlyFromTheEditionsThatLedToIt(t *testing.T) {
	after := func(m *Map, maps, shards int) *Map {
		for range maps {
			m = m.Next()
			m.FixedShards = shards
			m = m.Stamped()
		}
		return m
	}
	unstamped := &Map{Version: 5}
	shared := after(unstamped, 1, 1)
	abandoned := after(shared, 2, 2)
	for name, c := range map[string]struct {
		later, earlier *Map
		want           bool
	}{
		"itself":                              {abandoned, abandoned, true},
		"an ancestor":                         {abandoned, shared, true},
		"an ancestor of release 0.4":          {abandoned, unstamped, true},
		"through a map of release 0.4":        {after(shared.Next(), 1, 2), shared.Next(), true},
		"a descendant":                        {shared, abandoned, false},
		"another of its version":              {after(shared, 2, 3), abandoned, false},
		"another that it has passed":          {after(shared, 9, 3), abandoned, false},
		"another of release 0.4":              {abandoned, unstamped.Next(), false},
		"one from before the stamps it keeps": {after(shared, 2*mostStamps, 3), unstamped.Next(), false},
	} {
		if got := c.later.DescendsFrom(c.earlier.Edition()); got != c.want || len(c.later.Stamps) > mostStamps {
			t.Errorf("%s: got %v, with %d stamps", name, got, len(c.later.Stamps))
		}
	}
}
