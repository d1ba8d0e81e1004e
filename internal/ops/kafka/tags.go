package kafka

import (
	"context"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// The metadata of each offset is a tag with its topic's id, a space, and its partition's trail.
// The id is there because some brokers keep the offsets of a deleted topic, and give them to a new topic of the same name.
// It is 0 if the brokers give none. An offset that an operator or release 0.5 committed has no tag.
const tagPrefix = "velocity-topic="

// topicTag returns the start of a topic's tags.
func (k *connection) topicTag(topic string) string {
	return fmt.Sprint(tagPrefix, k.topics[nameSum(topic)], " ")
}

func namesItsTopic(offset kadm.OffsetResponse) bool {
	return strings.HasPrefix(offset.Metadata, tagPrefix) && !strings.HasPrefix(offset.Metadata, tagPrefix+"0 ")
}

// isOfFormerTopic goes by an offset's tag. Without one, it goes by whether the group's note shows that the topic was remade.
func (k *connection) isOfFormerTopic(offset kadm.OffsetResponse, remade bool) bool {
	if k.topics[nameSum(offset.Topic)] != 0 && namesItsTopic(offset) {
		return !strings.HasPrefix(offset.Metadata, k.topicTag(offset.Topic))
	}
	return remade
}

// trailIn returns nil if an offset has no trail of the present topic.
func (k *connection) trailIn(offset kadm.OffsetResponse) *trail {
	if text, tagged := strings.CutPrefix(offset.Metadata, k.topicTag(offset.Topic)); tagged {
		return parseTrail(text)
	}
	return nil
}

// withTags returns a context whose commits are tagged.
func (k *connection) withTags(ctx context.Context) context.Context {
	return kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		now := k.clusterTime(ctx) // which is after the commit's records were acknowledged
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, topic := range request.Topics {
			for i, commit := range topic.Partitions {
				t := k.trails[partition{topic.Topic, commit.Partition}]
				if t == nil { // another member's, in a topic that was made again
					t = &trail{lastBreak: k.breaks.LastEnd()}
					t.restart(now, commit.Offset)
				}
				t.reach(now, commit.Offset, commit.LeaderEpoch)
				topic.Partitions[i].Metadata = new(k.topicTag(topic.Topic) + t.String())
			}
		}
		return nil
	})
}
