package kafka_test

import (
	"fmt"
	"hash/crc32"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func (r *rig) produceOnEach(id string) {
	r.producer = r.kafkaClient(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	r.admin = kadm.NewClient(r.producer)
	for number := range int32(len(r.brokers.PartitionInfos(topic))) {
		record := payment(fmt.Sprint(id, number), "c", 0)
		record.Partition = number
		r.produce(record)
	}
}

// consumeAndRemake consumes one record of each partition, and makes the topic again. It returns the former offsets.
func (r *rig) consumeAndRemake(partitions int32) kadm.Offsets {
	r.produceOnEach("first")
	r.consumeAll(topic, "g")
	former := must.Get(r.admin.FetchOffsets(r.t.Context(), "g")).Offsets()
	must.Succeed(r.t, r.brokers.DeleteTopic(topic))
	must.Succeed(r.t, r.brokers.CreateTopic(topic, partitions, nil))
	r.produceOnEach("second")
	r.produceOnEach("third")
	return kadm.Offsets{topic: former[topic]}
}

// keep plays brokers that keep a deleted topic's offsets.
func (r *rig) keep(former kadm.Offsets) {
	must.Succeed(r.t, r.admin.CommitAllOffsets(r.t.Context(), "g", former))
}

// idleMember reads the remade topic, and commits nothing. A consumer then gets only half of the partitions.
func (r *rig) idleMember() *kgo.Client {
	idle := r.kafkaClient(kgo.ConsumerGroup("g"), kgo.ConsumeTopics(topic), kgo.DisableAutoCommit(), kgo.HeartbeatInterval(time.Second/4))
	for atEnd := 0; atEnd < 6; {
		idle.PollFetches(r.t.Context()).EachRecord(func(record *kgo.Record) {
			if record.Offset == 1 {
				atEnd++
			}
		})
	}
	return idle
}

// holdNext makes the next request of a kind wait until it is released.
func (r *rig) holdNext(kind kmsg.Key) (held func() bool, release func()) {
	var taken atomic.Bool
	released := make(chan struct{})
	r.brokers.ControlKey(kind.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		if taken.CompareAndSwap(false, true) {
			r.brokers.SleepControl(func() { <-released })
		}
		return nil, nil, false
	})
	release = sync.OnceFunc(func() { close(released) })
	r.t.Cleanup(release)
	return taken.Load, release
}

func TestNoMemberHeedsTheOffsetsOfAFormerTopic(t *testing.T) {
	t.Parallel()
	for _, tags := range []bool{true, false} {
		t.Run(fmt.Sprint("tags=", tags), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			former := r.consumeAndRemake(6)
			if !tags {
				former = untagged(former)
			}
			r.keep(former)
			note, idle := r.note(), r.idleMember()
			c := r.start(topic, "g", "--skip-deleted")
			r.await("the new topic's id", func() bool { return !maps.Equal(r.note(), note) })
			idle.Close()
			r.awaitCommits(topic, "g")
			r.stop(c)
			r.expect("card_auths_1h", "c", 18)
		})
	}
}

// overtake has another member note the remade topic and commit its own partitions, while a request of the consumer waits.
// It returns an error if those offsets then go back.
func (r *rig) overtake(slow kmsg.Key) error {
	ctx, faster := r.t.Context(), r.idleMember()
	held, release := r.holdNext(slow)
	c := r.start(topic, "g", "--skip-deleted", "--session-timeout", "1m")
	r.await("the slow request", held)

	id := must.Get(r.admin.ListTopics(ctx, topic))[topic].ID
	withNote := kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		request.Topics[0].Partitions[0].Metadata = new(fmt.Sprintf(`{"%d":%d}`, crc32.ChecksumIEEE([]byte(topic)), crc32.ChecksumIEEE(id[:])))
		return nil
	})
	must.Succeed(r.t, faster.CommitRecords(withNote, &kgo.Record{Topic: "g.dead-letters", Offset: -1, LeaderEpoch: -1}))
	theirs := faster.UncommittedOffsets()[topic]
	must.Succeed(r.t, faster.CommitUncommittedOffsets(ctx))
	release()

	r.await("the consumer's own commits", func() bool {
		offsets := must.Get(r.admin.FetchOffsets(ctx, "g"))[topic]
		for number := range int32(6) {
			if _, other := theirs[number]; !other && offsets[number].At != 2 {
				return false
			}
		}
		return true
	})
	r.stop(c)
	if lag := r.uncommitted(topic, "g"); lag != 0 {
		return fmt.Errorf("the offsets went back by %d records", lag)
	}
	return nil
}

