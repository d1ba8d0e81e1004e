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
func (k *connection) settleTopic(
	ctx context.Context, topic string, positions map[int32]kgo.Offset, bounds bounds, latest kadm.OffsetResponses, remade bool,
) error {
	moved := map[int32]kgo.EpochOffset{}
	for number, has := range bounds {
		_, own := positions[number]
		if commit, kept := latest.Lookup(topic, number); remade && !own && kept && !namesItsTopic(commit) && commit.At != has.from {
			moved[number] = kgo.EpochOffset{Epoch: -1, Offset: has.from}
		}
	}
	starts, now := map[int32]*start{}, k.clusterTime(ctx)
	for number, committed := range positions {
		starts[number] = k.startIn(partition{topic, number}, committed.EpochOffset(), latest, remade, now)
	}
	if err := k.checkStarts(ctx, topic, starts, bounds, now); err != nil {
		return err
	}
	for number, s := range starts {
		if moved[number] = (kgo.EpochOffset{Epoch: s.epoch, Offset: s.next}); moved[number] != positions[number].EpochOffset() || s.former {
			positions[number] = kgo.NoResetOffset().At(s.next).WithEpoch(s.epoch)
		}
		k.mu.Lock()
		k.next[s.partition], k.trails[s.partition] = s.next, s.trail
		k.mu.Unlock()
	}
	return k.commit(k.withTags(ctx), map[string]map[int32]kgo.EpochOffset{topic: moved})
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
