//go:build synctests

// The tag gives franz-go locks that package synctest can wait on.

package kafka

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 200, "how many to run")
)

// Real consumers run in simulated time, through faults of the cluster, of Kafka and of their own. In the end each record is counted
// or set aside, or a consumer has said that it may be lost. A seed chooses the faults, but not the order of goroutines.
func TestNoRecordIsSteppedOverWithoutAWord(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed)
				defer w.close()
				w.suffer()
				w.settle()
				w.check()
			})
		})
	}
}

// A word is a consumer's warning that some of a partition's records are lost, or with since that the cluster may lack them.
type word struct {
	at        time.Time
	partition int32
	since     *int64
}

// A world has a cluster, brokers, and an operator who runs consumers.
type world struct {
	t       *testing.T
	random  *rand.Rand
	network kfake.VirtualNetwork
	brokers *simBrokers
	client  *kgo.Client
	cluster *simCluster
	members [2]*member
	records []*simRecord
	handSet [simPartitions]bool

	mu      sync.Mutex
	words   []word
	history []string
	// reachable ends, by cutOff, when the consumers lose the brokers.
	reachable context.Context
	cutOff    context.CancelFunc
}

func newWorld(t *testing.T, seed uint64) *world {
	time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))) // a consumer takes an event of 2000 for one in seconds
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	w.cluster = &simCluster{defs: featurefile.Reference(), stored: map[string]int64{}, lost: map[string]rollback{}}
	w.cluster.ahead = []time.Duration{0, 0, time.Minute, -time.Minute}[w.random.IntN(4)]
	w.brokers = &simBrokers{random: rand.New(rand.NewPCG(seed, 1)), compactsAfterPeeks: w.random.IntN(5) == 0}
	w.brokers.Cluster = must.Get(kfake.NewCluster(kfake.NumBrokers(1), kfake.Ports(9092), kfake.ListenFn(w.network.Listen),
		kfake.SeedTopics(simPartitions, simTopic), kfake.GroupMinSessionTimeout(time.Second)))
	w.brokers.serve()
	w.reconnect()
	w.client = must.Get(kgo.NewClient(kgo.SeedBrokers(w.brokers.ListenAddrs()...), kgo.Dialer(w.network.DialContext)))
	return w
}

func (w *world) close() {
	w.stopAll()
	w.client.Close()
	time.Sleep(time.Minute) // kfake can't close while a fetch waits
	w.brokers.Close()
	time.Sleep(time.Minute) // for what is left of their timers
	if w.t.Failed() {
		w.t.Log(strings.Join(w.history, "\n"))
	}
}

func (w *world) note(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history = append(w.history, time.Now().Format("04:05.000 ")+fmt.Sprintf(format, args...))
}

func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(most.Milliseconds())+1) * time.Millisecond
}

// A member is a consumer's process.
type member struct {
	stop, kill context.CancelFunc
	skips      bool
	ended      chan struct{}
}

func (w *world) start(place int, skips bool) {
	w.note("consumer %d starts, skipping: %t", place, skips)
	alive, kill := context.WithCancel(context.Background())
	running, stop := context.WithCancel(alive)
	m, link := &member{stop, kill, skips, make(chan struct{}, 1)}, simLink{cluster: w.cluster, alive: alive}
	o := Options{Live: link, Old: link, LiveFor: -time.Hour, Metrics: NewMetrics(prometheus.NewRegistry())}
	o.Log = slog.New(listener{world: w, alive: alive})
	o.Kafka = Kafka{
		Brokers: w.brokers.ListenAddrs(), Topics: []string{simTopic}, Group: "g", DeadLetters: "letters", SkipDeleted: skips, SessionTimeout: 3 * time.Second,
		dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			w.mu.Lock()
			reachable := w.reachable
			w.mu.Unlock()
			if alive.Err() != nil || reachable.Err() != nil {
				return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			}
			conn, err := w.network.DialContext(ctx, network, address)
			if err == nil {
				context.AfterFunc(alive, func() { _ = conn.Close() })
				context.AfterFunc(reachable, func() { _ = conn.Close() })
			}
			return conn, err
		},
	}
	w.members[place] = m
	go func() {
		err := Run(running, o)
		if _, isLoss := errors.AsType[loss](err); isLoss {
			o.Log.Warn("exits", "cause", err)
		} else if err != nil && running.Err() == nil {
			w.t.Errorf("a consumer failed: %v", err)
		}
		m.ended <- struct{}{}
	}()
}