func TestASlowerMemberLeavesTheOthersOffsets(t *testing.T) {
	t.Parallel()
	for _, slow := range []kmsg.Key{kmsg.ListOffsets, kmsg.OffsetCommit} {
		t.Run(slow.Name(), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			if former := r.consumeAndRemake(6); slow == kmsg.ListOffsets {
				r.keep(former)
			}
			must.Succeed(t, r.overtake(slow))
		})
	}
}

func TestKeptOffsetsNeedNoResetThatCouldRewindAnotherMembers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.keep(r.consumeAndRemake(6))
	must.Succeed(t, r.overtake(kmsg.OffsetCommit))
}

func TestAPartitionThatARemadeTopicGainsIgnoresItsFormerOffset(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	former := r.consumeAndRemake(5)
	r.consumeAll(topic, "g", "--skip-deleted")
	must.Succeed(t, must.Get(r.admin.UpdatePartitions(t.Context(), 6, topic)).Error())
	r.produceOnEach("fourth")
	r.produceOnEach("fifth")
	r.keep(kadm.Offsets{topic: {5: former[topic][5]}})
	r.consumeAll(topic, "g")
	r.expect("card_auths_1h", "c", 28)
}

// untagged returns offsets as release 0.5 commits them, with its member's id.
func untagged(offsets kadm.Offsets) (plain kadm.Offsets) {
	offsets.Each(func(o kadm.Offset) {
		o.Metadata = "velocity-5f7c"
		plain.Add(o)
	})
	return plain
}

func TestAnOffsetWithoutATagIsHeededAndTagged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.produceOnEach("first")
	r.keep(untagged(must.Get(r.admin.ListEndOffsets(t.Context(), topic)).Offsets()))
	c := r.start(topic, "g")
	r.await("a tag on each idle partition", func() bool {
		tagged := 0
		must.Get(r.admin.FetchOffsets(t.Context(), "g")).Each(func(o kadm.OffsetResponse) {
			if strings.HasPrefix(o.Metadata, "velocity-topic=") {
				tagged++
			}
		})
		return tagged == 6
	})
	r.produceOnEach("second")
	r.awaitCommits(topic, "g")
	r.stop(c)
	r.expect("card_auths_1h", "c", 6)
}

// Each turn deletes what was consumed, so a consumer that didn't heed the other's offsets would exit.
func TestConsumersOfTheLastReleaseAndThisGoOnFromEachOthersOffsets(t *testing.T) {
	t.Parallel()
	last, this := devtest.LastRelease.Binary(t), devtest.Binary(t)
	r := newRigOf(t, devcluster.Options{Nodes: 1, Binary: last})
	for turn, binary := range []string{last, this, last, this} {
		r.produceOnEach(fmt.Sprint("turn", turn, "-"))
		c := r.startBinary(binary, topic, "g")
		r.awaitCommits(topic, "g")
		r.stop(c)
		ends := must.Get(r.admin.ListEndOffsets(t.Context(), topic)).Offsets()
		must.Succeed(t, must.Get(r.admin.DeleteRecords(t.Context(), ends)).Error())
	}
	r.expect("card_auths_1h", "c", 24)
}
