package observing

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/trust"
)

func TestARemovedNodesWordIsKeptUntilASeatHasJudgedIt(t *testing.T) {
	o := &Observer{known: map[cluster.NodeID][]trust.Word{}, judged: map[cluster.NodeID][]trust.Word{}, heard: map[cluster.NodeID]bool{}}
	m := &cluster.Map{Nodes: []cluster.Node{{ID: 2}}, Shards: []cluster.Shard{{Seats: []cluster.NodeID{2}}}}
	for _, node := range []cluster.NodeID{1, 2} {
		o.Take(m, node, []trust.Word{{History: trust.History{Of: node, Applied: 9}}})
	}
	words := o.ToPassOn(m)
	if len(words) != 1 || words[0].History.Of != 1 || len(o.ToPassOn(m)) != 1 {
		t.Fatalf("it passes on %+v", words)
	}
	if o.NoteJudged(words); len(o.ToPassOn(m)) != 0 || len(o.known) != 1 {
		t.Errorf("it still has %+v", o.known)
	}
}
