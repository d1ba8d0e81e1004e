package feature

import (
	"slices"

	"example.com/velocity/internal/model/missing"
)

// OnlyRules returns what another cluster needs in order to count as this one does: every name that was ever declared,
// the id memory, the retention, and the features with their calendars. It says nothing of this cluster's history.
func (s *Set) OnlyRules() *Set {
	rules := (&Set{Rules: s.Rules}).clone()
	rules.LogRule = LogRule{Lean: s.Lean}
	for _, f := range rules.everyFeature() {
		f.WholeFrom, f.ClosedTo, f.Switching, f.CoversFrom, f.FilledAt = 0, 0, false, 0, 0
	}
	return rules
}

// Adopt is Evolve for a cluster that has never stored an event. It keeps nothing of its own, and no feature has a gap.
func (s *Set) Adopt(wanted *Set) (*Set, error) {
	wanted = wanted.OnlyRules()
	next := s.successor()
	next.IDRule, next.Lean, next.Schema = wanted.IDRule, wanted.Lean, wanted.Schema
	next.Features, next.Groups, next.Dropped, next.Additions = wanted.Features, nil, nil, nil // the slots stay taken for this version
	next.Fenced = next.Version
	if err := next.draft().addToNewGroups(next.Features); err != nil {
		return nil, err
	}
	return next.clone(), nil
}

// Follow is Evolve for a standby, which can also go back to a longer id memory.
func (s *Set) Follow(wanted *Set) (*Set, error) {
	return s.evolve(wanted, draft.retakeIDRule, draft.regroup)
}

// WithCalendarsOf returns s, but with other's rules for the zones of the features that differ in nothing else.
func (s *Set) WithCalendarsOf(other *Set) *Set {
	for i, f := range s.Features {
		if theirs := other.Feature(f.Name); theirs != nil && f.Calendar != nil && f.countingRule() == theirs.countingRule() && !f.same(theirs) {
			s = s.clone()
			s.Features[i].Calendar, s.Features[i].Window, s.Features[i].Bucket = theirs.Calendar, theirs.Window, theirs.Bucket
			s = s.clone()
		}
	}
	return s
}

// StepTowards returns wanted with only the features that s has too, or else with its first. Going there frees room for the rest.
func (s *Set) StepTowards(wanted *Set) *Set {
	step := wanted.clone()
	keeps := &s.Rules
	// A longer id memory needs new groups for all windows, so it comes with the rest.
	if wanted.outlasts(&s.IDRule) {
		step.IDRule, keeps = s.IDRule, &Rules{Features: s.LifetimeFeatures()}
	}
	if !slices.ContainsFunc(wanted.Features, func(f *Feature) bool { return slices.ContainsFunc(keeps.Features, f.same) }) {
		keeps = &Rules{Features: wanted.Features[:min(len(wanted.Features), 1)]}
	}
	step.Features = step.draft().dropAllBut(keeps)
	return step.clone()
}

// MakeRoom is Evolve for such a step. It regroups nothing, and gives up the groups that have only understudies.
func (s *Set) MakeRoom(step *Set) (*Set, error) {
	return s.evolve(step, draft.takeIDRule, func(d draft) { d.giveUpUnderstudies(d.isSpare) })
}

// CanMakeRoom reports that MakeRoom would free a slot even if it dropped no feature.
func (r *Rules) CanMakeRoom() bool {
	return slices.ContainsFunc(r.Groups, func(f *Group) bool { return !f.Replaced && r.isSpare(f) })
}

// A Ceiling is the most that a standby can lack, once it has every event that its source has.
type Ceiling struct {
	missing.Gaps
	WholeFrom missing.Times `json:"whole_from"` // of each of the source's features, also if it is zero
	// Lifetimes has what the backup holds of each such feature, by its RuleName. Only release 0.6 goes by their WholeFrom.
	Lifetimes map[string]Holding `json:"lifetimes,omitempty"`
}

// WholeFroms returns a Ceiling's WholeFrom, of the features that have one.
func (r *Rules) WholeFroms() missing.Times {
	times := missing.Times{}
	for _, f := range r.Features {
		if !f.AwaitsBackfill() && !f.restoring {
			times[f.Name] = max(f.WholeFrom, f.CoversFrom)
		}
	}
	return times
}

// Under returns the same version of the definitions, with no gap that ends later than in a Ceiling.
// The names that the source's Schema lacks keep theirs.
func (s *Set) Under(c Ceiling, source *Schema) *Set {
	next, shared := s.clone(), missing.Names{Types: source.Types}
	for _, field := range s.Fields {
		if slices.Contains(source.Fields, field) {
			shared.Fields = append(shared.Fields, field.Name)
		}
	}
	next.Missing = next.Capped(s.names(), c.Gaps, shared)
	for _, f := range next.Features {
		if f.AwaitsBackfill() {
			continue
		}
		if from, known := c.WholeFrom[f.Name]; known && !f.IsLifetime {
			f.LowerGap(from)
		}
		if held, known := c.Lifetimes[f.RuleName()]; known {
			f.takeHolding(held)
		}
	}
	return next
}

// LowerGap makes a feature that isn't shared yet whole from a time, at the latest.
func (f *Feature) LowerGap(to int64) {
	if to < f.WholeFrom {
		f.ClosedTo, f.WholeFrom = max(f.ClosedTo, f.WholeFrom), to
	}
}
