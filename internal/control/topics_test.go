package control

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
)

func TestOnlyAStandbyGivesUpItsOwnTopicIDsForThoseOfABackup(t *testing.T) {
	source := &region.Source{Cluster: "other", AsOf: 1000}
	restored := EndRestore{Source: *source, Topics: cluster.Topics{{Reader: 1, ID: 20}, {Reader: 2, ID: 30}}}
	for standby, want := range map[*region.Standby]uint32{nil: 10, {}: 20} {
		m := &cluster.Map{ID: "own", Coverage: region.Table{Standby: standby}, Topics: cluster.Topics{{Reader: 1, ID: 10}}}
		m.Coverage.BeginRestore(m.ID, source, 2000)
		if got := restored.topicsAfter(m); got.IDFor(1) != want || got.IDFor(2) != 30 {
			t.Errorf("with the role %v, got %v", standby, got)
		}
	}
}
