package backup

import (
	"cmp"
	"context"
	"errors"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/history/transfer"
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
func (m *manifest) hasReadLog(ctx context.Context, c *transfer.Sender, shard cluster.ShardID) (same bool, err error) {
	position := m.Positions[shard]
	from, q := transfer.AnyReplica{Shard: shard}, inspect.TailQuery{After: position, Entries: 1}
	if _, signed := m.Signatures[shard]; !signed && position > 0 {
		entries := min(position, unsignedEntries)
		q = inspect.TailQuery{After: position - entries, Entries: entries, Bytes: usualStretchBytes}
	}
	had := max(spanOf(m.Parts).Latest, m.PrunedTo, m.LetGo.Latest)
	err = c.OnAnyNode(ctx, "the request for a shard's log", func(node transfer.Client) error {
		var latest int64
		read, err := node.Tail(ctx, from, q, func(e *event.Event) error {
			latest = max(latest, e.Time)
			return nil
		})
		from.Turn++
		if q.After == position {
			same = m.isContinuedBy(shard, read)
		} else {
			same = read.First == 0 || read.Last >= position && latest <= had
		}
		return err
	})
	return same, err
}

// checkHistory returns errWentBack where reading the logs wouldn't, as in a round that reads them again for a longer window.
func (w *Writer) checkHistory(ctx context.Context, r *round, m *cluster.Map) error {
	switch {
	case cmp.Or(cmp.Compare(r.Risks.Control, w.last.Risks.Control), cmp.Compare(r.Risks.Shards, w.last.Risks.Shards)) < 0:
		return errWentBack
	case w.last.ClusterID == "" || r.Risks != w.last.Risks:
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
