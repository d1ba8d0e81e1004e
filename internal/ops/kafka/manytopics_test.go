package kafka_test

import (
	"fmt"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/velocity/internal/testing/must"
)

// limitMetadata acts as the brokers' offset.metadata.max.bytes does.
func (r *rig) limitMetadata(size int) {
	r.brokers.ControlKey(kmsg.OffsetCommit.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		r.brokers.KeepControl()
		for _, t := range request.(*kmsg.OffsetCommitRequest).Topics {
			if note := t.Partitions[0].Metadata; note != nil && len(*note) > size {
				reply := request.ResponseKind().(*kmsg.OffsetCommitResponse)
				reply.Topics = []kmsg.OffsetCommitResponseTopic{{
					Topic: t.Topic, TopicID: t.TopicID,
					Partitions: []kmsg.OffsetCommitResponseTopicPartition{{ErrorCode: kerr.OffsetMetadataTooLarge.Code}},
				}}
				return reply, nil, true
			}
		}
		return nil, nil, false
	})
}

func TestAGroupMayReadMoreTopicsThanItsNoteHolds(t *testing.T) {
	t.Parallel()
	for _, limit := range []int{4096, 1024} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			r, topics := newRig(t, 1), make([]string, 200)
			r.limitMetadata(limit)
			for i := range topics {
				topics[i] = fmt.Sprint("shop-", i)
				must.Succeed(t, r.brokers.CreateTopic(topics[i], 1, nil))
			}
			r.produceUnderOneKey(topics[0], "c", "first")
			c := r.start(strings.Join(topics, ","), "g")
			r.awaitCommits(topics[0], "g")
			r.stop(c)
			r.produceUnderOneKey(topic, "c", "second")
			r.consumeAll(topic, "g")
			r.expect("card_auths_1h", "c", 2)
			if r.note()[crc32.ChecksumIEEE([]byte(topic))] == 0 {
				t.Error("the former topics have left no room for the present one")
			}
		})
	}
}
