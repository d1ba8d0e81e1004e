package backup

import (
	"context"
	"errors"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/history/transfer"
	"example.com/velocity/internal/replica/inspect"
)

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
		from, q := transfer.AnyReplica{Shard: shard.ID}, inspect.TailQuery{After: m.Positions[shard.ID], Entries: 1}
		var read inspect.TailEnd
		err := c.OnAnyNode(ctx, "the request for a shard's log", func(node transfer.Client) (err error) {
			read, err = node.Tail(ctx, from, q, func(*event.Event) error { return nil })
			from.Turn++
			return err
		})
		if err != nil || !m.isContinuedBy(shard.ID, read) {
			return m.Round, err
		}
	}
	return m.WentBack, nil
}

// checkHistory returns errWentBack where reading the logs wouldn't, as in a round that reads them again for a longer window.
func (w *Writer) checkHistory(ctx context.Context, r *round, m *cluster.Map) error {
	switch {
	case w.last.Definitions == nil || r.Risks != w.last.Risks:
		return nil
	case m.Version < w.last.MapVersion:
		return errWentBack
	case !r.fromStart:
		return nil
	}
	lost, err := w.last.wentBackFrom(ctx, w.Cluster, m)
	if err == nil && lost == w.last.Round {
		return errWentBack
	}
	return err
}

// startOver has a round read every log from its start, which makes up for the pruned parts as far as the logs can.
// Nothing shows any more that the cluster has the events of the rounds up to the last.
func (r *round) startOver(last *manifest) {
	r.keepFormerRetention(last)
	if r.Risks != last.Risks { // which voids the positions anyway
		r.Rewinds = 0
	}
	r.fromStart, r.WentBack, r.PrunedTo = true, last.Round, 0
	if r.LetGo.Round != 0 {
		r.Missed, r.LetGo = r.Missed.with(r.LetGo.Round, expiredThrough(r.defs, r.LetGo.Latest)), pruning{}
	}
}
