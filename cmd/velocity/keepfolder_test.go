package main

import (
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/testing/must"
)

func TestARemovedNodesFolderIsToBeKeptWhileALossIsOpen(t *testing.T) {
	m := &cluster.Map{Features: featurefile.Reference()}
	advice := func() string {
		return must.Get(newLeaver(admin.NodeChange{Action: admin.Replace, Name: "n1", With: "n4"}, m).report(m)).String()
	}
	m.Upcoming = m.Features.Renewed(0, nil)
	if m.AddLoss(cluster.AnyShard, cluster.Unproven, 1000); strings.Contains(advice(), "delete") {
		t.Errorf("after a loss: %s", advice())
	}
	if m.Coverage.CloseGaps(2000); !strings.Contains(advice(), "delete") {
		t.Errorf("once its gap is closed: %s", advice())
	}
}
