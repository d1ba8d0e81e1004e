package backup

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
)

// noteRollback has the cluster load everything again, unless a restore of this backup has found the rollback first.
func (r *round) noteRollback(m *cluster.Map) {
	r.foundRollback = true
	if m.Coverage.Positions.Find(r.tag()+uint64(r.WentBack), m.Incarnation()).Backup == 0 {
		r.Rewinds, r.Lost = r.Round+region.DatedAhead, r.Lost.with(r.Missed.Round, r.Missed.Gaps)
	}
}

// keepFormerRetention is for a round that starts over, since its cluster may have lost a longer window with the events.
func (r *round) keepFormerRetention(last *manifest) {
	r.FormerRetention = last.formerRetentionAt(r.Round)
	if defs, err := last.definitions(); err == nil && defs.Retention() > r.defs.Retention() {
		r.FormerRetention = max(r.FormerRetention, defs.Retention())
	}
}

// formerRetentionAt is zero once the rounds that it is for have expired.
func (m *manifest) formerRetentionAt(now int64) int64 {
	if now > m.WentBack+m.FormerRetention {
		return 0
	}
	return m.FormerRetention
}
