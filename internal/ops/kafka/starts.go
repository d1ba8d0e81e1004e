package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/internal/model/region"
)

// A start is where a member goes on in a partition that it takes over.
type start struct {
	partition
	*trail
	next   int64
	former bool          // the group's offset was of a former topic
	broke  *region.Break // the first that the group has yet to go back for, or nil
}

// startIn goes by the offset that the partition was assigned with, and by the group's latest commits. now is the cluster's time.
func (k *connection) startIn(p partition, assigned kgo.EpochOffset, latest kadm.OffsetResponses, remade bool, now int64) *start {
	commit, found := latest.Lookup(p.topic, p.number)
	s, epoch := &start{partition: p, next: max(assigned.Offset, 0), former: k.isOfFormerTopic(commit, remade)}, assigned.Epoch
	if s.former {
		s.next, epoch, commit.Metadata = 0, -1, ""
	} else if found && commit.Err == nil && commit.At >= 0 && commit.At < s.next { // another member has just reset it
		s.next, epoch = commit.At, commit.LeaderEpoch
	}
	if s.trail = k.trailIn(commit); s.trail == nil {
		k.beginTrail(s, now)
	} else if s.lacksEpoch {
		epoch = -1
	}
	if b, broke := k.breaks.FirstAfter(s.lastBreak); broke {
		s.broke, s.lastBreak = &b, k.breaks.LastEnd()
	}
	s.epoch, s.since = epoch, k.firstBreak()
	return s
}

// beginTrail is for a partition in which the group is new, or whose offset someone else has set.
func (k *connection) beginTrail(s *start, now int64) {
	s.trail = &trail{lastBreak: k.breaks.LastEnd(), furthest: s.next, since: k.firstBreak()}
	if s.former {
		s.restart(now, s.next)
	}
	if len(k.breaks) > 0 && (s.next > 0 || s.former) {
		k.warnOfReplay(s.partition, s.trail, s.next, "the group's offset doesn't say whether it has gone back since the cluster's breaks")
	}
}

// checkStarts moves those of one topic that have to go back for a break, or may skip a loss. It takes nil for bounds that weren't listed.
// A fetch checks only its own position, so it would miss a lost end after that.
func (k *connection) checkStarts(ctx context.Context, topic string, starts map[int32]*start, listed bounds, now int64) (err error) {
	var moving []*start
	var epochs kadm.OffsetForLeaderEpochRequest
	for number, s := range starts {
		if s.broke == nil && !k.SkipDeleted {
			continue
		} else if moving = append(moving, s); s.epoch >= 0 {
			epochs.Add(topic, number, s.epoch)
		}
	}
	if listed == nil && moving != nil {
		listed, err = k.listBounds(ctx, topic)
	}
	var ends kadm.OffsetsForLeaderEpochs
	if epochs != nil && err == nil {
		ends, err = k.admin.OffsetForLeaderEpoch(ctx, epochs)
	}
	for _, s := range moving {
		has, known := listed[s.number]
		end, answered := ends[topic][s.number]
		if err == nil && !known {
			err = errors.New("the brokers don't list it")
		}
		if err := cmp.Or(err, end.Err); err != nil {
			return fmt.Errorf("asking what %s still has: %w", s.partition, err)
		}
		kept := kgo.EpochOffset{Epoch: s.epoch, Offset: s.furthest}
		if answered && end.EndOffset >= 0 && end.EndOffset < s.furthest {
			kept = kgo.EpochOffset{Epoch: end.LeaderEpoch, Offset: end.EndOffset}
		} else if s.furthest > has.to { // and nothing tells where the new records begin
			kept = kgo.EpochOffset{Epoch: -1, Offset: has.from}
		}
		if err := k.move(s, has, kept, now); err != nil {
			return err
		}
	}
	return nil
}

// move is given how far the partition still has the records that the group has consumed, with a leader epoch that checks that.
func (k *connection) move(s *start, has span, kept kgo.EpochOffset, now int64) error {
	whole := kept.Offset == s.furthest
	if !whole {
		if err := k.skipIfAllowed(endLost(s.partition, kept.Offset)); err != nil {
			return err
		}
	}
	if s.broke != nil {
		k.goBack(s, has, whole)
	}
	if s.next = min(s.next, kept.Offset); s.next < has.from && k.SkipDeleted {
		_ = k.skipIfAllowed(lossf("%s has the offsets from %d to %d, and the group's next was %d", s.partition, has.from, has.to, s.next))
		if s.next = has.from; s.next > kept.Offset {
			kept.Epoch = -1
		}
	}
	if s.furthest, s.epoch = kept.Offset, kept.Epoch; !whole {
		s.restart(now, s.next)
	}
	return nil
}

func endLost(p partition, from int64) error {
	return lossf("the brokers have lost the records of %s from offset %d on", p, from)
}
