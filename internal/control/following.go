package control

import (
	"errors"
	"maps"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

// FollowFeatures returns the map in which a standby announces its source's definitions, or nil if it has them, or is no standby.
// If it has no room for its own and the new ones together, the map only drops some, and a later call adds the rest.
func FollowFeatures(m *cluster.Map, wanted *feature.Set, now int64) (*cluster.Map, error) {
	if m.Coverage.Standby == nil || HasFeaturesOf(m, wanted) {
		return nil, nil
	}
	change, takeStep := takeFeatures, makeRoom
	if m.Coverage.IsBlank() {
		change = func(m *cluster.Map, wanted *feature.Set) (*cluster.Map, error) { return adoptFeatures(m, wanted, now) }
		takeStep = change
	}
	next, err := change(m, wanted)
	if step := m.LatestFeatures().StepTowards(wanted); errors.Is(err, ErrRefused) && (!HasFeaturesOf(m, step) || m.LatestFeatures().CanMakeRoom()) {
		next, err = takeStep(m, step)
	}
	Rewind(next, now)
	return next, err
}

// HasFeaturesOf reports whether a standby has or announces its source's definitions. A blank one must have no other names.
func HasFeaturesOf(m *cluster.Map, wanted *feature.Set) bool {
	own := m.LatestFeatures()
	return own.Matches(wanted) && (!m.Coverage.IsBlank() || own.IDRule == wanted.IDRule && wanted.Extends(&own.Schema))
}

func adoptFeatures(m *cluster.Map, wanted *feature.Set, now int64) (*cluster.Map, error) {
	adopted, err := m.Features.Adopt(wanted)
	if m.Upcoming != nil || m.Features.Backfilling {
		return nil, ErrRollingOut
	} else if err != nil {
		return nil, refuse("%v", err)
	}
	next := m.Next()
	next.Upcoming = adopted.WithNewLifetimes(now) // until a whole backup vouches for more
	return next, nil
}

// Rewind has a cluster's restores load again what its upcoming definitions need and its present ones didn't.
// An active one does so too, since it may be a standby later. It takes what ChangeFeatures returned, before that is shared.
func Rewind(m *cluster.Map, now int64) {
	if m == nil || m.Coverage.IsBlank() {
		return
	}
	m.Coverage = m.Coverage.Clone()
	m.Coverage.Positions.WholeFrom = nil // a name may come to mean another feature
	if kept := m.Features.Retention(); m.Upcoming.Retention() > kept || !m.Features.HasLifetimesOf(m.Upcoming) || m.Upcoming.AddsLifetime() && !m.Features.AddsLifetime() {
		m.Coverage.Positions.Rewind(now - kept + feature.Hour) // its logs go on expiring until they have the change
	}
	if age, outlasts := feature.RetentionOf(m.Upcoming).Outlasts(feature.RetentionOf(m.Features)); outlasts {
		m.Coverage.Positions.Rewind(now - age + feature.Hour) // and are pruned until then
	}
	for number := len(m.Features.Types); number < len(m.Upcoming.Types); number++ {
		names := func(f *feature.Feature) bool { return f.RepliesTo(uint8(number)) || f.IsResetBy(uint8(number)) }
		if !slices.ContainsFunc(m.Upcoming.Features, names) { // 0.4 passed over the events of such a type
			m.Coverage.Positions.Rewind(now + region.DatedAhead)
		}
	}
}

// A Ceiling is for one version of a standby's definitions.
type Ceiling struct {
	feature.Ceiling
	Source  feature.Schema `json:"source"`
	Version uint32         `json:"version"`
}

// Changes reports whether some of a map's definitions have a gap above the ceiling, or may get one from their backfill.
func (c *Ceiling) Changes(m *cluster.Map, defs *feature.Set) bool {
	return c.lowers(defs) || !maps.Equal(c.forBackfill(m, defs), m.Coverage.Positions.WholeFrom)
}

// forBackfill returns the positions' next WholeFrom.
func (c *Ceiling) forBackfill(m *cluster.Map, defs *feature.Set) map[string]int64 {
	times := map[string]int64{}
	maps.Copy(times, m.Coverage.Positions.WholeFrom)
	for _, f := range defs.Features {
		from, known := c.WholeFrom[f.Name]
		if earlier, noted := times[f.Name]; known && f.AwaitsBackfill() && !f.IsLifetime && from < m.Coverage.Positions.From && (!noted || from < earlier) {
			times[f.Name] = from
		}
	}
	return times
}

func (c *Ceiling) lowers(defs *feature.Set) bool {
	return !sameDefinitions(defs.Under(c.Ceiling, &c.Source), defs.Under(feature.Ceiling{}, new(feature.Schema)))
}

func (c *Ceiling) lower(m *cluster.Map) (*cluster.Map, error) {
	if m.Upcoming != nil || m.Features.Version != c.Version || m.Coverage.Standby == nil || !m.Coverage.Positions.Trusted {
		return nil, refuse("the standby's role, features or positions changed while its gaps were closed")
	} else if !c.Changes(m, m.Features) {
		return nil, nil
	}
	next := m.Next()
	next.Features = m.Features.Under(c.Ceiling, &c.Source)
	next.Features.Settled++
	if times := c.forBackfill(m, m.Features); len(times) > 0 {
		next.Coverage.Positions.WholeFrom = times
	}
	return next, nil
}