func (w *world) stop(place int) {
	if m := w.members[place]; m != nil {
		m.stop()
		<-m.ended
		m.kill()
		w.members[place] = nil
	}
}

func (w *world) stopAll() {
	for place := range w.members {
		w.stop(place)
	}
}

// emptyGroup stops the consumers, and removes those that were killed from the group.
func (w *world) emptyGroup() {
	w.stopAll()
	for g := w.brokers.GroupInfo("g"); g != nil && len(g.Members) > 0; g = w.brokers.GroupInfo("g") {
		leave := kmsg.LeaveGroupRequest{Group: "g", Members: []kmsg.LeaveGroupRequestMember{{MemberID: g.Members[0].MemberID}}}
		must.Get(leave.RequestWith(w.t.Context(), w.client))
	}
}

// hasGhost reports that the group has more members than there are consumers. Unlike Kafka, kfake never gives up on a member
// that was killed while it waited to join.
func (w *world) hasGhost() bool {
	running := slices.DeleteFunc(slices.Clone(w.members[:]), func(m *member) bool { return m == nil })
	return len(w.brokers.GroupInfo("g").Members) > len(running)
}

// supervise starts each consumer that has exited again, and may let it skip.
func (w *world) supervise(skips bool) {
	for place, m := range w.members {
		if m != nil && len(m.ended) > 0 {
			w.stop(place)
			w.start(place, skips)
		}
	}
}

// A listener is a consumer's log.
type listener struct {
	slog.Handler
	world *world
	alive context.Context
	attrs []slog.Attr
}

func (l listener) Enabled(context.Context, slog.Level) bool { return l.alive.Err() == nil }

func (l listener) WithAttrs(attrs []slog.Attr) slog.Handler {
	l.attrs = slices.Concat(l.attrs, attrs)
	return l
}

func (l listener) Handle(_ context.Context, line slog.Record) error {
	line.AddAttrs(l.attrs...)
	values, said := map[string]slog.Value{}, word{at: time.Now()}
	line.Attrs(func(a slog.Attr) bool { values[a.Key] = a.Value; return true })
	if line.Message != "consuming" {
		l.world.note("  %s %s %v", line.Level, line.Message, values)
	}
	cause, _ := values["cause"].Any().(error)
	if lost, isLoss := errors.AsType[loss](cause); isLoss {
		_, number, _ := strings.Cut(string(lost), "partition ")
		must.Get(fmt.Sscan(number, &said.partition))
	} else if line.Level == slog.LevelError {
		said.partition, said.since = int32(values["partition"].Int64()), new(values["since"].Time().UnixMilli())
	} else {
		return nil
	}
	l.world.mu.Lock()
	defer l.world.mu.Unlock()
	l.world.words = append(l.world.words, said)
	return nil
}

// produce appends records of some kinds to a partition.
func (w *world) produce(partition int32, kinds ...int) {
	w.brokers.mu.Lock()
	defer w.brokers.mu.Unlock()
	l := &w.brokers.logs[partition]
	for _, kind := range kinds {
		r := &simRecord{kind: kind, id: fmt.Sprint("r", len(w.records)), partition: partition, offset: l.end, epoch: l.epoch()}
		chosen := []string{"card_auths_1h", "card_auths_1h", "card_auths_1h", "undeclared"}[w.random.IntN(4)]
		r.value = fmt.Sprintf(`{"id":%q,"type":"auth","time":%d,"fields":{%q:"c"},"windows":{"w":{"feature":%q,"from":"10m"}}}`,
			r.id, w.cluster.now(), map[bool]string{false: "card", true: "undeclared"}[kind == malformed], chosen)
		w.records, l.records, l.end = append(w.records, r), append(l.records, r), l.end+1
	}
}

