package rollout

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/replica/core"
)

// Events are acknowledged before they are logged, so a log's last entry doesn't show up to when it is complete. A leader therefore
// logs that now and then. If the shard has to go on from this log after an accepted risk, it dates the loss.

// It does so every markEvery, and once nothing has been logged for markAfterQuiet.
const markEvery, markAfterQuiet = 10 * time.Second, time.Second

// Completeness is what a log knows of the acknowledged events that it may lack.
type Completeness struct {
	// At is a time by which it has them all, but for earlier losses.
	At int64 `json:"at_ms,omitempty"`
	// LossIn is the version of the definitions with which the map recorded its latest loss.
	LossIn uint32 `json:"loss_in,omitempty"`
}

// markCompleteIfDue leaves an idle shard's log alone.
func (r *Rollout) markCompleteIfDue() {
	now, marked := r.Host.Now(), r.backfill.Complete.At
	if now-r.markedAt < markAfterQuiet || marked > r.Time || !r.Raft.Leading() || !r.member.Defined() {
		return
	}
	agreed, complete := r.member.AgreedTime(), r.member.CompleteAt()
	if agreed == 0 || complete == 0 || marked != 0 && now-r.markedAt < markEvery && agreed-r.Time < markAfterQuiet.Milliseconds() {
		return
	}
	r.markedAt = now
	group, term := r.Raft, r.Raft.Term()
	mark := r.stepEntry(completeStep, uint64(agreed-(now-complete).Milliseconds()))
	r.Unlogged.WhenApplied(false, now+core.DrainTimeout, func() {
		if r.Raft == group && group.Term() == term {
			group.Propose(mark)
		}
	})
}

// lostAfter returns the AsOf of a loss that the map must record before the shard goes on under its definitions, or zero.
func (r *Rollout) lostAfter(m *cluster.Map, resumed bool) int64 {
	defs, complete := m.LatestFeatures(), r.backfill.Complete
	switch {
	case !defs.DescendsFrom(complete.LossIn): // the control shard has lost that record
		return cluster.Unproven
	case !resumed:
		return 0
	case r.Defs == nil, r.member.State().Shortfall.Open:
		return cluster.Unproven
	}
	keepers := m.Keepers(defs)
	retired := func(cut routing.Range) bool { return !keepers.Has(cut.Shard) }
	if defs.MayLackKeys(r.Defs) && slices.ContainsFunc(m.Keepers(r.Defs), retired) { // it was handed that shard's whole history
		return cluster.Unproven
	}
	return max(complete.At, cluster.Unproven)
}
