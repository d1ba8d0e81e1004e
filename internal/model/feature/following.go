package feature

import "slices"

// Rules returns what another cluster needs in order to count as this one does: every name that was ever declared,
// the id memory, and the features with their calendars. It says nothing of this cluster's history.
func (s *Set) Rules() *Set {
	rules := (&Set{IDRule: s.IDRule, Schema: s.Schema, Features: s.Features, Families: s.Families, Dropped: s.Dropped}).clone()
	for _, f := range rules.everyFeature() {
		f.WholeFrom, f.ClosedTo = 0, 0
	}
	return rules
}

// Adopt is Evolve for a cluster that has never stored an event. It keeps nothing of its own, and no feature has a gap.
func (s *Set) Adopt(wanted *Set) (*Set, error) {
	wanted = wanted.Rules()
	next := s.successor()
	next.IDRule, next.Schema = wanted.IDRule, wanted.Schema
	next.Features, next.Families, next.Dropped, next.Additions = nil, nil, nil, nil // the slots stay taken for this version
	next.Fenced = next.Version
	for _, f := range wanted.Features {
		if err := next.draft().add(f); err != nil {
			return nil, err
		}
	}
	return next.clone(), nil
}

// StepTowards returns wanted with only the features that s has too, or else with its first. Going there frees room for the rest.
func (s *Set) StepTowards(wanted *Set) *Set {
	step := wanted.clone()
	keeps := s
	if !slices.ContainsFunc(wanted.Features, func(f *Feature) bool { return slices.ContainsFunc(s.Features, f.same) }) {
		keeps = &Set{Features: wanted.Features[:min(len(wanted.Features), 1)]}
	}
	step.Features = step.draft().dropAllBut(keeps)
	return step.clone()
}