// commitOf also returns the highest offset that the group has committed.
func (w *world) commitOf(partition int32) (commit kadm.OffsetResponse, furthest int64) {
	offsets, _ := kadm.NewClient(w.client).FetchOffsets(w.t.Context(), "g") // a new group has none
	commit, _ = offsets.Lookup(simTopic, partition)
	_, text, _ := strings.Cut(commit.Metadata, " ")
	if t := parseTrail(text); t != nil {
		return commit, t.furthest
	}
	return commit, commit.At
}

// suffer has traffic, and some kinds of fault.
func (w *world) suffer() {
	faults := []func(partition int32){w.goBack, w.goBack, w.interrupt, w.restart, w.compact, w.expire, w.elect, w.truncate, w.cutPower, w.setByHand, w.loseBrokers}
	w.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:2+w.random.IntN(5)]
	w.start(0, false)
	for range 40 {
		partition := w.random.Int32N(simPartitions)
		for range w.random.IntN(6) {
			w.produce(partition, [][]int{{sound}, {sound}, {sound}, {sound}, {sound}, {malformed}, {aborted, abortMarker}}[w.random.IntN(7)]...)
		}
		time.Sleep(w.upTo(2 * time.Second))
		if w.random.IntN(4) == 0 {
			faults[w.random.IntN(len(faults))](w.random.Int32N(simPartitions))
		}
		w.supervise(w.random.IntN(3) == 0)
	}
}

func (w *world) goBack(int32) {
	age := w.upTo(30 * time.Second)
	w.note("the cluster goes back by %s", age)
	w.cluster.goBack(age, w.upTo(2*time.Second))
}

func (w *world) interrupt(int32) {
	w.note("the cluster is down")
	w.cluster.mu.Lock()
	defer w.cluster.mu.Unlock()
	w.cluster.downUntil = time.Now().Add(w.upTo(8 * time.Second))
}

// restart kills or stops one consumer. The second may stay away.
func (w *world) restart(int32) {
	place := w.random.IntN(len(w.members))
	if m := w.members[place]; m != nil && w.random.IntN(2) == 0 {
		w.note("consumer %d is killed", place)
		m.kill()
	}
	if w.stop(place); place == 0 || w.random.IntN(3) > 0 {
		w.start(place, false)
	}
}

func (w *world) compact(partition int32) {
	w.note("partition %d is compacted", partition)
	w.brokers.mu.Lock()
	defer w.brokers.mu.Unlock()
	w.brokers.compact(&w.brokers.logs[partition])
}

// somePlace returns an offset of a log that is inside no transaction. It needs the brokers' lock.
func (w *world) somePlace(l *simLog) int64 {
	if i := w.random.IntN(len(l.records) + 1); i < len(l.records) && l.records[i].kind != abortMarker {
		return l.records[i].offset
	}
	return l.end
}

func (w *world) expire(partition int32) {
	w.brokers.mu.Lock()
	defer w.brokers.mu.Unlock()
	l := &w.brokers.logs[partition]
	l.start = w.somePlace(l)
	w.note("partition %d begins at %d", partition, l.start)
	l.delete(func(r *simRecord) bool { return r.offset < l.start })
}

func (w *world) elect(partition int32) {
	w.changeLeader(partition, func(l *simLog) int64 { return l.end })
}

func (w *world) truncate(partition int32) {
	w.changeLeader(partition, w.somePlace)
	w.produce(partition, make([]int, w.random.IntN(20))...)
}

// changeLeader leaves the partition with the records before some offset.
func (w *world) changeLeader(partition int32, end func(*simLog) int64) {
	commit, furthest := w.commitOf(partition)
	w.brokers.mu.Lock()
	l := &w.brokers.logs[partition]
	l.end = end(l)
	l.epochStarts = append(l.epochStarts, l.end)
	w.note("partition %d has the epoch %d from %d on", partition, l.epoch(), l.end)
	l.delete(func(r *simRecord) bool { return r.offset >= l.end })
	for _, r := range w.records {
		if r.partition == partition && r.offset >= l.end && !r.cutOff {
			r.cutOff, r.unseen = true, r.offset >= furthest || r.epoch > commit.LeaderEpoch && commit.LeaderEpoch >= 0
		}
	}
	w.brokers.mu.Unlock()
	must.Succeed(w.t, w.brokers.MoveTopicPartition(simTopic, partition, 0))
}

