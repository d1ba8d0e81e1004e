package kafka_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"example.com/velocity/client"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/security"
)

const day = 24 * time.Hour

func TestEveryEventCountsOnceThroughKillsAndRebalances(t *testing.T) {
	t.Parallel()
	const cards, wave = 4, 2000
	r, sent := newRig(t, 3), 0
	send := func() {
		var records []*kgo.Record
		for range wave {
			age := map[bool]time.Duration{true: 2 * day}[sent%cards == 0]
			records, sent = append(records, payment(fmt.Sprint(sent), fmt.Sprint(sent%cards), age)), sent+1
		}
		r.produce(records...)
	}
	send()
	first := r.start(topic, "g")
	r.awaitCommits(topic, "g")

	r.Nodes[1].Pause()
	r.Nodes[2].Pause()
	send()
	r.await("a report of the lag", func() bool { return strings.Contains(first.log(), fmt.Sprint("lag=", wave)) })
	if left := r.uncommitted(topic, "g"); left != wave {
		t.Errorf("%d records were committed while no event could be acknowledged", wave-left)
	}
	must.Succeed(t, first.Process.Kill())
	r.Nodes[1].Resume()
	r.Nodes[2].Resume()

	steady := r.start(topic, "g")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP} {
		other := r.start(topic, "g")
		r.await("two members with partitions", func() bool {
			send()
			return r.busyMembers("g") == 2
		})
		r.Nodes[2].Kill()
		send()
		must.Succeed(t, other.Process.Signal(signal))
		send()
		r.awaitCommits(topic, "g")
		devtest.Restart(t, r.Nodes[2])
		_ = other.Process.Signal(syscall.SIGCONT) // only the last is still there
	}
	send()
	r.awaitCommits(topic, "g")
	r.stop(steady)
	for card := range cards {
		r.expect("card_auths_30d", fmt.Sprint(card), int64(sent/cards))
	}
}

func (r *rig) busyMembers(group string) (busy int) {
	groups, _ := r.admin.DescribeGroups(r.t.Context(), group) // it is asked again
	for _, member := range groups[group].Members {
		if assigned, ok := member.Assigned.AsConsumer(); ok && len(assigned.Topics) > 0 {
			busy++
		}
	}
	return busy
}

func TestEventsOfAnyAgeCountOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	must.Get(r.velocity.Record(t.Context(), client.Event{ID: "inline", Type: "auth", Fields: []client.Field{client.Text("card", "c")}}))
	dated := fmt.Sprintf(`{"id":"dated","type":"auth","time":%d,"fields":{"card":"c"}}`, time.Now().Add(-3*time.Hour).UnixMilli())
	r.produce(payment("inline", "c", 0), payment("new", "c", 0), payment("new", "c", 0), payment("today", "c", 2*time.Hour), kgo.StringRecord(dated),
		payment("on the edge", "c", day), payment("old", "c", 20*day), payment("expired", "c", 70*day), &kgo.Record{Key: []byte("deleted")})
	transactions := r.kafkaClient(kgo.TransactionalID("t"))
	for _, end := range []kgo.TransactionEndTry{kgo.TryCommit, kgo.TryAbort} {
		must.Succeed(t, transactions.BeginTransaction())
		must.Succeed(t, transactions.ProduceSync(t.Context(), payment(fmt.Sprint("committed: ", end), "c", 0)).FirstErr())
		must.Succeed(t, transactions.EndTransaction(t.Context(), end))
	}
	for _, group := range []string{"g", "replay"} {
		r.consumeAll(topic, group)
		r.expect("card_auths_1h", "c", 3)
		r.expect("card_auths_30d", "c", 7)
		if letters := r.uncommitted(group+".dead-letters", "nobody"); letters != 0 {
			t.Errorf("%d records were set aside", letters)
		}
	}
	if out := r.apply("features:\n", "features:\n  - {name: quarter, events: auth, by: card, window: 90d}\n"); !strings.Contains(out, "quarter is unavailable until") {
		t.Errorf("a window that needs the expired event doesn't wait: %s", out)
	}
}

// apply changes the reference features by one replacement.
func (r *rig) apply(before, after string) string {
	r.t.Helper()
	path, reference := filepath.Join(r.t.TempDir(), "features.yaml"), must.Get(os.ReadFile("../../model/feature/featurefile/tallowmere.yaml"))
	must.Succeed(r.t, os.WriteFile(path, bytes.Replace(reference, []byte(before), []byte(after), 1), 0o600))
	result := devtest.Run(r.t, "features", "apply", path, "--addr", r.Nodes[0].Addr)
	if result.Code != 0 {
		r.t.Fatalf("got %+v", result)
	}
	return result.Stdout
}

