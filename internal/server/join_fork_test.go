package server

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
)

func TestANodeDoesNotStartFromAPeersMapOfAnotherHistory(t *testing.T) {
	first := cluster.Epoch{Name: 1, At: 1000, From: 3}
	stored := &cluster.Map{ID: "1", Founded: true, Version: 9, Epochs: cluster.Epochs{first}}
	s := new(server)
	s.Map = stored
	for resumedFrom, want := range map[uint64]bool{stored.Version: true, stored.Version - 1: false} {
		theirs := &cluster.Map{ID: "1", Founded: true, Version: 20, Epochs: cluster.Epochs{first, {Name: 2, At: 2000, From: resumedFrom}}}
		if got := s.isOurs(theirs, stored); got != want {
			t.Errorf("a map that resumed from version %d is taken: %v", resumedFrom, got)
		}
	}
}
