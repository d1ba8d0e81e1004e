package control

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
)

// A Founding is what an operator wants a new cluster to be.
type Founding struct {
	Standby bool
	// AwaitsHistory says that events have happened which the cluster has yet to be given. It begins with a gap for all earlier time.
	AwaitsHistory bool
	// Active is its cluster version, or zero for that of its nodes' settings.
	Active version.Cluster
}

// Begin turns a change of the map that the nodes made from their settings into the cluster's first map.
func (f Founding) Begin(next *cluster.Map, id string, now int64) {
	next.ID, next.Active = id, max(next.Active, f.Active)
	if next.Coverage = region.NewActive(); f.Standby {
		next.Coverage = region.NewStandby()
	}
	next.Coverage.ListsBreaks = !next.Active.Retired()
	next.Features = next.Features.WithFounding(now)
	if next.Active < version.Fourth {
		next.Features = next.Features.WithTimesFirst().WithGapsAsSince()
	} else {
		next.Features = next.Features.WithRevisionsFirst(next.Features).WithGapsFlagging()
	}
	if f.AwaitsHistory {
		next.Features = next.Features.AwaitingHistory(now)
	}
}
