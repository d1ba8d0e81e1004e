package server

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/link"
)

func TestMapsOfOneVersionAreDisputedThoughTheirDigestsAgree(t *testing.T) {
	m := (&cluster.Map{ID: "1", Founded: true, Version: 4}).Stamped()
	v := &view{Map: m}
	for stamp, want := range map[string]bool{m.Edition().Digest: false, "": false, "another": true} {
		if got := v.isDisputedBy(&link.Hello{ClusterID: m.ID, MapVersion: m.Version, MapStamp: stamp}); got != want {
			t.Errorf("with the stamp %q, disputed is %v", stamp, got)
		}
	}
}

func TestACallerWithAnIDThatWasNeverGivenShowsALostJoin(t *testing.T) {
	v := &view{Map: &cluster.Map{ID: "1", Founded: true, Version: 4, LastNode: 3}}
	for _, c := range []struct {
		from    cluster.NodeID
		version uint64
		lost    bool
	}{{4, 3, true}, {4, 4, true}, {4, 5, false}, {3, 3, false}} {
		if got := v.hasLost(&link.Hello{ClusterID: v.ID, From: c.from, MapVersion: c.version}); got != c.lost {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestANodeWhoseJoinWasLostIsTakenBackUnlessItsNameIsInUse(t *testing.T) {
	m := &cluster.Map{ID: "1", Founded: true, Version: 4, LastNode: 3, Nodes: []cluster.Node{{ID: 3, Name: "n3"}}}
	for name, want := range map[string]bool{"n4": true, "n3": false} {
		hello := &link.Hello{Peer: true, ClusterID: m.ID, From: 4, Name: name, MapVersion: 3}
		if got := new(server).mayTakeBack(new(connection), hello, &view{Map: m, logged: m}); got != want {
			t.Errorf("%s gave %v", name, got)
		}
	}
}

func TestACallerWhoseIDIsAnothersShowsALostJoin(t *testing.T) {
	v := &view{Map: &cluster.Map{ID: "1", Founded: true, Version: 4, LastNode: 4, Nodes: []cluster.Node{{ID: 4, Name: "later"}}}}
	for name, want := range map[string]bool{"lost": true, "later": false} {
		hello := &link.Hello{ClusterID: v.ID, From: 4, Name: name, MapVersion: 3}
		if got := v.neverHad(hello); got != want || v.hasLost(hello) {
			t.Errorf("%s gave %v", name, got)
		}
	}
}
