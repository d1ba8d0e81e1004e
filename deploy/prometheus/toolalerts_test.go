package prometheus

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/ports"
)

func TestAConsumersTroublesFireTheAlertsThatNameThem(t *testing.T) {
	t.Parallel()
	const topic, lag, records = "logins", "velocity_consume_lag_records", "velocity_consume_records_total"
	c := watch(t)
	broker := must.Get(kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(1, topic)))
	closeBroker := sync.OnceFunc(broker.Close)
	defer closeBroker()
	producer := must.Get(kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.DefaultProduceTopic(topic)))
	defer producer.Close()
	produce := func(fields string) {
		value := fmt.Sprintf(`{"id": %q, "type": "login", "fields": {"account": "a", %s}}`, rand.Text(), fields)
		must.Succeed(t, producer.ProduceSync(t.Context(), kgo.StringRecord(value)).FirstErr())
	}

	var reserved ports.Reservation
	defer reserved.Release()
	addr := ports.Addr(must.Get(reserved.Take(0)))
	ctx, stop := context.WithCancel(t.Context())
	var consumer sync.WaitGroup
	defer consumer.Wait()
	defer stop()
	consumer.Go(func() {
		devtest.RunUntil(ctx, t, "consume", "--addr", c.Nodes[0].Addr, "--brokers", broker.ListenAddrs()[0], "--topics", topic, "--group", "g", "--metrics-listen", addr)
	})
	var last samples
	firingOnce := func(done func(now samples) bool) []string {
		before := last
		devtest.Eventually(t, func() error {
			if last = scrape(t, "velocity-tools", addr); !done(last) {
				return fmt.Errorf("the consumer's metrics are %v", last)
			}
			return nil
		})
		return firing(t, "tool-alerts.yaml", before, last)
	}
	knowsLag := func(s samples) bool { return strings.Contains(fmt.Sprint(s), lag) }

	for i, scene := range []struct{ fields, want string }{{`"ip": "192.0.2.1"`, ""}, {`"ip": "unknown"`, "RecordsIncomplete"}, {`"phone": "p"`, "RecordsSetAside"}} {
		produce(scene.fields)
		expectFiring(t, "a record with "+scene.fields, firingOnce(func(s samples) bool { return s.total(records) > float64(i) && knowsLag(s) }), scene.want)
	}
	closeBroker()
	expectFiring(t, "no broker", firingOnce(func(s samples) bool { return !knowsLag(s) }), "ConsumerCutOff")
}