func TestBadRecordsAreSetAsideAndCanBeConsumedLater(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.startBrokers([]kfake.Opt{kfake.BrokerConfigs(map[string]string{"message.max.bytes": "4000000"})}, kgo.ProducerBatchMaxBytes(4e6))
	withShop := func(id string, age time.Duration) *kgo.Record {
		record := payment(id, "c", age)
		record.Value = bytes.Replace(record.Value, []byte("amount"), []byte("shop"), 1)
		return record
	}
	bad := map[*kgo.Record]string{
		kgo.StringRecord("id=1"): "JSON", kgo.StringRecord(`{"type":"auth"}`): "id must be", payment("early", "c", -time.Hour): "future",
		kgo.StringRecord(strings.Repeat("x", 2e6)): "over 64 KiB", withShop("live", 2*time.Hour): "shop", withShop("old", 2*day): "shop",
	}
	for record := range bad {
		r.produce(record, payment("good", "c", 0))
	}
	r.consumeAll(topic, "g")
	r.expect("card_auths_30d", "c", 1)
	var letters []*kgo.Record
	for reader := r.kafkaClient(kgo.ConsumeTopics("g.dead-letters")); len(letters) < int(r.uncommitted("g.dead-letters", "nobody")); {
		letters = append(letters, reader.PollFetches(t.Context()).Records()...)
	}
	for record, reason := range bad {
		if !slices.ContainsFunc(letters, func(l *kgo.Record) bool {
			return string(l.Headers[0].Value) == fmt.Sprintf("%s/%d/%d", topic, record.Partition, record.Offset) && bytes.Contains(l.Headers[1].Value, []byte(reason))
		}) {
			t.Errorf("none of %d dead letters names %.40s with %q", len(letters), record.Value, reason)
		}
	}
	r.apply("fields:\n", "fields:\n  shop: key\n")
	r.consumeAll("g.dead-letters", "again")
	r.expect("card_auths_30d", "c", 3)
	r.expect("card_auths_1h", "c", 1)
}

func TestARecordsChosenWindowsAffectNoRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	var records []*kgo.Record
	for id, window := range []string{`"card_auths_1h","from":"10m"`, `"card_auths_1h","from":"2020-01-01T00:00:00Z"`, `"undeclared","from":"10m"`} {
		record := payment(fmt.Sprint(id), "c", 0)
		record.Key, record.Value = []byte("c"), fmt.Appendf(record.Value[:len(record.Value)-1], `,"windows":{"w":{"feature":%s}}}`, window)
		records = append(records, record)
	}
	r.produce(records...)
	r.consumeAll(topic, "g")
	r.expect("card_auths_1h", "c", 3)
}

func TestDeletedRecordsAreNotSkippedUnasked(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	onOnePartition := func(id string) {
		record := payment(id, "c", 0)
		record.Key = []byte("c")
		r.produce(record)
	}
	onOnePartition("consumed")
	r.consumeAll(topic, "g")
	onOnePartition("deleted")
	must.Get(r.admin.DeleteRecords(t.Context(), must.Get(r.admin.ListEndOffsets(t.Context(), topic)).Offsets()))
	onOnePartition("kept")
	r.expectRefusal("--skip-deleted", r.command(topic, "g"))
	r.consumeAll(topic, "g", "--skip-deleted")
	r.expect("card_auths_1h", "c", 2)
}

func (r *rig) expectRefusal(phrase string, command []string) {
	r.t.Helper()
	if result := devtest.Run(r.t, command...); result.Code != 1 || !strings.Contains(result.Stderr, phrase) {
		r.t.Errorf("want a refusal with %q, got %+v", phrase, result)
	}
}

func TestMistakesAreRefusedAtTheStart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.expectRefusal("no topic paymnets", r.command("paymnets", "g"))
	r.expectRefusal("--dead-letters", r.command(topic, "g", "--dead-letters", topic))
	r.expectRefusal("go together", r.command(topic, "g", "--sasl", "plain"))
}

func TestTLSAndSASL(t *testing.T) {
	t.Parallel()
	r, dir := newRig(t, 1), filepath.Join(t.TempDir(), "certs")
	if result := devtest.Run(t, "certs", "--dir", dir, "--peers", "broker=127.0.0.1:9093"); result.Code != 0 {
		t.Fatalf("got %+v", result)
	}
	ca, cert, key := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "broker.pem"), filepath.Join(dir, "broker.key")
	config := must.Get(security.CallerTLS(ca))
	config.Certificates = []tls.Certificate{must.Get(tls.LoadX509KeyPair(cert, key))}
	options := []kfake.Opt{kfake.EnableSASL(), kfake.TLS(&tls.Config{
		Certificates: config.Certificates, ClientCAs: config.RootCAs, ClientAuth: tls.RequireAndVerifyClientCert,
	})}
	mechanisms := []string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"}
	for _, mechanism := range mechanisms {
		options = append(options, kfake.Superuser(mechanism, "user", "pass word"))
	}
	r.startBrokers(options, kgo.DialTLSConfig(config), kgo.SASL(plain.Auth{User: "user", Pass: "pass word"}.AsMechanism()))
	password := filepath.Join(dir, "password")
	must.Succeed(t, os.WriteFile(password, []byte("pass word\r\n"), 0o600))
	flags := []string{"--kafka-ca", ca, "--kafka-cert", cert, "--kafka-key", key, "--sasl-user", "user"}
	for _, mechanism := range mechanisms {
		r.produce(payment(mechanism, "c", 0))
		r.consumeAll(topic, "g", append(flags, "--sasl", mechanism, "--sasl-password-file", password)...)
	}
	r.expect("card_auths_1h", "c", 3)
	r.expectRefusal("--sasl", r.command(topic, "g", append(flags, "--sasl", "plain", "--sasl-password", "wrong")...))
}
