package server

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/knownbug"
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

func TestKnownBugANodeWhoseJoinWasLostCannotHandItsEventsBack(t *testing.T) {
	m := &cluster.Map{ID: "1", Founded: true, Version: 4, LastNode: 3}
	refusal := new(server).admitPeer(new(connection), &link.Hello{ClusterID: m.ID, From: 4, Name: "n4", MapVersion: 3}, &view{Map: m, logged: m})
	knownbug.Shows(t, "a node whose join was lost gets no link", refusal)
}
