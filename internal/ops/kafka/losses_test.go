package kafka_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/velocity/internal/testing/must"
)

// produceUnderOneKey puts payments of a card on one partition of a topic.
func (r *rig) produceUnderOneKey(to, card string, ids ...string) {
	for _, id := range ids {
		record := payment(card+id, card, 0)
		record.Topic, record.Key = to, []byte(card)
		r.produce(record)
	}
}

func (r *rig) deleteRecords(of string) {
	must.Get(r.admin.DeleteRecords(r.t.Context(), must.Get(r.admin.ListEndOffsets(r.t.Context(), of)).Offsets()))
}

func (r *rig) remake(name string) {
	must.Succeed(r.t, r.brokers.DeleteTopic(name))
	must.Succeed(r.t, r.brokers.CreateTopic(name, 1, nil))
	r.producer = r.kafkaClient()
	r.admin = kadm.NewClient(r.producer)
}

func (r *rig) awaitFailure(c consumer, phrase string) {
	r.t.Helper()
	r.await("the consumer's last words", func() bool { return strings.Contains(c.log(), "velocity: ") })
	if err := c.Wait(); c.ProcessState.ExitCode() != 1 || !strings.Contains(c.log(), phrase) {
		r.t.Errorf("want a failure with %q, got %v", phrase, err)
	}
}

// withOwnBrokers runs a subtest beside others on the same cluster.
func (r *rig) withOwnBrokers(t *testing.T, name string, test func(r *rig)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		own := &rig{Cluster: r.Cluster, t: t, velocity: r.velocity}
		own.startBrokers(nil)
		test(own)
	})
}

func TestEachLossStopsTheGroupUntilItIsSkippedOnce(t *testing.T) {
	t.Parallel()
	const one = "one-partition"
	shared := newRig(t, 1)
	for name, c := range map[string]struct {
		lose   func(r *rig, card string)
		phrase string
		left   int64
	}{
		"no record is left": {func(r *rig, card string) {
			r.produceUnderOneKey(one, card, "unread")
			r.deleteRecords(one)
		}, "no longer has the group's next record", 0},
		"the offsets have expired too": {func(r *rig, card string) {
			r.produceUnderOneKey(one, card, "unread")
			r.deleteRecords(one)
			r.produceUnderOneKey(one, card, "left")
			must.Get(r.admin.DeleteGroup(r.t.Context(), "g"))
		}, "is new or was stopped for too long", 1},
		"a partition that never had a record": {func(r *rig, card string) {
			must.Get(r.admin.UpdatePartitions(r.t.Context(), 2, one))
			unread := payment("unread", card, 0)
			unread.Topic, unread.Partition = one, 1
			must.Succeed(r.t, r.kafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner())).ProduceSync(r.t.Context(), unread).FirstErr())
			must.Succeed(r.t, r.brokers.DeleteRecords(one, 1, 1))
			r.admin = kadm.NewClient(r.kafkaClient())
		}, "partition 1 of " + one + " are deleted, and the group g has no offset past them. It is new or was stopped for too long, or release 0.4", 0},
		"compaction": {func(r *rig, card string) {
			r.produceUnderOneKey(one, card, "a", "b", "c")
			r.produceUnderOneKey(one, "another", "d")
			r.brokers.Compact()
		}, "compaction has deleted offset 1", 1},
		"the topic was made again": {func(r *rig, card string) {
			r.remake(one)
			r.produceUnderOneKey(one, card, "a", "b")
		}, "deleted and made again", 2},
	} {
		shared.withOwnBrokers(t, name, func(r *rig) {
			must.Succeed(r.t, r.brokers.CreateTopic(one, 1, map[string]string{"cleanup.policy": "compact,delete"}))
			first := payment(name+"first", name, 0) // under a key of its own
			first.Topic = one
			r.produce(first)
			r.consumeAll(one, "g")
			c.lose(r, name)
			for range 2 { // as when a service manager starts it again
				r.awaitFailure(r.start(one, "g"), c.phrase)
			}
			r.consumeAll(one, "g", "--skip-deleted")
			r.produceUnderOneKey(one, name, "last")
			r.consumeAll(one, "g")
			r.expect("card_auths_1h", name, 2+c.left)
		})
	}
}

func TestATruncatedPartitionStopsTheGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.produceUnderOneKey(topic, "c", "a", "b")
	r.consumeAll(topic, "g")
	r.brokers.ControlKey(kmsg.OffsetForLeaderEpoch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		r.brokers.KeepControl()
		reply := request.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
		for _, p := range request.(*kmsg.OffsetForLeaderEpochRequest).Topics[0].Partitions {
			reply.Topics = append(reply.Topics, kmsg.OffsetForLeaderEpochResponseTopic{
				Topic: topic, Partitions: []kmsg.OffsetForLeaderEpochResponseTopicPartition{{Partition: p.Partition, EndOffset: 1}},
			})
		}
		return reply, nil, true
	})
	r.awaitFailure(r.start(topic, "g"), "from offset 1 on")
	r.produceUnderOneKey(topic, "c", "c")
	r.consumeAll(topic, "g", "--skip-deleted")
	r.expect("card_auths_1h", "c", 3)
}

func TestAnErrorThatWontPassEndsARunningConsumer(t *testing.T) {
	t.Parallel()
	refuse := func(key kmsg.Key, err *kerr.Error) func(*rig) {
		return func(r *rig) {
			r.brokers.Fault(kfake.Fault{Keys: []kmsg.Key{key}, Err: err, Count: -1})
			r.produce(payment("later", "c", 0))
		}
	}
	shared := newRig(t, 1)
	for phrase, cause := range map[string]func(*rig){
		"deleted and made again":     func(r *rig) { r.remake(topic) },
		"there is no topic":          func(r *rig) { must.Succeed(r.t, r.brokers.DeleteTopic(topic)) },
		"TOPIC_AUTHORIZATION_FAILED": refuse(kmsg.Fetch, kerr.TopicAuthorizationFailed),
		"GROUP_AUTHORIZATION_FAILED": refuse(kmsg.OffsetCommit, kerr.GroupAuthorizationFailed),
	} {
		shared.withOwnBrokers(t, phrase, func(r *rig) {
			r.produce(payment("first", "c", 0))
			c := r.start(topic, "g")
			r.awaitCommits(topic, "g")
			cause(r)
			r.awaitFailure(c, phrase)
		})
	}
}

func TestAConsumerThatMaySkipFollowsANewTopicAndItsNewPartitions(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.produce(payment("first", "c", 0))
	c := r.start(topic, "g", "--skip-deleted")
	r.awaitCommits(topic, "g")
	r.remake(topic)
	r.produce(payment("second", "c", 0))
	r.awaitCommits(topic, "g")
	must.Get(r.admin.UpdatePartitions(t.Context(), 4, topic))
	r.producer = r.kafkaClient()
	r.admin = kadm.NewClient(r.producer)
	for id := range 10 {
		r.produce(payment(fmt.Sprint(id), "c", 0))
	}
	r.awaitCommits(topic, "g")
	r.stop(c)
	r.expect("card_auths_1h", "c", 12)
}
