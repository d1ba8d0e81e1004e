package control

import (
	"encoding/json"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestNoDirectChangeAltersTheMapThatItIsGiven(t *testing.T) {
	m := must.Get(cluster.NewMap("test", "f", []cluster.Node{{ID: 1}}, 1, 1, featurefile.Reference()))
	before := string(must.Get(json.Marshal(m)))
	for _, kind := range Kinds {
		c := must.Get(kind.Decode([]byte("null")))
		if got := KindOf(c).Name; got != kind.Name {
			t.Errorf("%s has the type of %s", kind.Name, got)
		}
		if kind.Direct {
			_, _ = c.Apply(m, 1) // it may refuse, but not panic
		}
		if string(must.Get(json.Marshal(m))) != before {
			t.Fatalf("%s has altered the map that it was given", kind.Name)
		}
	}
}
