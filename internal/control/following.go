package control

import (
	"errors"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
)

// FollowFeatures returns the map in which a standby announces its source's definitions, or nil if it has them, or is no standby.
// If it has no room for its own and the new ones together, the map only drops some, and a later call adds the rest.
func FollowFeatures(m *cluster.Map, wanted *feature.Set) (*cluster.Map, error) {
	if m.Coverage.Standby == nil || HasFeaturesOf(m, wanted) {
		return nil, nil
	}
	change := evolveStandby
	if m.Coverage.IsBlank() {
		change = adoptFeatures
	}
	next, err := change(m, wanted)
	if step := m.LatestFeatures().StepTowards(wanted); errors.Is(err, ErrRefused) && !HasFeaturesOf(m, step) {
		return change(m, step)
	}
	return next, err
}

// HasFeaturesOf reports whether a standby has or announces its source's definitions. A blank one must have no other names.
func HasFeaturesOf(m *cluster.Map, wanted *feature.Set) bool {
	own := m.LatestFeatures()
	return own.Matches(wanted) && (!m.Coverage.IsBlank() || own.IDRule == wanted.IDRule && wanted.Extends(&own.Schema))
}

func adoptFeatures(m *cluster.Map, wanted *feature.Set) (*cluster.Map, error) {
	adopted, err := m.Features.Adopt(wanted)
	if m.Upcoming != nil || m.Features.Backfilling {
		return nil, ErrRollingOut
	} else if err != nil {
		return nil, refuse("%v", err)
	}
	next := m.Next()
	next.Upcoming = adopted
	return next, nil
}

// evolveStandby has every backup loaded again if it declares a type that no feature names. Backups of 0.4 left such types out
// of their features, so their events may have been passed over.
func evolveStandby(m *cluster.Map, wanted *feature.Set) (*cluster.Map, error) {
	next, err := ChangeFeatures(m, wanted)
	for number, name := range wanted.Types {
		names := func(f *feature.Feature) bool { return f.RepliesTo(uint8(number)) || f.IsResetBy(uint8(number)) }
		if next != nil && !slices.Contains(m.Features.Types, name) && !slices.ContainsFunc(wanted.Features, names) {
			next.Coverage = m.Coverage.Clone()
			next.Coverage.Positions.Rewind()
		}
	}
	return next, err
}
