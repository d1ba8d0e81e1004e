package counters

import (
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
)

// Each cut names the replica that recomputes its step, and that sends the others a voucher. A replica recomputes for itself
// whatever has no voucher in time, or one that doesn't hold. See journal/recomputing-in-turn.md.

// A replica neither waits for vouchers nor makes any once mostUnvouched provisional runs have gathered.
const mostUnvouched = 3 * mostProvisional

// Vouch takes a voucher, whose cut may be still to come.
func (r *recomputer) Vouch(v recompute.Voucher) {
	r.vouchers = latest(append(r.vouchers, v), mostCuts)
	r.schedule()
}

// unawaited returns the first of some provisional runs, for as long as no voucher is worth waiting for.
func (r *recomputer) unawaited(provisional runs.Set) runs.Set {
	for i, run := range provisional.BeforeDisplacing() { // nobody vouches for such a run, or on top of it
		if len(provisional)-i < mostUnvouched && r.awaitsVoucher(run) {
			return provisional[:i]
		}
	}
	return provisional
}

func (r *recomputer) awaitsVoucher(run *runs.Run) bool {
	hasCome := slices.ContainsFunc(r.vouchers, func(v recompute.Voucher) bool { return v.Through == run.Through })
	return !hasCome && slices.ContainsFunc(r.cuts, func(c cut) bool {
		return c.index == run.Through && r.Host.Now()-c.streamedAt < r.RecomputeEvery/2
	})
}

// takeTurnIfDue recomputes a step for the peers, or tells them that it can't. It doesn't wait for the earlier steps to be exact,
// or only one replica would be at work at a time.
func (r *recomputer) takeTurnIfDue() {
	at := slices.IndexFunc(r.cuts, func(c cut) bool { return c.ownTurn && c.streamedAt != 0 })
	if at < 0 || r.running { // the budget has memory for one job
		return
	}
	through, files := r.cuts[at].index, r.catalog.files()
	r.cuts[at].ownTurn = false
	steps := files.Runs.Provisional().Covering(through)
	if !r.canVouch(steps, through) {
		r.endTurn(recompute.Voucher{Through: through})
		return
	}
	step := files.Part(latest(steps, 1))
	after := step.Runs[0].After
	base := fold.Files{Runs: files.Runs.Covering(after), IDs: files.IDs.Covering(after)}
	job := r.newJob(base, step)
	job.Pace = r.jobs.takeTurn
	var voucher recompute.Voucher
	r.running = true
	startJob(&r.jobs, host.Batch, base.Then(step), func() (none fold.Files, err error) {
		voucher, err = job.Check(step)
		return none, err
	}, func(fold.Files) {
		r.running = false
		r.endTurn(voucher)
	})
}

// canVouch takes the provisional runs up to a cut. It is false if the voucher would be of no use, or if other work comes first.
func (r *recomputer) canVouch(steps runs.Set, cut uint64) bool {
	usable := steps.BeforeDisplacing().Through() == cut && max(len(r.owed), len(steps)) < mostUnvouched
	return usable && r.setting.Unamended == nil && r.amendment == nil && !r.recovering()
}

func (r *recomputer) endTurn(v recompute.Voucher) {
	r.Announce(v)
	r.ownTurns = latest(append(r.ownTurns, v.Through), mostCuts)
	r.Vouch(v)
}

// noteVouched follows a job that has replaced some runs.
func (r *recomputer) noteVouched(job *recompute.Job, replaced runs.Set) {
	r.confirmed = latest(job.Confirmed, mostCuts)
	for _, run := range replaced {
		if slices.Contains(job.Accepted, run.Through) && !slices.Contains(r.ownTurns, run.Through) {
			r.vouchedRuns++
		} else {
			r.recomputedRuns++
		}
	}
}
