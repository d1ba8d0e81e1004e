package kafka

import (
	"context"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Some brokers keep the offsets of a deleted topic, and give them to a new topic of the same name.
// So the metadata of each offset is a tag with its topic's id. An offset that an operator or release 0.5 committed has no tag.
const tagPrefix = "velocity-topic="

// tagOf returns nothing if the brokers give the topic no id.
func (k *connection) tagOf(topic string) string {
	if id := k.topics[nameSum(topic)]; id != 0 {
		return fmt.Sprint(tagPrefix, id)
	}
	return ""
}

func isTagged(offset kadm.OffsetResponse) bool { return strings.HasPrefix(offset.Metadata, tagPrefix) }

// isOfFormerTopic goes by an offset's tag. Without one, it goes by whether the group's note shows that the topic was remade.
func (k *connection) isOfFormerTopic(offset kadm.OffsetResponse, remade bool) bool {
	if tag := k.tagOf(offset.Topic); tag != "" && isTagged(offset) {
		return offset.Metadata != tag
	}
	return remade
}

// withTags returns a context whose commits are tagged.
func (k *connection) withTags(ctx context.Context) context.Context {
	return kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		for _, topic := range request.Topics {
			if tag := k.tagOf(topic.Topic); tag != "" {
				for i := range topic.Partitions {
					topic.Partitions[i].Metadata = &tag
				}
			}
		}
		return nil
	})
}
