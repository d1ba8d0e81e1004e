package backup

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/model/feature"
)

// longestRound is how long after its start a round may still take in new events.
const longestRound = feature.Minute

// noteRollback has the cluster load everything again, unless a restore of this backup has found the rollback first.
func (r *round) noteRollback(m *cluster.Map) {
	r.foundRollback = true
	foundAt := m.Coverage.LoadedAt
	if m.Coverage.Positions.Find(r.tag()+uint64(r.WentBack), m.Life()).Backup == 0 {
		foundAt, r.Rewinds = r.Round, r.Round+coverage.DatedAhead
		r.Lost = r.Lost.with(r.Missed.Round, r.Missed.Gaps)
	}
	if r.Whole != nil && !r.Whole.Coverage.Stopped() {
		r.Rollbacks = r.Rollbacks.With(coverage.Rollback{Term: r.Whole.Coverage.Term, AsOf: r.Whole.Note.AsOf, FoundAt: foundAt})
	}
}

// A pause is the last interruption of a backup, which has no rounds between these two.
type pause struct {
	After int64 `json:"after"`
	Until int64 `json:"until"`
}

// notePause keeps an active cluster's last one through those of the standby that it becomes.
func (r *round) notePause(last *manifest) {
	switch {
	case last.Whole == nil || r.Writer == last.Writer && r.Round <= last.Round+coverage.DownAfter:
	case last.Whole.Coverage.Standby == nil:
		r.Pause = pause{last.Round, r.Round}
	default:
		r.StandbyPause = pause{last.Round, r.Round}
	}
}

// sourcesRollbacks also finds one that took the backup along: that has lost a round which this cluster has restored.
func (l *loader) sourcesRollbacks() coverage.Rollbacks {
	position := l.had.Find(l.tag, l.life)
	restored := max(position.Through, position.Rewound)
	for _, p := range []pause{l.backup.Pause, l.backup.StandbyPause} {
		if p.After < restored && restored < p.Until-1 { // halfway through a round, a position is just before it
			return l.backup.Rollbacks.With(l.view.Map.Coverage.RollbackOf(l.backup.ClusterID, restored, p.Until))
		}
	}
	return l.backup.Rollbacks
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

// mayHaveLost reports whether the cluster may lack the events of a round of its own backup.
func (l *loader) mayHaveLost(round int64) bool {
	return l.sureUntil != 0 && round > l.sureUntil-longestRound && (l.activeSince == 0 || round < l.activeSince)
}
