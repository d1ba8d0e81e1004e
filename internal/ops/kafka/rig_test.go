package kafka_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

const topic = "payments"

// A rig is a real cluster and real consumers, with brokers that run inside the test.
type rig struct {
	*devcluster.Cluster
	t        testing.TB
	velocity *client.Client
	brokers  *kfake.Cluster
	producer *kgo.Client
	admin    *kadm.Client
}

func newRig(t *testing.T, nodes int) *rig {
	t.Helper()
	return newRigOf(t, devcluster.Options{Nodes: nodes, Shards: nodes})
}

func newRigOf(t testing.TB, options devcluster.Options) *rig {
	t.Helper()
	r := &rig{Cluster: devtest.Start(t, options), t: t}
	r.velocity = must.Get(client.Dial(t.Context(), client.Options{Addrs: r.Addrs()}))
	t.Cleanup(r.velocity.Close)
	r.startBrokers(nil)
	return r
}

func (r *rig) startBrokers(options []kfake.Opt, producer ...kgo.Opt) {
	r.brokers = must.Get(kfake.NewCluster(append(options, kfake.SeedTopics(6, topic), kfake.GroupMinSessionTimeout(time.Second))...))
	r.t.Cleanup(r.brokers.Close)
	r.producer = r.kafkaClient(producer...)
	r.admin = kadm.NewClient(r.producer)
}

func (r *rig) kafkaClient(options ...kgo.Opt) *kgo.Client {
	c := must.Get(kgo.NewClient(append(options, kgo.SeedBrokers(r.brokers.ListenAddrs()...), kgo.DefaultProduceTopic(topic))...))
	r.t.Cleanup(c.Close)
	return c
}

func (r *rig) produce(records ...*kgo.Record) {
	r.t.Helper()
	must.Succeed(r.t, r.producer.ProduceSync(r.t.Context(), records...).FirstErr())
}

// payment returns a record of an event without a time.
func payment(id, card string, age time.Duration) *kgo.Record {
	body := fmt.Appendf(nil, `{"id":%q,"type":"auth","fields":{"card":%q,"amount":1}}`, id, card)
	return &kgo.Record{Key: []byte(id), Value: body, Timestamp: time.Now().Add(-age)}
}

func (r *rig) command(from, group string, more ...string) []string {
	return append([]string{
		"consume", "--brokers", strings.Join(r.brokers.ListenAddrs(), ","), "--topics", from, "--group", group,
		"--addr", r.Nodes[0].Addr, "--session-timeout", "3s",
	}, more...)
}

type consumer struct {
	*exec.Cmd
	logPath string
}

func (r *rig) start(from, group string, more ...string) consumer {
	r.t.Helper()
	return r.startBinary(devtest.Binary(r.t), from, group, more...)
}

func (r *rig) startBinary(binary, from, group string, more ...string) consumer {
	r.t.Helper()
	c := consumer{exec.CommandContext(r.t.Context(), binary, r.command(from, group, more...)...), filepath.Join(r.t.TempDir(), "log")}
	log := must.Get(os.Create(c.logPath))
	defer log.Close()
	c.Stderr = log
	must.Succeed(r.t, c.Start())
	r.t.Cleanup(func() {
		_ = c.Wait() // the test's end has killed it
		if r.t.Failed() {
			r.t.Log(c.log())
		}
	})
	return c
}

func (c consumer) log() string { return string(must.Get(os.ReadFile(c.logPath))) }

func (r *rig) stop(c consumer) {
	r.t.Helper()
	must.Succeed(r.t, c.Process.Signal(syscall.SIGTERM))
	must.Succeed(r.t, c.Wait())
}

// uncommitted counts the records of a topic that are after a group's offsets.
func (r *rig) uncommitted(from, group string) (records int64) {
	committed, _ := r.admin.FetchOffsets(r.t.Context(), group) // a new group has none
	must.Get(r.admin.ListEndOffsets(r.t.Context(), from)).Each(func(end kadm.ListedOffset) {
		commit, _ := committed.Lookup(from, end.Partition)
		records += end.Offset - max(commit.At, 0)
	})
	return records
}

func (r *rig) await(what string, happened func() bool) {
	r.t.Helper()
	devtest.Eventually(r.t, func() error {
		if !happened() {
			return fmt.Errorf("still waiting for %s", what)
		}
		return nil
	})
}

func (r *rig) awaitCommits(from, group string) {
	r.t.Helper()
	r.await("the last commit", func() bool { return r.uncommitted(from, group) == 0 })
}

func (r *rig) consumeAll(from, group string, more ...string) {
	r.t.Helper()
	c := r.start(from, group, more...)
	r.awaitCommits(from, group)
	r.stop(c)
}

// expect waits for an exact value, but not for the right one.
func (r *rig) expect(name, card string, want int64) {
	r.t.Helper()
	if got := r.okValue(name, card); got != want {
		r.t.Errorf("%s of %s is %d, not %d", name, card, got, want)
	}
}

func (r *rig) okValue(name, card string) int64 {
	r.t.Helper()
	var got client.Feature
	r.await("an ok value", func() bool {
		got, _ = must.Get(r.velocity.Counts(r.t.Context(), client.Query{Fields: []client.Field{client.Text("card", card)}})).Feature(name)
		return got.Status == client.OK
	})
	return got.Value
}
