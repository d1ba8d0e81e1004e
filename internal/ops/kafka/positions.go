package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// Kafka's clients step over records that are gone. So the consumer accounts for every offset of a partition itself, from 0 on.

// A loss says that Kafka lacks records which the group may not have consumed.
type loss string

func (l loss) Error() string { return string(l) }

func lossf(format string, args ...any) error { return loss(fmt.Sprintf(format, args...)) }

// skipIfAllowed takes a loss or nil, and returns it unless the operator has accepted losses.
func (k *connection) skipIfAllowed(lost error) error {
	if lost == nil || !k.SkipDeleted {
		return lost
	}
	k.log.Warn("skipping what is deleted", "cause", lost)
	return nil
}

type assignment = map[string]map[int32]kgo.Offset

// takeOver settles where newly assigned partitions go on. After an error that may pass, the client joins the group again.
func (k *connection) takeOver(ctx context.Context, assigned assignment) (assignment, error) {
	err := k.settlePositions(ctx, assigned)
	if _, isLoss := errors.AsType[loss](err); isLoss || isRefusal(err) {
		k.stop(err)
	}
	return assigned, err
}

// settlePositions commits them all, so that a skip or a replay is needed only once.
func (k *connection) settlePositions(ctx context.Context, assigned assignment) error {
	listed := map[string]bounds{}
	if k.SkipDeleted { // otherwise the first fetch checks the position, and needs no other partition to have a leader
		for topic := range assigned {
			var err error
			if listed[topic], err = k.listBounds(ctx, topic); err != nil {
				return fmt.Errorf("listing the offsets of %s: %w", topic, err)
			}
		}
	}
	// The note is read last, since another member may have gone ahead meanwhile.
	noted, offsets, err := k.notedTopics(ctx)
	if err != nil {
		return err
	}
	for _, topic := range slices.Sorted(maps.Keys(assigned)) {
		remade := k.lastConsumed(noted, topic).differs(k.topics, topic)
		if err := k.skipIfAllowed(cmp.Or(remade, k.checkRoomForID(noted, topic))); err != nil {
			return err
		}
		if err := k.settleTopic(ctx, topic, assigned[topic], listed[topic], offsets, remade != nil); err != nil {
			return err
		}
	}
	return k.noteTopics(ctx, noted, slices.Collect(maps.Keys(assigned)))
}

// settleTopic heeds no offset of a former topic, and tags those that it heeds.
// If the topic was remade, it also resets the other members' untagged offsets, since the note will no longer show them to be former.
func (k *connection) settleTopic(ctx context.Context, topic string, positions map[int32]kgo.Offset, bounds bounds, latest kadm.OffsetResponses, remade bool) error {
	moved := map[int32]kgo.EpochOffset{}
	for number, has := range bounds {
		_, own := positions[number]
		if commit, kept := latest.Lookup(topic, number); remade && !own && kept && !namesItsTopic(commit) && commit.At != has.from {
			moved[number] = kgo.EpochOffset{Epoch: -1, Offset: has.from}
		}
	}
	for number, committed := range positions {
		p, was := partition{topic, number}, committed.EpochOffset()
		commit, found := latest.Lookup(topic, number)
		from := start{EpochOffset: kgo.EpochOffset{Epoch: was.Epoch, Offset: max(was.Offset, 0)}, former: k.isOfFormerTopic(commit, remade)}
		if from.former {
			from.EpochOffset, commit.Metadata = kgo.EpochOffset{Epoch: -1}, ""
		} else if found && commit.Err == nil && commit.At >= 0 && commit.At < from.Offset { // another member has just reset it
			from.EpochOffset = kgo.EpochOffset{Epoch: commit.LeaderEpoch, Offset: commit.At}
		}
		t, next, err := k.settlePartition(ctx, p, from, k.trailIn(commit), bounds)
		if err != nil {
			return err
		}
		if moved[number] = (kgo.EpochOffset{Epoch: t.epoch, Offset: next}); moved[number] != was || from.former {
			positions[number] = kgo.NoResetOffset().At(next).WithEpoch(t.epoch)
		}
		k.mu.Lock()
		k.next[p], k.trails[p] = next, t
		k.mu.Unlock()
	}
	return k.commit(k.withTags(ctx), map[string]map[int32]kgo.EpochOffset{topic: moved})
}

// A start is the group's offset in a partition, before any replay or skip.
type start struct {
	kgo.EpochOffset
	former bool // it had one of a former topic
}

