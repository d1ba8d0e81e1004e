package kafka

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"example.com/velocity/internal/model/region"
)

// Kafka keeps the group's offsets, so they don't go back with the cluster's disks. A shard that may have lost events has a break,
// and the group then consumes again whatever it may have stored since. An id counts once, so a needless replay changes nothing.

// errBreak ends a membership. The next one goes back as it takes over its partitions.
var errBreak = errors.New("a shard has resumed after reboots or an accepted risk, and may have lost events")

// awaitBreaks asks the cluster for its breaks until every shard has answered, or the consumer is turned away.
func awaitBreaks(ctx context.Context, o *Options) (region.Breaks, error) {
	for {
		breaks, err := o.Old.Breaks(ctx)
		if err == nil || ctx.Err() != nil {
			return breaks, ctx.Err()
		}
		o.Log.Warn("waiting for every shard to say whether it may have lost events", "error", err)
		if err := cmp.Or(o.Old.CheckAccess(ctx), pause(ctx, retryPause)); err != nil {
			return nil, err
		}
	}
}

// watchBreaks returns once the cluster's map has a break that this member didn't know when it joined.
func (k *connection) watchBreaks(ctx context.Context) error {
	for pause(ctx, watchEvery) == nil {
		if k.latestMap().Coverage.Breaks.LastEnd() > k.breaks.LastEnd() {
			return errBreak
		}
	}
	return nil
}

// pickUpTrail takes over a partition's trail from its commit, and returns the offset to go on from. That is the group's next,
// unless the cluster has had a break since.
func (k *connection) pickUpTrail(ctx context.Context, p partition, commit kadm.OffsetResponse, next int64) (int64, error) {
	t := k.trailIn(commit)
	if t == nil { // the group is new here, or someone else has set the offset
		t = &trail{}
	} else if b, broke := k.breaks.FirstAfter(t.lastBreak); broke {
		has, err := k.listBounds(ctx, p.topic)
		if err != nil {
			return 0, err
		}
		first, sure := t.firstInDoubt(b.From)
		next = min(next, max(first, has[p.number].from))
		log := k.log.With("topic", p.topic, "partition", p.number, "offset", next, "since", time.UnixMilli(b.From).UTC())
		if sure && next <= first {
			log.Info("consuming records again, in case the cluster has lost them")
		} else {
			log.Error("consuming records again, but can't go back far enough. After a power cut nothing is lost. " +
				"If disks were lost or went back to snapshots, import the events since this time")
		}
	}
	t.lastBreak = max(t.lastBreak, k.breaks.LastEnd())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.trails[p] = t
	return next, nil
}
