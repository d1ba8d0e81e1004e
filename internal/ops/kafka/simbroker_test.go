//go:build synctests

package kafka

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const simTopic, simPartitions = "payments", 2

// The kinds of a simulated record.
const (
	sound = iota
	malformed
	aborted
	abortMarker
)

// A simRecord is remembered for good, whatever becomes of it.
type simRecord struct {
	kind      int
	id, value string
	partition int32
	offset    int64
	epoch     int32
	deletedAt time.Time // by Kafka, or zero
	cutOff    bool      // its offset was in an end that the brokers lost
	unseen    bool      // and that was before the group had committed it, which no consumer can notice
}

// A simLog is one partition. It has the records from start up to end that compaction has left.
type simLog struct {
	records     []*simRecord
	start, end  int64
	epochStarts []int64 // by leader epoch
}

func (l *simLog) epoch() int32 { return int32(len(l.epochStarts) - 1) }

func (l *simLog) delete(goes func(*simRecord) bool) {
	l.records = slices.DeleteFunc(l.records, func(r *simRecord) bool {
		if goes(r) {
			r.deletedAt = time.Now()
		}
		return !r.deletedAt.IsZero()
	})
}

// simBrokers serve one topic's records themselves, since kfake can't lose a partition's end. It runs the group and the other topics.
type simBrokers struct {
	*kfake.Cluster
	topicID [16]byte

	mu     sync.Mutex
	random *rand.Rand
	logs   [simPartitions]simLog
	// compactsAfterPeeks has a partition compacted now and then, just after it was read without isolation.
	compactsAfterPeeks bool
}

func (b *simBrokers) serve() {
	b.topicID = b.TopicInfo(simTopic).TopicID
	for i := range b.logs {
		b.logs[i].epochStarts = []int64{0}
	}
	for key, answer := range map[kmsg.Key]func(kmsg.Request) kmsg.Response{
		kmsg.Fetch: b.fetch, kmsg.ListOffsets: b.listOffsets, kmsg.OffsetForLeaderEpoch: b.epochEnds,
	} {
		b.ControlKey(key.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
			b.KeepControl()
			reply := answer(request)
			return reply, nil, reply != nil
		})
	}
}

// compact needs the lock. It keeps the last record, as Kafka does.
func (b *simBrokers) compact(l *simLog) {
	l.delete(func(r *simRecord) bool { return r.kind == sound && r.offset+1 < l.end && b.random.IntN(6) == 0 })
}

func (b *simBrokers) fetch(asked kmsg.Request) kmsg.Response {
	request, reply := asked.(*kmsg.FetchRequest), asked.ResponseKind().(*kmsg.FetchResponse)
	if len(request.Topics) == 0 || request.Topics[0].TopicID != b.topicID {
		return nil
	}
	b.SleepControl(func() { time.Sleep(400 * time.Millisecond) })
	b.mu.Lock()
	defer b.mu.Unlock()
	reply.Topics = []kmsg.FetchResponseTopic{{TopicID: b.topicID}}
	for _, p := range request.Topics[0].Partitions {
		l, answer := &b.logs[p.Partition], kmsg.NewFetchResponseTopicPartition()
		answer.Partition, answer.LogStartOffset, answer.HighWatermark, answer.LastStableOffset = p.Partition, l.start, l.end, l.end
		switch {
		case p.CurrentLeaderEpoch != l.epoch():
			answer.ErrorCode = kerr.FencedLeaderEpoch.Code
		case p.FetchOffset < l.start || p.FetchOffset > l.end:
			answer.ErrorCode = kerr.OffsetOutOfRange.Code
		default:
			b.fill(&answer, l, p.FetchOffset, request.IsolationLevel == 0)
		}
		reply.Topics[0].Partitions = append(reply.Topics[0].Partitions, answer)
	}
	return reply
}

