package rollout

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
)

// A shard that resumes from disks which nothing vouches for has a region.Break. It serves at once, and its leader then logs when
// the break ended, and repeats it to the control shard for as long as the map lacks it. Until then it reports no step of a rollout.
// So the map has every earlier break once a fence has ended, as that of a demotion, and before a shard retires.

// BeginBreak follows the founding entry of such a resume.
func (r *Rollout) BeginBreak() {
	if b := r.backfill; r.Shard != cluster.Control {
		b.Breaks = b.Breaks.With(region.Break{From: max(b.Complete.At, region.Unproven), Until: region.Whole})
	}
}

// unreportedBreaks returns those that a map should have, and lacks.
func (r *Rollout) unreportedBreaks(m *cluster.Map) region.Breaks {
	if !m.Coverage.ListsBreaks {
		return nil
	}
	return r.backfill.Breaks.Beyond(m.Coverage.Breaks)
}

// reportBreaks has a leader take the next step with them.
func (r *Rollout) reportBreaks(m *cluster.Map) {
	now := r.Host.Now()
	if len(r.backfill.Breaks) == 0 || !r.Raft.Leading() || r.Defs == nil || now-r.breaksReportedAt < reportEvery {
		return
	}
	r.breaksReportedAt = now
	if !r.backfill.Breaks.Undated() {
		if breaks := r.unreportedBreaks(m); breaks != nil {
			r.Node.RequestChange(cluster.ChangeRequest{Breaks: breaks})
		}
	} else if agreed := r.member.AgreedTime(); agreed != 0 {
		r.Raft.Propose(r.stepEntry(breakEndStep, uint64(agreed)))
	}
}

// beginListingBreaks makes the control shard's leader do that once the cluster has come to version 3.
func (r *Rollout) beginListingBreaks(m *cluster.Map) {
	if r.Shard != cluster.Control || m.Provisional() || m.Active.Retired() || m.Coverage.ListsBreaks || !r.Raft.Leading() {
		return
	}
	if now, agreed := r.Host.Now(), r.member.AgreedTime(); agreed != 0 && now-r.proposedAt >= reportEvery {
		next := m.Next()
		next.Coverage, r.proposedAt = m.Coverage.Clone(), now
		next.Coverage.BeginListingBreaks(agreed)
		r.Raft.Propose(r.MapEntry(next, next.Encode()))
	}
}
