package backup

import (
	"cmp"
	"context"
	"errors"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/replica/inspect"
)

// unsignedEntries is how many are read in place of a signature.
const unsignedEntries = 1024

var errWentBack = errors.New("the cluster's log no longer has an entry that the backup has read")

// errDeclaredAgain says that events which the backup has read have since got back fields or types that an accepted risk had undone.
var errDeclaredAgain = errors.New("the cluster has declared undone names again")

// isContinuedBy reports whether a log that was read from the backup's position is the one that it had read up to there.
func (m *manifest) isContinuedBy(shard cluster.ShardID, read inspect.TailEnd) bool {
	signed := m.Signatures[shard]
	return read.Last >= m.Positions[shard] && (signed.From < read.First || signed == read.Began)
}

// isAheadOf reports that the backup has seen a later map than its cluster has now.
func (m *manifest) isAheadOf(now *cluster.Map) bool {
	risks := now.Risks()
	return cmp.Or(cmp.Compare(risks.Control, m.Risks.Control), cmp.Compare(risks.Shards, m.Risks.Shards), cmp.Compare(now.Version, m.MapVersion)) < 0
}

// wentBackFrom returns the last round whose events the backup's own cluster may have lost, or zero.
func (m *manifest) wentBackFrom(ctx context.Context, c *transfer.Sender, now *cluster.Map) (int64, error) {
	if now.Risks() != m.Risks || now.Version < m.MapVersion {
		return m.Round, nil
	}
	for _, shard := range now.Shards {
		if same, _, err := m.hasReadLog(ctx, c, shard.ID); err != nil || !same {
			return m.Round, err
		}
	}
	return m.WentBack, nil
}

// hasReadLog reports whether a shard's log is the one that the backup has read.
// Without a signature, it is another if the last entries that were read have an event later than any that the backup has had.
func (m *manifest) hasReadLog(ctx context.Context, c *transfer.Sender, shard cluster.ShardID) (bool, inspect.TailEnd, error) {
	position := m.Positions[shard]
	q := inspect.TailQuery{After: position, Entries: 1}
	if _, signed := m.Signatures[shard]; !signed && position > 0 {
		entries := min(position, unsignedEntries)
		q = inspect.TailQuery{After: position - entries, Entries: entries, Bytes: usualStretchBytes}
	}
	var latest int64
	read, err := readLog(ctx, c, shard, q, func(e *event.Event) { latest = max(latest, e.Time) })
	if q.After == position {
		return m.isContinuedBy(shard, read), read, err
	}
	return read.Last >= position && latest <= max(spanOf(m.Parts).Latest, m.PrunedTo, m.LetGo.Latest), read, err
}

// checkHistory returns errWentBack where reading the logs wouldn't, as in a round that reads them again for a longer window.
func (w *Writer) checkHistory(ctx context.Context, r *round, view current.View) error {
	m := view.Map
	switch {
	case w.last.isAheadOf(m):
		return errWentBack
	case w.last.ClusterID == "" || !r.fromStart:
		return nil
	case r.Risks != w.last.Risks: // the round starts over anyway, and another shard may have gone back unasked
		return w.flagLostRound(ctx, r, view)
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
	r.Evidence.keepForLifetimes(last.Round)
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

// readLog may visit some events twice, if a replica fails halfway.
func readLog(ctx context.Context, c *transfer.Sender, shard cluster.ShardID, q inspect.TailQuery, visit func(*event.Event)) (end inspect.TailEnd, err error) {
	from := transfer.AnyReplica{Shard: shard}
	err = c.OnAnyNode(ctx, "the request for a shard's log", func(node transfer.Client) (err error) {
		end, err = node.Tail(ctx, from, q, func(e *event.Event) error { visit(e); return nil })
		from.Turn++
		return err
	})
	return end, err
}