func (b *simBrokers) fill(answer *kmsg.FetchResponseTopicPartition, l *simLog, from int64, peeks bool) {
	room := 1 + b.random.IntN(map[bool]int{false: 4, true: 20}[peeks])
	for _, r := range l.records {
		if r.offset < from || room == 0 {
			continue
		}
		answer.RecordBatches, room = append(answer.RecordBatches, r.batch()...), room-1
		if r.kind == aborted && !peeks {
			answer.AbortedTransactions = append(answer.AbortedTransactions,
				kmsg.FetchResponseTopicPartitionAbortedTransaction{ProducerID: r.offset, FirstOffset: r.offset})
		}
	}
	if peeks && b.compactsAfterPeeks && b.random.IntN(3) == 0 {
		b.compact(l)
	}
}

// batch encodes a record as a batch of its own. A transaction's producer is named by its first offset.
func (r *simRecord) batch() []byte {
	const transactional, control, lengthEnd, crcEnd = 1 << 4, 1 << 5, 12, 21
	record := kmsg.Record{Value: []byte(r.value)}
	batch := kmsg.RecordBatch{FirstOffset: r.offset, PartitionLeaderEpoch: r.epoch, Magic: 2, ProducerID: -1, NumRecords: 1}
	switch r.kind {
	case aborted:
		batch.Attributes, batch.ProducerID = transactional, r.offset
	case abortMarker:
		batch.Attributes, batch.ProducerID, record.Key = transactional|control, r.offset-1, make([]byte, 4)
	}
	record.Length = int32(len(record.AppendTo(nil)) - 1)
	batch.Records = record.AppendTo(nil)
	raw := batch.AppendTo(nil)
	batch.Length, batch.CRC = int32(len(raw)-lengthEnd), int32(crc32.Checksum(raw[crcEnd:], crc32.MakeTable(crc32.Castagnoli)))
	return batch.AppendTo(nil)
}

func (b *simBrokers) listOffsets(asked kmsg.Request) kmsg.Response {
	const earliest = -2
	b.mu.Lock()
	defer b.mu.Unlock()
	reply := asked.ResponseKind().(*kmsg.ListOffsetsResponse)
	for _, topic := range asked.(*kmsg.ListOffsetsRequest).Topics {
		if topic.Topic != simTopic {
			return nil
		}
		answers := kmsg.ListOffsetsResponseTopic{Topic: simTopic}
		for _, p := range topic.Partitions {
			l := &b.logs[p.Partition]
			answers.Partitions = append(answers.Partitions, kmsg.ListOffsetsResponseTopicPartition{
				Partition: p.Partition, LeaderEpoch: -1, Offset: map[bool]int64{true: l.start, false: l.end}[p.Timestamp == earliest],
			})
		}
		reply.Topics = append(reply.Topics, answers)
	}
	return reply
}

// epochEnds gives the latest epoch that the log has, up to the one that was asked for, and where the next begins.
func (b *simBrokers) epochEnds(asked kmsg.Request) kmsg.Response {
	b.mu.Lock()
	defer b.mu.Unlock()
	reply := asked.ResponseKind().(*kmsg.OffsetForLeaderEpochResponse)
	reply.Topics = []kmsg.OffsetForLeaderEpochResponseTopic{{Topic: simTopic}}
	for _, p := range asked.(*kmsg.OffsetForLeaderEpochRequest).Topics[0].Partitions {
		l := &b.logs[p.Partition]
		answer := kmsg.OffsetForLeaderEpochResponseTopicPartition{Partition: p.Partition, LeaderEpoch: p.LeaderEpoch}
		answer.EndOffset = slices.Min(append(slices.Clone(l.epochStarts[p.LeaderEpoch+1:]), l.end))
		for answer.LeaderEpoch > 0 && l.epochStarts[answer.LeaderEpoch] > answer.EndOffset {
			answer.LeaderEpoch--
		}
		reply.Topics[0].Partitions = append(reply.Topics[0].Partitions, answer)
	}
	return reply
}
