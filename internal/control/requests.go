package control

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// Grant returns the map that has the requests' tombstones, and announces that their families are backfilled again. It returns nil if
// there is nothing to do yet. Shards repeat their requests.
func Grant(m *cluster.Map, requests []cluster.ChangeRequest, now int64) *cluster.Map {
	defs := m.LatestFeatures()
	var tombstones event.TombstoneList
	var families event.FamilyMask
	var ids []uint64
	var forks []feature.Skip
	var lostShard bool
	for _, p := range requests {
		tombstones = append(tombstones, p.Tombstones...)
		if p.Version == defs.Version && !slices.Contains(ids, p.ID) {
			families, ids, forks = families|p.Families, append(ids, p.ID), append(forks, p.Forks...)
			lostShard = lostShard || p.LostShard
		}
	}
	next, _ := Erase(m, tombstones) // it fails only until the node has its own
	if ids == nil || defs.AheadOfClock(now) {
		return next
	}
	next = cmp.Or(next, m.Next())
	if lostShard {
		defs = defs.History().WithoutEventsBefore(now, now)
	}
	next.Upcoming = defs.Renewed(families, ids)
	next.Upcoming.Forks = feature.JoinForks(defs.Forks, forks)
	return next
}
