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
