package server

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
)

func TestANodeDoesNotStartFromAPeersMapThatNeverKnewItsControlSeats(t *testing.T) {
	stored := &cluster.Map{
		ID: "1", Version: 9, LastNode: 4, Nodes: []cluster.Node{{ID: 4, Name: "n4"}}, Control: cluster.Shard{Seats: []cluster.NodeID{4}},
	}
	s := new(server)
	s.Map = stored
	for last, want := range map[cluster.NodeID]bool{3: false, 4: true} {
		if got := s.isOurs(&cluster.Map{ID: "1", Version: 20, LastNode: last}, stored); got != want {
			t.Errorf("a map whose last node is %d is taken: %v", last, got)
		}
	}
}
