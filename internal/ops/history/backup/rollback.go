package backup

import (
	"fmt"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/coverage"
	"example.com/velocity/internal/model/feature"
)

// longestRound is how long after its start a round may still take in new events.
const longestRound = feature.Minute

// A rollback is the last time that a backup found its cluster to have gone back. What that acknowledged in between may be nowhere.
type rollback struct {
	// Term and AsOf are those of the last whole round before.
	Term    uint64 `json:"term"`
	AsOf    int64  `json:"as_of_ms"`
	FoundAt int64  `json:"found_at_ms"`
}

// noteRollback has the cluster load everything again, unless a restore of this backup has found the rollback first.
func (r *round) noteRollback(m *cluster.Map) {
	foundAt := m.Coverage.LoadedAt
	if m.Coverage.Positions.Find(r.tag()+uint64(r.WentBack), m.Life()).Backup == 0 {
		foundAt, r.Rewinds = r.Round, r.Round+coverage.DatedAhead
		r.Lost = r.Lost.with(r.Missed.Round, r.Missed.Gaps)
	}
	if r.Whole != nil && !r.Whole.Coverage.Stopped() {
		r.Rollback = rollback{r.Whole.Coverage.Term, r.Whole.Note.AsOf, foundAt}
	}
}

// A pause is the last interruption of an active cluster's backup, which has no rounds between these two.
type pause struct {
	Term  uint64 `json:"term"`
	After int64  `json:"after"`
	Until int64  `json:"until"`
}

func (r *round) notePause(last *manifest) {
	if last.Whole != nil && last.Whole.Coverage.Standby == nil && (r.Writer != last.Writer || r.Round > last.Round+coverage.DownAfter) {
		r.Pause = pause{last.Whole.Coverage.Term, last.Round, r.Round}
	}
}

// sourcesRollback also finds one that took the backup along: that has lost a round which this cluster has restored.
func (l *loader) sourcesRollback() rollback {
	position := l.had.Find(l.tag, l.life)
	if p, restored := l.backup.Pause, max(position.Through, position.Rewound); p.After < restored && restored < p.Until-1 { // halfway through a round, a position is just before it
		return rollback{p.Term, restored, p.Until}
	}
	return l.backup.Rollback
}

// addGap returns a source that passes its loss on, if a cluster has been waiting for those events since before it was found.
// The gap's name is no cluster's, so only an operator closes it.
func (b rollback) addGap(s *coverage.Source, t *coverage.Table) *coverage.Source {
	promoted := t.Standby == nil && t.PromotedAt < b.FoundAt
	for _, g := range t.Gaps {
		if g.Cluster == s.Cluster && g.Open() && g.Term == b.Term && (g.Until < b.FoundAt || promoted && g.AsOf < b.FoundAt) {
			s = new(*s)
			lost := coverage.Gap{Cluster: fmt.Sprint(s.Cluster, "@", b.FoundAt), Term: g.Term, AsOf: b.AsOf, Until: max(min(g.Until, b.FoundAt), b.AsOf+1)}
			s.Table.Gaps = append(slices.Clip(s.Table.Gaps), lost)
		}
	}
	return s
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
	return l.sureUntil != 0 && round > l.sureUntil-longestRound
}
