package control

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/routing"
)

// Grant returns the map that has the requests' tombstones, and announces that their groups are backfilled again. It returns nil if
// there is nothing to do yet. Shards repeat their requests.
func Grant(m *cluster.Map, requests []cluster.ChangeRequest, now int64) *cluster.Map {
	if next := noteBreaks(m, requests); next != nil {
		return next
	}
	defs := m.LatestFeatures()
	var tombstones event.TombstoneList
	var groups event.GroupMask
	var ids []uint64
	var forks []feature.Skip
	var lostShard, foundLate bool
	var lost []cluster.Account
	for _, p := range requests {
		tombstones = append(tombstones, p.Tombstones...)
		if p.Version == defs.Version && !slices.Contains(ids, p.ID) {
			groups, ids, forks = groups|p.Groups, append(ids, p.ID), append(forks, p.Forks...)
			lostShard, lost = lostShard || p.LostShard, withLoss(lost, p.AccountAmong(requests))
			foundLate = foundLate || p.IsOfEarlierLoss()
		}
	}
	next, _ := Erase(m, tombstones) // it fails only until the node has its own
	if next == nil && ids == nil && !defs.AheadOfClock(now) {
		return declareNames(m, requests, now)
	} else if ids == nil || defs.AheadOfClock(now) {
		return next
	}
	next = cmp.Or(next, m.Next())
	if lostShard {
		defs = defs.WithoutEventsBefore(now, now)
	}
	next.Upcoming = defs.Renewed(groups, ids)
	next.Upcoming.Forks = feature.JoinForks(defs.Forks, forks)
	for _, a := range lost {
		next.AddLoss(a.Shard, a.AsOf, max(a.Until, now), ids...)
		if foundLate && a.Shard == cluster.AnyShard {
			next.NoteFoundLate()
		}
	}
	return next
}

// noteBreaks returns the map that has the requests' breaks, or nil if m has them or lists none.
func noteBreaks(m *cluster.Map, requests []cluster.ChangeRequest) *cluster.Map {
	var breaks region.Breaks
	for _, p := range requests {
		breaks = breaks.With(p.Breaks.Beyond(m.Coverage.Breaks)...)
	}
	if breaks == nil || !m.Coverage.ListsBreaks {
		return nil
	}
	next := m.Next()
	next.Coverage = m.Coverage.Clone()
	next.Coverage.NoteBreaks(m.ID, breaks)
	return next
}

// declareNames returns the map that announces the names which a request asks for, or nil.
// The first step of a resharding begins again with them, since a retiring shard waits for its undone names there.
func declareNames(m *cluster.Map, requests []cluster.ChangeRequest, now int64) *cluster.Map {
	i := slices.IndexFunc(requests, func(p cluster.ChangeRequest) bool { return p.Names != nil && m.Features.Lacking(p.Names) != nil })
	if i < 0 || m.Upcoming != nil || m.Features.Backfilling && m.Features.Routing.Step != routing.Sending {
		return nil
	}
	declared, err := m.Features.Declaring(m.Features.Lacking(requests[i].Names))
	if err != nil {
		return nil
	}
	next := m.Next()
	next.Upcoming = declared
	Rewind(next, now)
	return next
}

// withLoss keeps one account for each shard that has lost anything.
func withLoss(lost []cluster.Account, a cluster.Account) []cluster.Account {
	switch i := slices.IndexFunc(lost, func(other cluster.Account) bool { return other.Shard == a.Shard }); {
	case a.AsOf == 0:
	case i < 0:
		return append(lost, a)
	default:
		lost[i].AsOf, lost[i].Until = min(lost[i].AsOf, a.AsOf), max(lost[i].Until, a.Until)
	}
	return lost
}
