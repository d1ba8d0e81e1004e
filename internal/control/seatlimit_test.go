package control

import (
	"errors"
	"fmt"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

func TestMoreShardsThanTheNodesCanServeAreRefused(t *testing.T) {
	defs := must.Get(featurefile.Parse("f.yaml", []byte("fields: {card: key}\nfeatures: [{name: a, events: [auth], by: [card], window: 1h}]")))
	var nodes []cluster.Node
	for id := range cluster.NodeID(6) {
		nodes = append(nodes, cluster.Node{ID: id + 1, Name: fmt.Sprint("n", id+1)})
	}
	if CheckFounding(must.Get(cluster.NewMap("c", "", nodes, 3, 513, defs)), 0) == nil {
		t.Error("six nodes are founded with 513 shards")
	}
	m := must.Get(cluster.NewMap("c", "", nodes, 3, 500, defs))
	if fits, over := CheckShards(m, 512, 0), CheckShards(m, 513, 1000); fits != nil || !errors.Is(over, ErrRefused) {
		t.Errorf("512 shards give %v, and one more %v", fits, over)
	}
	for fixed, want := range map[int]error{426: nil, 427: ErrRefused, 513: nil} {
		if err := (surveyed{}).refusalOf(&SetDeparture{Name: "n1", How: cluster.Removing}, FixShards(m, fixed)); !errors.Is(err, want) {
			t.Errorf("with %d shards, a removal gives %v", fixed, err)
		}
	}

	m, small := must.Get(cluster.NewMap("c", "", nodes, 3, 2, defs)), surveyed{seats: map[cluster.NodeID]int{2: 60, 3: 300}}
	for count, want := range map[int]error{120: nil, 121: ErrRefused} {
		if err := small.refusalOf(&SetShards{Count: count}, m); !errors.Is(err, want) {
			t.Errorf("with a small node, %d shards give %v", count, err)
		}
		if err := CheckFounding(must.Get(cluster.NewMap("c", "", nodes, 3, count, defs)), 60); !errors.Is(err, want) {
			t.Errorf("with a small node, founding %d shards gives %v", count, err)
		}
	}
	for name, want := range map[string]error{"n1": ErrRefused, "n2": nil} {
		if err := small.refusalOf(&SetDeparture{Name: name, How: cluster.Removing}, FixShards(m, 120)); !errors.Is(err, want) {
			t.Errorf("with n2 small, the removal of %s gives %v", name, err)
		}
	}
}
