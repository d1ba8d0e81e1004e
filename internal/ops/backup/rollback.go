package backup

import (
	"context"
	"math"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/replica/inspect"
)

// longestRound is how long after its start a round may still take in new events.
const longestRound = feature.Minute

// noteRollback has the cluster load everything again, unless a restore of this backup has found the rollback first.
func (r *round) noteRollback(m *cluster.Map) {
	r.foundRollback = true
	foundAt := m.Coverage.LoadedAt
	if m.Coverage.Positions.Find(r.tag()+uint64(r.WentBack), m.Incarnation()).Backup == 0 {
		foundAt, r.Rewinds = r.Round, r.Round+region.DatedAhead
		r.Lost = r.Lost.with(r.Missed.Round, r.Missed.Gaps)
	}
	if r.Whole != nil && !r.Whole.Coverage.Stopped() {
		r.Rollbacks = r.Rollbacks.With(region.Rollback{Term: r.Whole.Coverage.Term, AsOf: r.Whole.Note.AsOf, FoundAt: foundAt})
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
	case last.Whole == nil || r.Writer == last.Writer && r.Round <= last.Round+region.DownAfter:
	case last.Whole.Coverage.Standby == nil:
		r.Pause = pause{last.Round, r.Round}
	default:
		r.StandbyPause = pause{last.Round, r.Round}
	}
}

// ownRollback returns nil unless the logs have lost the last of the cluster's own events that the source has. It looks once a term.
func (p *pass) ownRollback(ctx context.Context) (*region.Rollback, error) {
	m := p.view.Map
	t, g := &m.Coverage, p.source.Table.GapOf(m.ID)
	hasLooked := t.Standby != nil && t.Term > g.Term && t.Standby.Backup.ID != ""
	if g.Last.Arrived == 0 || !t.Follows(m.ID, p.source) || hasLooked || t.Positions.From > g.Until+region.DatedAhead {
		return nil, nil
	}
	ends := map[cluster.ShardID]uint64{}
	for _, shard := range m.Shards {
		read, err := readLog(ctx, p.Cluster, shard.ID, inspect.TailQuery{After: math.MaxInt64}, func(*event.Event) {})
		if err != nil || read.First == 0 { // a node of 0.4 doesn't say where a log ends
			return nil, err
		}
		ends[shard.ID] = read.Last
	}
	s := search{cluster: p.Cluster, view: p.view, mark: g.Last}
	if err := s.readBack(ctx, ends); err != nil || !s.showsLoss() {
		return nil, err
	}
	p.Log.Warn("this cluster has gone back to an earlier state, so it loads all events again")
	return new(g.Rollback(p.view.Clock.Millis())), nil
}

// checkedSource returns the source with what it has lost. A backup that began after a rollback has seen none, but lacks events that this cluster has.
func (l *loader) checkedSource(ctx context.Context) (*region.Source, error) {
	s, t, rollbacks := *l.source, &l.view.Map.Coverage, l.sourcesRollbacks()
	s.Last = l.last.mark
	if g, final := t.GapOf(s.Cluster), s.Table.Stopped(); g.Open() && g.Last.Arrived != 0 && s.Table.Term >= g.Term && (final || s.Last.Arrived != 0) {
		switch missing, err := l.neverRead(ctx, g.Last); {
		case err != nil:
			return nil, err
		case missing && final:
			rollbacks = rollbacks.With(g.Rollback(l.backup.Round))
		case missing: // the backup may only be behind, so the gap keeps its landmark
			s.Last = region.Landmark{}
		}
	}
	return s.After(rollbacks, t), nil
}

// sourcesRollbacks also finds one that took the backup along: that has lost a round which this cluster has restored.
func (l *loader) sourcesRollbacks() region.Rollbacks {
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
