package control

import (
	"strings"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
)

// LeaveRetiredVersion returns the map in which the oldest version that this build speaks is active, or nil if m has that or a later one.
// It needs no operator, since nodes of this build write those formats from their start, and link to no earlier release until then.
func LeaveRetiredVersion(m *cluster.Map) *cluster.Map {
	if !m.Active.Retired() {
		return nil
	}
	return withActive(m, version.Oldest().Cluster)
}

// FinishUpgrade returns the map in which the nodes' newest cluster version is active, or nil if it is in m.
// A node that didn't answer speaks none. It may come back with either release, so it must first return or be removed.
func FinishUpgrade(m *cluster.Map, speaks map[cluster.NodeID]version.Cluster) (*cluster.Map, error) {
	newest := m.Active
	for _, n := range m.Nodes {
		newest = max(newest, speaks[n.ID])
	}
	var obstacles []string
	for _, n := range m.Nodes {
		if speaks[n.ID] == 0 {
			obstacles = append(obstacles, n.Name+" is down")
		} else if speaks[n.ID] < newest {
			obstacles = append(obstacles, n.Name+" runs an earlier one")
		}
	}
	switch {
	case obstacles != nil:
		return nil, refuse("every node must run the new release, or be removed: %s", strings.Join(obstacles, ", "))
	case newest == m.Active:
		return nil, nil
	}
	return withActive(m, newest), nil
}

// withActive returns the next map, with a later cluster version and with definitions in that version's form.
func withActive(m *cluster.Map, active version.Cluster) *cluster.Map {
	next := m.Next()
	next.Active = active
	if m.Active < version.Third {
		next.Features = m.Features.WithUnknownClosingsAsLosses()
		if m.Upcoming != nil {
			next.Upcoming = m.Upcoming.WithUnknownClosingsAsLosses()
		}
	}
	if m.Active < version.Fourth && active >= version.Fourth {
		next.Features = next.Features.WithRevisionsFirst(m.LatestFeatures()).WithGapsFlagging()
		if next.Upcoming != nil {
			next.Upcoming = next.Upcoming.WithRevisionsFirst(m.LatestFeatures()).WithGapsFlagging()
		}
	}
	return next
}

// flagHole is for the map that leaves release 0.6's version. That release may have promoted a standby with a hole, and flagged nothing.
func flagHole(m, next *cluster.Map, now int64) {
	t := &m.Coverage
	if t.Standby != nil || t.PromotedAt == 0 || !t.MayStillHaveHole() {
		return
	}
	end := min(t.AfterUpgrade(), t.PromotedAt+region.DatedAhead)
	flagged := func(defs *feature.Set) *feature.Set {
		gaps := missing.Gaps{Types: defs.GapsOfAll(end).Types}
		for _, f := range defs.LifetimeFeatures() {
			gaps.OfLifetimes.Raise(f.RuleName(), end)
		}
		return defs.WithGaps(gaps, now)
	}
	if next.Features = flagged(next.Features); next.Upcoming != nil {
		next.Upcoming = flagged(next.Upcoming)
	}
}

// FlaggedByFinish names the features that are whole, and that flagHole would flag if the upgrade were finished now.
func FlaggedByFinish(m *cluster.Map, now int64) (names []string) {
	if m.Active >= version.Fourth {
		return nil
	}
	next := withActive(m, version.Fourth)
	dateDoubtfulLifetimes(m, next, now)
	before := next.Features
	flagHole(m, next, now)
	for i, f := range next.Features.Features {
		if before.Features[i].Whole(now) && !f.Whole(now) {
			names = append(names, f.Name)
		}
	}
	return names
}

// dateDoubtfulLifetimes is for that map too. A standby, now or later, then takes its source's Since
// again, so it first loads the old events that it may have left out.
func dateDoubtfulLifetimes(m, next *cluster.Map, now int64) {
	next.Features, next.Upcoming = m.SoundDefinitions(next.Features, now), m.SoundDefinitions(next.Upcoming, now)
	if next.LatestFeatures().HasLifetime() && m.Coverage.HasRestored() {
		next.Coverage = next.Coverage.Clone()
		next.Coverage.Positions.Rewind(now - m.Features.Retention() + feature.Hour)
	}
}
