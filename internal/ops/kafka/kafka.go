package kafka

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
)

const (
	commitEvery = time.Second
	// findPartitionsEvery is how long a partition that was added may go unread.
	findPartitionsEvery = 5 * time.Second
	// askWithin bounds a question to the brokers.
	askWithin = 10 * time.Second
	// fetchBytes is for each broker, and before records are unpacked.
	fetchBytes = 8 << 20
)

// Kafka says what to consume.
type Kafka struct {
	Brokers     []string
	Topics      []string
	Group       string
	DeadLetters string // the topic for bad records
	// SkipDeleted goes on with the records that are left, when Kafka may have deleted some that the group hasn't consumed.
	SkipDeleted bool
	// SessionTimeout is how long the group waits for a member that was killed.
	SessionTimeout time.Duration

	TLS  *tls.Config    // nil for none
	SASL sasl.Mechanism // likewise

	dial func(ctx context.Context, network, address string) (net.Conn, error) // nil but in tests
}

type partition struct {
	topic  string
	number int32
}

func (p partition) String() string { return fmt.Sprintf("partition %d of %s", p.number, p.topic) }

func partitionOf(r *kgo.Record) partition { return partition{r.Topic, r.Partition} }

// A connection is one member of a consumer group.
type connection struct {
	Kafka
	client  *kgo.Client
	admin   *kadm.Client
	letters *deadLetters
	topics  topicIDs // as they were at the start
	log     *slog.Logger
	stop    context.CancelCauseFunc // ends the consumer
	hangUp  context.CancelFunc      // fails the client's requests

	certificates *certificateWatch
	reached      *reachedBrokers

	latestMap func() *cluster.Map
	askClock  func(context.Context) (current.Clock, error)
	breaks    region.Breaks       // the cluster's, as they were at the start
	peeks     map[partition]*peek // the latest of each. Only poll uses them

	mu         sync.Mutex
	rebalances int
	lostIn     map[partition]int   // the last rebalance that took each away
	next       map[partition]int64 // the offset that should be polled next
	fetches    map[partition]int   // rises with each fetch that has records
	trails     map[partition]*trail
	clock      current.Clock  // the cluster's, as it last told it
	noted      cluster.Topics // by this member
	noteRoom   int            // how many ids the brokers take in a note
}

func (k *connection) clientOptions(more ...kgo.Opt) []kgo.Opt {
	if k.SASL != nil {
		more = append(more, kgo.SASL(k.SASL))
	}
	return append(more, kgo.ClientID("velocity"), kgo.DialTLSConfig(k.TLS), kgo.Dialer(k.dial), kgo.WithHooks(k.certificates),
		kgo.ConsumeResetOffset(kgo.NoResetOffset().AtStart()), kgo.FetchMaxBytes(fetchBytes),
		kgo.KeepControlRecords()) // a transaction's end has an offset too
}

// connect joins the group. It calls stop with any error that won't pass.
func connect(ctx context.Context, o *Options, past *memberships, stop context.CancelCauseFunc) (_ *connection, err error) {
	breaks, clock, err := awaitBreaks(ctx, o)
	if err != nil {
		return nil, err
	}
	seeds := past.reached.after(o.Brokers)
	connected, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	k := &connection{
		Kafka: o.Kafka, log: o.Log, stop: stop, hangUp: hangUp, latestMap: o.Live.Map, noteRoom: usualNoteRoom,
		certificates: &certificateWatch{seeds: len(seeds), distrusted: map[int32]bool{}}, reached: &past.reached,
		peeks: map[partition]*peek{}, lostIn: map[partition]int{}, next: map[partition]int64{}, fetches: map[partition]int{},
		trails: map[partition]*trail{}, breaks: breaks, clock: clock, askClock: o.Old.Clock,
	}
	k.client, err = kgo.NewClient(k.clientOptions(
		kgo.SeedBrokers(seeds...), kgo.WithHooks(k.reached, fetchCounter{k}),
		kgo.WithContext(k.withTags(connected)), kgo.MetadataMinAge(watchEvery/2), kgo.MetadataMaxAge(findPartitionsEvery),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.ConsumerGroup(o.Group), kgo.SessionTimeout(o.SessionTimeout), kgo.HeartbeatInterval(commitEvery),
		kgo.AutoCommitMarks(), kgo.AutoCommitInterval(commitEvery), kgo.AutoCommitCallback(k.committed),
		kgo.AdjustFetchOffsetsFn(k.takeOver),
		kgo.BlockRebalanceOnPoll(), kgo.OnPartitionsRevoked(k.handOver), kgo.OnPartitionsLost(k.forget),
	)...)
	if err != nil {
		hangUp()
		return nil, err
	}
	k.admin = kadm.NewClient(k.client)
	if past.joined {
		k.certificates.start(stop)
		err = k.reopenTopics(ctx)
	} else {
		err = k.checkOptions(ctx)
	}
	if err != nil {
		k.close()
		return nil, err
	}
	past.joined = true
	k.certificates.start(stop)
	k.client.AddConsumeTopics(o.Topics...)
	return k, nil
}

// poll waits for records. The batch may be empty.
func (k *connection) poll(ctx context.Context) (*batch, error) {
	fetches := k.client.PollRecords(ctx, batchRecords)
	k.mu.Lock()
	b := &batch{fetches.Records(), k.rebalances, make(chan struct{})}
	holes, err := k.advance(b.records)
	k.mu.Unlock()
	k.client.AllowRebalance()
	if err := cmp.Or(k.checkFetches(ctx, fetches), err); err != nil {
		return nil, err
	}
	return b, k.checkHoles(ctx, holes)
}

