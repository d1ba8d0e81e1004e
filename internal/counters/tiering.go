package counters

import (
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// tiering is when the tiers of ids are merged or dropped, and their filters are fitted to the memory.
type tiering struct {
	// One edit at a time is under way among the exact tiers, and one among the provisional ones.
	editsExact, editsProvisional bool
	putOffUntil                  time.Duration

	starting bool // the filters haven't been fitted since the store was opened
	fitting  bool
	fitted   tiers.Set // whose filters follow the plan
	plan     tiers.Plan
}

func (s *Store) idPolicy() tiers.Policy {
	policy := tiers.NewPolicy(s.setting.Rules.Defs, idFilterRoom(s.Memory()))
	policy.Horizon = s.durableTime - auditSlack
	return policy
}

func (s *Store) tendTiers() {
	t, policy, files := &s.tiering, s.idPolicy(), s.catalog.files()
	s.fitFiltersIfDue(&policy)
	exact, first := files.Exact().IDs, s.Log.First()
	if s.recomputing.amendment != nil { // it has its own copy of those
		exact = nil
	}
	if !t.editsExact && len(exact.Unexpired(first)) < len(exact) {
		t.editsExact = true
		s.editTiers(&t.editsExact, nil, func(current tiers.Set) tiers.Set { return current.Unexpired(first) })
	}
	s.mergeTiersIfDue(&t.editsExact, &policy, exact, host.Batch, host.Batch)
	provisional := files.Runs.Provisional()
	for i := range provisional { // those of runs that have been merged while they wait for the recompute
		s.mergeTiersIfDue(&t.editsProvisional, &policy, files.Part(provisional[i:i+1]).IDs, host.Pressing, host.Stream)
	}
}

// mergeTiersIfDue takes the priorities of the job, and of its reads and writes. As for runs, a merge that fails is put off.
func (s *Store) mergeTiersIfDue(underWay *bool, policy *tiers.Policy, among tiers.Set, p, onDisk host.Priority) {
	if *underWay || s.Host.Now() < s.tiering.putOffUntil {
		return
	}
	m := policy.Due(among)
	if m == nil || !m.Fits() {
		return
	}
	*underWay = true
	var failure error
	startJob(&s.jobs, p, m.Replaced, func() (made tiers.Set, _ error) {
		made, failure = m.Run(tiers.Job{Priority: onDisk, Pace: s.jobs.pace(p)})
		if errors.Is(failure, vfs.ErrDamaged) {
			return nil, failure
		}
		return made, nil
	}, func(made tiers.Set) {
		if failure != nil {
			s.Logger.Warn("a merge of id files failed, and is put off", "error", failure)
			*underWay, s.tiering.putOffUntil = false, s.Host.Now()+mergeAgainAfter
			return
		}
		s.editTiers(underWay, made, func(current tiers.Set) tiers.Set { return current.Replacing(m.Replaced, made) })
	})
}

func (s *Store) editTiers(underWay *bool, made tiers.Set, next func(tiers.Set) tiers.Set) {
	s.catalog.edit(edit{next: func(current runs.Set) runs.Set { return current }, nextIDs: next, madeIDs: made, done: func() {
		*underWay = false
		s.schedule()
	}})
}

func (s *Store) fitFiltersIfDue(policy *tiers.Policy) {
	t, set := &s.tiering, s.catalog.ids
	plan := policy.Plan(set)
	if t.fitting || slices.Equal(set, t.fitted) && slices.Equal(plan, t.plan) {
		return
	}
	t.fitting = true
	var fitted bool
	startJob(&s.jobs, host.Stream, set, func() (_ tiers.Set, err error) {
		fitted, err = set.Fit(tiers.Job{Priority: host.Stream, Pace: s.jobs.pace(host.Stream)}, plan)
		return nil, err
	}, func(tiers.Set) {
		t.fitting, t.fitted, t.plan = false, nil, nil
		if fitted {
			t.fitted, t.plan, t.starting = set, plan, false
		}
		s.schedule()
	})
}
