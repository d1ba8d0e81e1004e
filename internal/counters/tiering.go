package counters

import (
	"slices"
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/platform/host"
)

// A tierKeeper has the tiers of ids merged or dropped, and fits their filters to the memory.
type tierKeeper struct {
	*core
	putOffUntil time.Duration

	// One edit at a time is under way among the exact tiers, and one among the provisional ones.
	editsExact, editsProvisional bool

	starting bool // the filters haven't been fitted since the store was opened
	fitting  bool
	fitted   tiers.Set // whose filters follow the plan
	plan     tiers.Plan
}

func (t *tierKeeper) tend() {
	policy, files := t.idPolicy(), t.catalog.files()
	t.fitFiltersIfDue(&policy)
	exact, first := files.Exact().IDs, t.Log.First()
	if t.amendment != nil { // it has its own copy of those
		exact = nil
	}
	if !t.editsExact && len(exact.Unexpired(first)) < len(exact) {
		t.editsExact = true
		t.edit(&t.editsExact, nil, func(current tiers.Set) tiers.Set { return current.Unexpired(first) })
	}
	job := tiers.Job{Priority: host.Batch, Pace: t.jobs.thriftyPace}
	for _, run := range t.catalog.unsaved() {
		if run.IsHeld() { // the manifest may come to end before it, so no tier may cross that
			before := exact.Covering(run.After)
			t.mergeIfDue(&t.editsExact, &policy, before, t.jobs.thriftyPriority(), job)
			exact = exact[len(before):]
		}
	}
	t.mergeIfDue(&t.editsExact, &policy, exact, t.jobs.thriftyPriority(), job)
	provisional := files.Runs.Provisional()
	for i := range provisional { // those of runs that have been merged while they wait for the recompute
		t.mergeIfDue(&t.editsProvisional, &policy, files.Part(provisional[i:i+1]).IDs, host.Pressing, tiers.Job{Priority: host.Stream, Pace: t.jobs.pace(host.Pressing)})
	}
}

func (t *tierKeeper) mergeIfDue(underWay *bool, policy *tiers.Policy, among tiers.Set, p host.Priority, job tiers.Job) {
	if *underWay || t.Host.Now() < t.putOffUntil {
		return
	}
	m := policy.Due(among)
	if m == nil || !m.Fits() {
		return
	}
	*underWay = true
	startMerge(t.core, &t.putOffUntil, p, m.Replaced, func() (tiers.Set, error) { return m.Run(job) }, func(made tiers.Set, failed bool) {
		if failed {
			*underWay = false
		} else {
			t.edit(underWay, made, func(current tiers.Set) tiers.Set { return current.Replacing(m.Replaced, made) })
		}
	})
}

func (t *tierKeeper) edit(underWay *bool, made tiers.Set, next func(tiers.Set) tiers.Set) {
	t.catalog.edit(edit{next: func(current runs.Set) runs.Set { return current }, nextIDs: next, madeIDs: made, done: func() {
		*underWay = false
		t.schedule()
	}})
}

func (t *tierKeeper) fitFiltersIfDue(policy *tiers.Policy) {
	set := t.catalog.ids
	plan := policy.Plan(set)
	if t.fitting || slices.Equal(set, t.fitted) && slices.Equal(plan, t.plan) {
		return
	}
	t.fitting = true
	var fitted bool
	startJob(&t.jobs, host.Stream, set, func() (_ tiers.Set, err error) {
		fitted, err = set.Fit(tiers.Job{Priority: host.Stream, Pace: t.jobs.pace(host.Stream)}, plan)
		return nil, err
	}, func(tiers.Set) {
		t.fitting, t.fitted, t.plan = false, nil, nil
		if fitted {
			t.fitted, t.plan, t.starting = set, plan, false
		}
		t.schedule()
	})
}