// checkFetches logs the errors that pass, and returns any other.
func (k *connection) checkFetches(ctx context.Context, fetches kgo.Fetches) error {
	failures := fetches.Errors()
	for _, e := range failures {
		p := partition{e.Topic, e.Partition}
		switch cut, wasCut := errors.AsType[*kgo.ErrDataLoss](e.Err); {
		case ctx.Err() != nil:
		case wasCut:
			return endLost(p, cut.ResetTo)
		case errors.Is(e.Err, kerr.OffsetOutOfRange):
			return k.outOfRange(p)
		case passes(e.Err):
			k.log.Warn("a fetch from Kafka failed", "topic", e.Topic, "partition", e.Partition, "error", e.Err)
		case e.Topic == "":
			return fmt.Errorf("joining the group %s: %w", k.Group, e.Err)
		default:
			return fmt.Errorf("reading the topic %s: %w", e.Topic, e.Err)
		}
	}
	if len(failures) > 0 && fetches.Empty() {
		return pause(ctx, retryPause)
	}
	return ctx.Err()
}

// passes reports whether a fetch's error may go away by itself. One that is neither Kafka's nor the network's is a damaged batch.
func passes(err error) bool {
	_, ofKafka := errors.AsType[*kerr.Error](err)
	_, ofSession := errors.AsType[*kgo.ErrGroupSession](err)
	_, ofNetwork := errors.AsType[net.Error](err)
	return !isRefusal(err) && (ofKafka || ofSession || ofNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF))
}

// mendedByJoining are the errors after which a member joins its group again, though Kafka doesn't call them retriable.
var mendedByJoining = []*kerr.Error{
	kerr.UnknownMemberID, kerr.IllegalGeneration, kerr.RebalanceInProgress, kerr.MemberIDRequired, kerr.GroupIDNotFound,
	kerr.FencedMemberEpoch, kerr.StaleMemberEpoch, kerr.UnknownServerError,
}

// isRefusal reports whether the brokers would answer the same until someone changes a setting.
func isRefusal(err error) bool {
	answer, ok := errors.AsType[*kerr.Error](err)
	return ok && !answer.Retriable && !slices.Contains(mendedByJoining, answer) || refusesCertificate(err)
}

// committed takes the reply to a periodic commit.
func (k *connection) committed(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, reply *kmsg.OffsetCommitResponse, err error) {
	if err = commitError(reply, err); isRefusal(err) {
		k.stop(fmt.Errorf("committing the offsets of the group %s: %w", k.Group, err))
	} else if err != nil && !errors.Is(err, context.Canceled) {
		k.log.Warn("a commit failed", "error", err)
	}
}

// commit stores offsets at once, even if they go back.
func (k *connection) commit(ctx context.Context, offsets map[string]map[int32]kgo.EpochOffset) (err error) {
	k.client.CommitOffsetsSync(ctx, offsets, func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, reply *kmsg.OffsetCommitResponse, failure error) {
		err = commitError(reply, failure)
	})
	return err
}

func commitError(reply *kmsg.OffsetCommitResponse, err error) error {
	if err != nil {
		return err
	}
	for _, topic := range reply.Topics {
		for _, p := range topic.Partitions {
			if err := kerr.ErrorForCode(p.ErrorCode); err != nil {
				return err
			}
		}
	}
	return nil
}

// mark lets a batch's offsets be committed, but for those of partitions that another member may have taken further since.
func (k *connection) mark(b *batch) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, r := range b.records {
		p := partitionOf(r)
		if isLast := i+1 == len(b.records) || partitionOf(b.records[i+1]) != p; isLast && k.lostIn[p] <= b.rebalances {
			next := kgo.EpochOffset{Epoch: r.LeaderEpoch, Offset: r.Offset + 1}
			if t := k.trails[p]; next.Offset < t.furthest {
				next.Epoch = t.epoch
			}
			k.client.MarkCommitOffsets(map[string]map[int32]kgo.EpochOffset{p.topic: {p.number: next}})
		}
	}
}

func (k *connection) handOver(ctx context.Context, client *kgo.Client, partitions map[string][]int32) {
	k.forget(ctx, client, partitions)
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	if err := client.CommitMarkedOffsets(k.withTags(ctx)); err != nil {
		k.log.Warn("the latest offsets weren't committed, so their records will come again", "error", err)
	}
}

func (k *connection) forget(_ context.Context, _ *kgo.Client, partitions map[string][]int32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.rebalances++
	for topic, numbers := range partitions {
		for _, number := range numbers {
			k.lostIn[partition{topic, number}] = k.rebalances
		}
	}
}

// lag returns how many records of each partition the whole group has yet to commit.
func (k *connection) lag(ctx context.Context) (map[partition]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	groups, err := k.admin.Lag(ctx, k.Group)
	lags, err := map[partition]int64{}, cmp.Or(err, groups.Error())
	for _, p := range groups[k.Group].Lag.Sorted() {
		if slices.Contains(k.Topics, p.Topic) {
			lags[partition{p.Topic, p.Partition}], err = p.Lag, cmp.Or(err, p.Err)
		}
	}
	return lags, err
}

// close leaves the group, which commits what is marked.
func (k *connection) close() {
	ctx, cancel := context.WithTimeout(context.Background(), askWithin)
	defer cancel()
	_ = k.client.LeaveGroupContext(ctx) // otherwise the session times out
	k.hangUp()
	k.client.Close()
	k.client.AllowRebalance() // Close polls once more, for which one of its own goroutines may be waiting
}