// settlePartition returns a partition's trail, and the offset to go on from. It takes nil for a trail that the commit lacks,
// and for bounds that it has to list if it needs them.
func (k *connection) settlePartition(ctx context.Context, p partition, from start, t *trail, listed bounds) (_ *trail, next int64, err error) {
	if next = from.Offset; t == nil {
		t = k.beginTrail(ctx, p, from)
	}
	t.epoch, t.since = from.Epoch, k.firstBreak()
	b, broke := k.breaks.FirstAfter(t.lastBreak)
	t.lastBreak = max(t.lastBreak, k.breaks.LastEnd())
	if listed == nil && broke {
		if listed, err = k.listBounds(ctx, p.topic); err != nil {
			return nil, 0, err
		}
	}
	has, known := listed[p.number]
	if !known && broke {
		return nil, 0, fmt.Errorf("the brokers don't list %s", p)
	} else if !known { // the first fetch checks the position
		return t, next, nil
	}
	// A fetch checks only its own position, so it misses a lost end once the group has gone back.
	kept, err := k.keptUntil(ctx, p, t, has)
	if err != nil {
		return nil, 0, err
	}
	whole := kept.Offset == t.furthest
	if !whole {
		if err := k.skipIfAllowed(endLost(p, kept.Offset)); err != nil {
			return nil, 0, err
		}
	}
	if broke {
		next = k.goBack(p, t, b, next, has, whole)
	}
	if next = min(next, kept.Offset); next < has.from && k.SkipDeleted {
		_ = k.skipIfAllowed(lossf("%s has the offsets from %d to %d, and the group's next was %d", p, has.from, has.to, next))
		if next = has.from; next > kept.Offset {
			kept.Epoch = -1
		}
	}
	if t.furthest, t.epoch = kept.Offset, kept.Epoch; !whole {
		t.restart(k.clusterTime(ctx), next)
	}
	return t, next, nil
}

// beginTrail is for a partition in which the group is new, or whose offset someone else has set.
func (k *connection) beginTrail(ctx context.Context, p partition, from start) *trail {
	t := &trail{lastBreak: k.breaks.LastEnd(), furthest: from.Offset, since: k.firstBreak()}
	if from.former {
		t.restart(k.clusterTime(ctx), from.Offset)
	}
	if len(k.breaks) > 0 && (from.Offset > 0 || from.former) {
		k.warnOfReplay(p, t, from.Offset, "the group's offset doesn't say whether it has gone back since the cluster's breaks")
	}
	return t
}

// keptUntil returns how far a partition still has the records that the group has consumed, with a leader epoch that checks that.
func (k *connection) keptUntil(ctx context.Context, p partition, t *trail, has span) (kgo.EpochOffset, error) {
	kept := kgo.EpochOffset{Epoch: t.epoch, Offset: t.furthest}
	if t.epoch >= 0 {
		ends, err := k.admin.OffsetForLeaderEpoch(ctx, kadm.OffsetForLeaderEpochRequest{p.topic: {p.number: t.epoch}})
		end, answered := ends[p.topic][p.number]
		if err := cmp.Or(err, end.Err); err != nil {
			return kept, fmt.Errorf("asking whether %s has lost its end: %w", p, err)
		} else if answered && end.EndOffset >= 0 && end.EndOffset < kept.Offset {
			return kgo.EpochOffset{Epoch: end.LeaderEpoch, Offset: end.EndOffset}, nil
		}
	}
	if kept.Offset > has.to { // and nothing tells where the new records begin
		kept = kgo.EpochOffset{Epoch: -1, Offset: has.from}
	}
	return kept, nil
}

func endLost(p partition, from int64) error {
	return lossf("the brokers have lost the records of %s from offset %d on", p, from)
}

// A span is the offsets from one up to another, which it doesn't include.
type span struct{ from, to int64 }

// bounds are what each partition of a topic has.
type bounds map[int32]span

func (k *connection) listBounds(ctx context.Context, topic string) (bounds, error) {
	starts, startErr := k.admin.ListStartOffsets(ctx, topic)
	ends, endErr := k.admin.ListEndOffsets(ctx, topic)
	all := bounds{}
	starts.Each(func(start kadm.ListedOffset) {
		all[start.Partition] = span{start.Offset, ends[topic][start.Partition].Offset}
	})
	return all, errors.Join(startErr, endErr, starts.Error(), ends.Error())
}

// outOfRange explains why a partition lacks the offset that was fetched.
func (k *connection) outOfRange(p partition) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.next[p] == 0 {
		return lossf("the first records of %s are deleted, and the group %s has no offset past them. "+
			"It is new or was stopped for too long, or release 0.4 ran it, which stored none for a quiet partition", p, k.Group)
	}
	return lossf("%s no longer has the group's next record", p)
}

// advance needs the lock. It fails if a replay meets a record that has taken the place of one which the group had consumed.
func (k *connection) advance(records []*kgo.Record) (holes []hole, _ error) {
	var next int64
	var t *trail
	for i, r := range records {
		p := partitionOf(r)
		if i == 0 || partitionOf(records[i-1]) != p {
			next, t = k.next[p], k.trails[p]
		}
		if r.Offset < t.furthest && r.LeaderEpoch > t.epoch && t.epoch >= 0 {
			return nil, endLost(p, r.Offset)
		}
		if r.Offset > next {
			holes = append(holes, hole{p, span{next, r.Offset}, k.fetches[p], t, t.furthest})
		}
		next = r.Offset + 1
		if i+1 == len(records) || partitionOf(records[i+1]) != p {
			k.next[p] = next
		}
	}
	return holes, nil
}
