package kafka_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/velocity/internal/testing/must"
)

// transact puts a payment on each of a topic's first partitions, in one transaction.
func (r *rig) transact(to, card string, partitions int32, end kgo.TransactionEndTry) {
	producer := r.kafkaClient(kgo.TransactionalID("t"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	var records []*kgo.Record
	for number := range partitions {
		record := payment(fmt.Sprint(card, number, end), card, 0)
		record.Topic, record.Partition = to, number
		records = append(records, record)
	}
	must.Succeed(r.t, producer.BeginTransaction())
	must.Succeed(r.t, producer.ProduceSync(r.t.Context(), records...).FirstErr())
	must.Succeed(r.t, producer.EndTransaction(r.t.Context(), end))
}

// onUncommittedFetch lets a function see each fetch without isolation, and answer it unless it returns nil.
func (r *rig) onUncommittedFetch(answer func(*kmsg.FetchRequest) kmsg.Response) {
	r.brokers.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (reply kmsg.Response, _ error, answered bool) {
		r.brokers.KeepControl()
		if fetch := request.(*kmsg.FetchRequest); fetch.IsolationLevel == 0 {
			reply = answer(fetch)
		}
		return reply, nil, reply != nil
	})
}

func TestAnAbortedTransactionHoldsNothingUp(t *testing.T) {
	t.Parallel()
	shared := newRig(t, 1)
	shared.withOwnBrokers(t, "the seed is gone", func(r *rig) {
		r.start(topic, "g")
		r.transact(topic, "first", 6, kgo.TryCommit)
		r.awaitCommits(topic, "g")
		seeds := int32(len(r.brokers.ListenAddrs()))
		_, _, err := r.brokers.AddNode(seeds, 0)
		must.Succeed(r.t, err)
		must.Succeed(r.t, r.brokers.MoveTopicPartition(topic, 0, seeds))
		r.transact(topic, "on the new broker", 1, kgo.TryCommit)
		r.awaitCommits(topic, "g")
		for seed := range seeds {
			must.Succeed(r.t, r.brokers.RemoveNode(seed))
		}
		r.transact(topic, "seedless", 6, kgo.TryAbort)
		r.transact(topic, "seedless", 6, kgo.TryCommit)
		r.awaitCommits(topic, "g")
		r.expect("card_auths_1h", "seedless", 6)
	})
	shared.withOwnBrokers(t, "partitions share fetches", func(r *rig) {
		const wide, partitions = "wide", 64
		must.Succeed(r.t, r.brokers.CreateTopic(wide, partitions, nil))
		r.transact(wide, wide, partitions, kgo.TryAbort)
		r.transact(wide, wide, partitions, kgo.TryCommit)
		var fetches atomic.Int64
		r.onUncommittedFetch(func(*kmsg.FetchRequest) kmsg.Response { fetches.Add(1); return nil })
		r.consumeAll(wide, "g")
		r.expect("card_auths_1h", wide, partitions)
		if fetches.Load() > partitions/2 {
			r.t.Errorf("%d fetches checked one transaction", fetches.Load())
		}
	})
	shared.withOwnBrokers(t, "its partition loses its end", func(r *rig) {
		var cut atomic.Bool
		r.onUncommittedFetch(func(fetch *kmsg.FetchRequest) kmsg.Response {
			cut.Store(true)
			return fetch.ResponseKind()
		})
		r.brokers.ControlKey(kmsg.ListOffsets.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
			r.brokers.KeepControl()
			reply := request.ResponseKind().(*kmsg.ListOffsetsResponse)
			reply.Topics = []kmsg.ListOffsetsResponseTopic{{Topic: topic}}
			for _, p := range request.(*kmsg.ListOffsetsRequest).Topics[0].Partitions {
				reply.Topics[0].Partitions = append(reply.Topics[0].Partitions, kmsg.ListOffsetsResponseTopicPartition{Partition: p.Partition})
			}
			return reply, nil, cut.Load()
		})
		r.transact(topic, "cut", 1, kgo.TryAbort)
		r.awaitFailure(r.start(topic, "g"), "from offset 0 on")
	})
	shared.withOwnBrokers(t, "its partition loses its leader", func(r *rig) {
		r.start(topic, "g")
		r.transact(topic, "led", 6, kgo.TryCommit)
		r.awaitCommits(topic, "g")
		var leaderless, mended atomic.Bool
		r.hideLeaderWhile(&leaderless)
		r.onUncommittedFetch(func(fetch *kmsg.FetchRequest) kmsg.Response {
			if mended.Load() {
				return nil
			}
			leaderless.Store(true)
			return fetch.ResponseKind()
		})
		r.transact(topic, "leaderless", 1, kgo.TryAbort)
		r.await("the check of the hole", leaderless.Load)
		other := payment("on another partition", "leaderless", 0)
		other.Partition = 1
		must.Succeed(r.t, r.kafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner())).ProduceSync(r.t.Context(), other).FirstErr())
		r.await("the other partition's commit", func() bool {
			committed, _ := r.admin.FetchOffsets(r.t.Context(), "g")
			commit, _ := committed.Lookup(topic, other.Partition)
			return commit.At > other.Offset
		})
		mended.Store(true)
		leaderless.Store(false)
		r.transact(topic, "leaderless", 1, kgo.TryCommit)
		r.admin = kadm.NewClient(r.kafkaClient())
		r.awaitCommits(topic, "g")
		r.expect("card_auths_1h", "leaderless", 2)
	})
}

// hideLeaderWhile has the brokers say that the topic's partition 0 has none.
func (r *rig) hideLeaderWhile(hidden *atomic.Bool) {
	all := must.Get(kmsg.NewPtrMetadataRequest().RequestWith(r.t.Context(), r.kafkaClient()))
	for _, listed := range all.Topics {
		for i, p := range listed.Partitions {
			if *listed.Topic == topic && p.Partition == 0 {
				listed.Partitions[i].Leader, listed.Partitions[i].ErrorCode = -1, kerr.LeaderNotAvailable.Code
			}
		}
	}
	r.brokers.ControlKey(kmsg.Metadata.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		r.brokers.KeepControl()
		reply := *all
		reply.Topics = slices.DeleteFunc(slices.Clone(all.Topics), func(listed kmsg.MetadataResponseTopic) bool {
			return !slices.ContainsFunc(request.(*kmsg.MetadataRequest).Topics, func(asked kmsg.MetadataRequestTopic) bool {
				return asked.TopicID == listed.TopicID || asked.Topic != nil && *asked.Topic == *listed.Topic
			})
		})
		return &reply, nil, hidden.Load()
	})
}
