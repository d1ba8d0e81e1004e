package kafka_test

import (
	"flag"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/traffic"
)

var nodeCPUs = flag.String("node-cpus", "", `the cores of the benchmark's three nodes, such as "0-5 6-11 12-17"`)

// BenchmarkBacklog times one consumer from its start to its last commit. Give it millions of events, with -benchtime 6000000x.
func BenchmarkBacklog(b *testing.B) {
	for name, age := range map[string]time.Duration{"live": 0, "old": 2 * day} {
		b.Run(name, func(b *testing.B) {
			if b.N == 1 {
				return
			}
			r := newRigOf(b, devcluster.Options{Nodes: 3, Memory: 16 << 30, CPUs: strings.Fields(*nodeCPUs)})
			auths := r.produceTraffic(b.N, age)
			b.ResetTimer()
			c := r.start(topic, "g")
			r.awaitCommits(topic, "g")
			b.StopTimer()
			r.stop(c)
			b.Log(c.log())
			for card, want := range auths {
				r.expect("card_auths_30d", card, want)
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(float64((c.ProcessState.UserTime()+c.ProcessState.SystemTime()).Microseconds())/float64(b.N), "cpu-µs/event")
			b.ReportMetric(float64(len(auths)), "cards-checked")
		})
	}
}

// produceTraffic sends the everyday mix, and one event in twenty twice. It returns how many auths some of the cards have.
func (r *rig) produceTraffic(records int, age time.Duration) map[string]int64 {
	mix := &traffic.Mix{
		Schema: must.Get(traffic.NewSchema(featurefile.Reference())), Plan: must.Get(traffic.NewPlan(1, nil)),
		Seed: rand.Uint64(), Namespace: 1, Lanes: 10,
	}
	auths := map[string]int64{}
	var mu sync.Mutex
	var lanes sync.WaitGroup
	for lane := range mix.Lanes {
		lanes.Go(func() {
			generator, producer := traffic.NewGenerator(mix, lane), r.kafkaClient()
			var q traffic.Request
			for i := range records / mix.Lanes {
				isNew := i%20 != 19
				if isNew {
					generator.Next(&q, time.Now().Add(-age).UnixMilli())
				}
				if isNew && q.Type == traffic.Auth && q.Present.Has(traffic.Card) && traffic.Scramble(q.Values[traffic.Card])%2000 == 0 {
					mu.Lock()
					auths[string(q.AppendValue(nil, traffic.Card))]++
					mu.Unlock()
				}
				producer.Produce(r.t.Context(), kgo.SliceRecord(driver.AppendEvent(make([]byte, 0, 400), &q)), nil)
			}
			_ = producer.Flush(r.t.Context()) // a loss shows in the counts
		})
	}
	lanes.Wait()
	return auths
}
