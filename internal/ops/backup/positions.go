package backup

import (
	"cmp"
	"context"
	"errors"
	"math"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/replica/inspect"
)

// unsignedEntries is how many are read in place of a signature.
const unsignedEntries = 1024

var errWentBack = errors.New("the cluster's log no longer has an entry that the backup has read")

// isContinuedBy reports whether a log that was read from the backup's position is the one that it had read up to there.
func (m *manifest) isContinuedBy(shard cluster.ShardID, read inspect.TailEnd) bool {
	switch signed := m.Signatures[shard]; {
	case read.First == 0: // a node of 0.4 can't tell
		return true
	case read.Last < m.Positions[shard]:
		return false
	default:
		return signed.From < read.First || signed == read.Began
	}
}

// isSigned is false if release 0.4 wrote the round or served a log, so that a longer log may be another.
func (m *manifest) isSigned() bool {
	for shard, position := range m.Positions {
		if _, signed := m.Signatures[shard]; position != 0 && !signed {
			return false
		}
	}
	return true
}

// wentBackFrom returns the last round whose events the backup's own cluster may have lost, or zero.
func (m *manifest) wentBackFrom(ctx context.Context, c *transfer.Sender, now *cluster.Map) (int64, error) {
	if now.Risks() != m.Risks || now.Version < m.MapVersion {
		return m.Round, nil
	}
	for _, shard := range now.Shards {
		if same, err := m.hasReadLog(ctx, c, shard.ID); err != nil || !same {
			return m.Round, err
		}
	}
	return m.WentBack, nil
}

// hasReadLog reports whether a shard's log is the one that the backup has read.
// Without a signature, it is another if the last entries that were read have an event later than any that the backup has had.
func (m *manifest) hasReadLog(ctx context.Context, c *transfer.Sender, shard cluster.ShardID) (bool, error) {
	position := m.Positions[shard]
	q := inspect.TailQuery{After: position, Entries: 1}
	if _, signed := m.Signatures[shard]; !signed && position > 0 {
		entries := min(position, unsignedEntries)
		q = inspect.TailQuery{After: position - entries, Entries: entries, Bytes: usualStretchBytes}
	}
	var latest int64
	read, err := readLog(ctx, c, shard, q, func(e *event.Event) { latest = max(latest, e.Time) })
	if q.After == position {
		return m.isContinuedBy(shard, read), err
	}
	return read.First == 0 || read.Last >= position && latest <= max(spanOf(m.Parts).Latest, m.PrunedTo, m.LetGo.Latest), err
}

// checkLastEvent returns errWentBack if the logs have lost the last event that the backup has read.
func (w *Writer) checkLastEvent(ctx context.Context, view current.View) error {
	parts := w.last.Parts
	for shard := range w.last.Positions {
		if view.Map.Shard(shard) == nil { // it has retired, and its events are further on in other logs
			return nil
		}
	}
	s := search{cluster: w.Cluster, view: view}
	isLast := func(f file) bool { return f.Round == parts[len(parts)-1].Round && f.Round > w.last.WentBack }
	err := eachEvent(ctx, w.Store, parts, isLast, func(e *event.Event) {
		if mark := landmarkOf(e); mark.Arrived >= s.mark.Arrived {
			s.mark, s.original = mark, !e.IsRestored()
		}
	})
	if err != nil || s.mark.Arrived == 0 {
		return unlessDamaged(err)
	}
	err = s.readBack(ctx, w.last.Positions)
	if len(parts) > 1 && isLast(parts[len(parts)-2]) || parts[len(parts)-1].Level > 0 { // a large round may read past its positions
		for shard, position := range w.last.Positions {
			if err == nil {
				err = s.read(ctx, shard, position, math.MaxInt64)
			}
		}
	}
	if err == nil && s.showsLoss() {
		return errWentBack
	}
	return err
}

// checkHistory returns errWentBack where reading the logs wouldn't, as in a round that reads them again for a longer window.
func (w *Writer) checkHistory(ctx context.Context, r *round, view current.View) error {
	m := view.Map
	switch {
	case cmp.Or(cmp.Compare(r.Risks.Control, w.last.Risks.Control), cmp.Compare(r.Risks.Shards, w.last.Risks.Shards)) < 0:
		return errWentBack
	case w.last.ClusterID == "" || r.Risks != w.last.Risks:
		return nil
	case m.Version < w.last.MapVersion:
		return errWentBack
	case w.unsure && !w.last.isSigned(): // no cluster goes back between two rounds without failing one
		if err := w.checkLastEvent(ctx, view); err != nil {
			return err
		}
	}
	if !r.fromStart {
		return nil
	}
	lost, err := w.last.wentBackFrom(ctx, w.Cluster, m)
	if err == nil && lost == w.last.Round {
		return errWentBack
	}
	return err
}

// startOver has a round read every log again.
// Nothing shows any more that the cluster has the events of the rounds up to the last.
func (r *round) startOver(last *manifest) {
	r.keepFormerRetention(last)
	if r.Risks != last.Risks { // which voids the positions anyway
		r.Rewinds = 0
	}
	r.WentBack = last.Round
	r.readAgain()
}

// readAgain has a round read every log from its start, which makes up for the pruned parts as far as the logs can.
func (r *round) readAgain() {
	r.fromStart, r.PrunedTo = true, 0
	if r.LetGo.Round != 0 {
		r.Missed, r.LetGo = r.Missed.with(r.LetGo.Round, expiredThrough(r.defs, r.LetGo.Latest)), pruning{}
	}
}
