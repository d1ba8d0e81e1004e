package kafka

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
)

// Kafka keeps the group's offsets, so they don't go back with the cluster's disks. A shard that may have lost events has a break,
// and the group then consumes again whatever it may have stored since. An id counts once, so a needless replay changes nothing.

// errBreak ends a membership. The next one goes back as it takes over its partitions.
var errBreak = errors.New("a shard has resumed after reboots or an accepted risk, and may have lost events")

// awaitBreaks asks the cluster for its breaks and its time until every shard has answered, or the consumer is turned away.
func awaitBreaks(ctx context.Context, o *Options) (_ region.Breaks, clock current.Clock, _ error) {
	for {
		breaks, err := o.Old.Breaks(ctx)
		if err == nil {
			clock, err = o.Old.Clock(ctx)
		}
		if err == nil || ctx.Err() != nil {
			return breaks, clock, ctx.Err()
		}
		o.Log.Warn("waiting for every shard to say whether it may have lost events", "error", err)
		if err := cmp.Or(o.Old.CheckAccess(ctx), pause(ctx, retryPause)); err != nil {
			return nil, clock, err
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

// clusterTime asks anew, since breaks are dated by the cluster's clock and this machine's may be wrong, or may have stood still.
// Without an answer, the last one runs on.
func (k *connection) clusterTime(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, commitEvery)
	defer cancel()
	clock, err := k.askClock(ctx)
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		k.clock = clock
	}
	return k.clock.Millis()
}

// firstBreak returns when the cluster's earliest break began. It stands in for a time that a trail doesn't tell.
func (k *connection) firstBreak() int64 {
	if len(k.breaks) == 0 {
		return region.Unproven
	}
	return k.breaks[0].From
}

// goBack moves a start to the offset from which its partition has all that a break may have taken from the cluster, as far as that
// can be had. whole says that the partition has lost no end that the group had consumed.
func (k *connection) goBack(s *start, has span, whole bool) {
	if s.next >= s.furthest { // otherwise an earlier replay has yet to end
		s.since = s.broke.From
	}
	first, sure := s.firstInDoubt(s.broke.From)
	if s.next = min(s.next, max(first, has.from)); sure && whole && s.next <= first {
		k.log.Info("consuming records again, in case the cluster has lost them", s.describe(s.partition, s.next)...)
	} else {
		k.warnOfReplay(s.partition, s.trail, s.next, "consuming records again, but can't go back far enough")
	}
}

// warnOfReplay says once that the group can't give the cluster all that a break may have taken.
func (k *connection) warnOfReplay(p partition, t *trail, offset int64, why string) {
	if !t.warned {
		t.warned = true
		k.log.Error(why+". After a power cut nothing is lost. If disks were lost or went back to snapshots, import the events since this time",
			t.describe(p, offset)...)
	}
}

func (t *trail) describe(p partition, offset int64) []any {
	return []any{"topic", p.topic, "partition", p.number, "offset", offset, "since", time.UnixMilli(t.since).UTC()}
}
