package backup

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

// The test's cluster logs every copy that it is sent, as a real shard's leader does.
func TestKnownBugEachRestoreAfterAnAcceptedRiskMultipliesTheRows(t *testing.T) {
	const events = 10
	s := newSite(t)
	s.record(events, 0)
	var loaded []int64
	for range 4 {
		s.backUp()
		s.EditMap(func(m *cluster.Map) { m.Features = m.Features.Renewed(0, nil) }) // as an accepted risk does
		loaded = append(loaded, must.Get(s.restore(s.Cluster)).Events)
	}
	if distinct := len(idsOf(s)); distinct != events {
		t.Fatalf("the cluster has %d events", distinct)
	}
	var broken error
	if loaded[3] > 2*loaded[2] && loaded[2] > 2*loaded[1] {
		broken = fmt.Errorf("for %d events, the restores loaded %v rows", events, loaded)
	}
	knownbug.Shows(t, "repeated recoveries multiply the log and the backup", broken, "the restores loaded")
}