// cutPower hits the consumers, the cluster and a broker at once.
func (w *world) cutPower(partition int32) {
	for _, m := range w.members {
		if m != nil {
			m.kill()
		}
	}
	w.stopAll()
	w.truncate(partition)
	w.goBack(partition)
	w.start(0, false)
}

// loseBrokers has the cluster come back from a power cut long before Kafka does.
func (w *world) loseBrokers(partition int32) {
	time.Sleep(10 * time.Second) // a consumer that has just started takes silent brokers for a mistake
	w.note("the brokers are down")
	w.cutOff()
	w.goBack(partition)
	time.Sleep(w.upTo(40 * time.Second))
	w.reconnect()
}

func (w *world) reconnect() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reachable, w.cutOff = context.WithCancel(context.Background())
}

// setByHand commits the group's offset again without its metadata. The cluster may go back while no consumer runs.
func (w *world) setByHand(partition int32) {
	w.emptyGroup()
	if commit, furthest := w.commitOf(partition); commit.At > 0 && commit.At == furthest {
		w.note("the offset %d of partition %d is set by hand", commit.At, partition)
		var offsets kadm.Offsets
		offsets.AddOffset(simTopic, partition, commit.At, commit.LeaderEpoch)
		must.Succeed(w.t, kadm.NewClient(w.client).CommitAllOffsets(w.t.Context(), "g", offsets))
		w.handSet[partition] = true
	}
	if w.random.IntN(2) == 0 {
		w.goBack(partition)
	}
	w.start(0, false)
}

// settle waits until the group has committed a last record of each partition.
func (w *world) settle() {
	time.Sleep(10 * time.Second) // every consumer knows of every break
	w.brokers.mu.Lock()
	w.brokers.compactsAfterPeeks = false
	w.brokers.mu.Unlock()
	for partition := range int32(simPartitions) {
		w.produce(partition, sound)
	}
	for waited, quiet := 0, 0; quiet < 5; waited++ {
		if waited == 600 {
			w.t.Fatalf("the group doesn't catch up: %+v", w.brokers.GroupInfo("g"))
		}
		time.Sleep(time.Second)
		if waited == 200 && w.hasGhost() {
			w.emptyGroup()
			w.start(0, true)
		}
		w.supervise(true)
		quiet++
		for _, last := range w.records[len(w.records)-simPartitions:] {
			if commit, _ := w.commitOf(last.partition); commit.At != last.offset+1 || commit.LeaderEpoch != last.epoch {
				quiet = 0
			}
		}
	}
	w.stopAll()
}

// deadLetters returns their values.
func (w *world) deadLetters() map[string]bool {
	letters := map[string]bool{}
	w.client.AddConsumeTopics("letters")
	for left := w.brokers.PartitionInfo("letters", 0).HighWatermark; left > 0; {
		for _, r := range w.client.PollFetches(w.t.Context()).Records() {
			letters[string(r.Value)], left = true, left-1
		}
	}
	return letters
}

func (w *world) check() {
	letters, harmed := w.deadLetters(), w.handSet
	for _, r := range w.records {
		_, counted := w.cluster.stored[r.id]
		harmed[r.partition] = harmed[r.partition] || !r.deletedAt.IsZero()
		switch {
		case counted && r.kind != sound, letters[r.value] && r.kind != malformed:
			w.t.Errorf("%+v is counted: %t, and set aside: %t", r, counted, letters[r.value])
		case counted, letters[r.value], r.kind >= aborted, r.unseen:
		case !slices.ContainsFunc(w.words, func(said word) bool { return w.covers(said, r) }):
			w.t.Errorf("nothing was said of %+v, with the rollback %+v", r, w.cluster.lost[r.id])
		}
	}
	for _, said := range w.words {
		if !harmed[said.partition] {
			w.t.Errorf("%+v is a false alarm", said)
		}
	}
}

// covers reports whether a word tells an operator of a missing record. Only a rollback excuses one that Kafka still has.
func (w *world) covers(said word, r *simRecord) bool {
	lost, wasStored := w.cluster.lost[r.id]
	switch {
	case said.partition != r.partition || said.at.Before(lost.at):
		return false
	case said.since != nil:
		return wasStored && *said.since <= lost.storedAt
	}
	return !r.deletedAt.IsZero() && !said.at.Before(r.deletedAt)
}
