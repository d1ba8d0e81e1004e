package control

import (
	"errors"
	"fmt"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

type allWell struct{}

func (allWell) Presence(cluster.NodeID) Presence                    { return Up }
func (allWell) Condition(cluster.NodeID, cluster.ShardID) Condition { return Serving }

func TestMoreShardsThanTheNodesCanServeAreRefused(t *testing.T) {
	defs := must.Get(featurefile.Parse("f.yaml", []byte("fields: {card: key}\nfeatures: [{name: a, events: [auth], by: [card], window: 1h}]")))
	var nodes []cluster.Node
	for id := range cluster.NodeID(6) {
		nodes = append(nodes, cluster.Node{ID: id + 1, Name: fmt.Sprint("n", id+1)})
	}
	if CheckFounding(must.Get(cluster.NewMap("c", "", nodes, 3, 513, defs))) == nil {
		t.Error("six nodes are founded with 513 shards")
	}
	m := must.Get(cluster.NewMap("c", "", nodes, 3, 500, defs))
	if fits, over := CheckShards(m, 512), CheckShards(m, 513); fits != nil || !errors.Is(over, ErrRefused) {
		t.Errorf("512 shards give %v, and one more %v", fits, over)
	}
	for fixed, want := range map[int]error{426: nil, 427: ErrRefused, 513: nil} {
		if _, err := Depart(FixShards(m, fixed), allWell{}, "n1", cluster.Removing, ""); !errors.Is(err, want) {
			t.Errorf("with %d shards, a removal gives %v", fixed, err)
		}
	}
}
