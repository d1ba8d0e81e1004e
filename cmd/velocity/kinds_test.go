package main

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

var kindsNodes = flag.Int("kinds-nodes", 3, "the size of BenchmarkKinds' clusters")

// finest is a window with as many buckets as there may be.
const finest = "window: 7d, bucket: 1m"

var timedKinds = []struct{ name, rule string }{
	{"count", finest},
	{"filters", finest + ", where: {amount: {lt: 2000}, outcome: {not: [ok]}}"},
	{"min", finest + ", min: amount"},
	{"avg", finest + ", avg: amount"},
	{"stddev", finest + ", stddev: amount"},
	{"excluding-min", finest + ", min: amount, exclude_current: true"},
	{"excluding-stddev", finest + ", stddev: amount, exclude_current: true"},
	{"excluding-last", finest + ", last_seen: true, exclude_current: true"},
	{"excluding-distinct", finest + ", distinct: shop, exclude_current: true"},
	{"month", "window: month, timezone: Asia/Kathmandu, sum: amount"},
	{"reset", finest + ", sum: amount, reset_on: {events: auth, where: {outcome: [ok]}}"},
}

// A timedInput says how events spread over cards, time and ids.
type timedInput struct {
	name   string
	cards  int
	late   time.Duration // at most
	copies int           // of each id, which differ in time and amount
}

// The cards of the inputs from "full" on have a history that fills every bucket.
var timedInputs = []timedInput{
	{"new", 1 << 40, 1, 1},
	{"hot", 1, 1, 1},
	{"full", 5, 1, 1},
	{"late", 1, 23 * time.Hour, 1},
	{"copies", 1, 23 * time.Hour, 2},
}

// BenchmarkKinds times each kind of feature through each way in. Run it with -benchtime 20000x. A node's CPU time includes a recompute.
func BenchmarkKinds(b *testing.B) {
	for _, kind := range timedKinds {
		b.Run(kind.name, func(b *testing.B) {
			file := "fields: {card: key, shop: key, amount: integer, outcome: label}\n" +
				"features: [{name: f, events: auth, by: card, reply_to: quote, " + kind.rule + "}]"
			c := devtest.Start(b, devcluster.Options{Nodes: *kindsNodes, Memory: 2 << 30, Features: featureFile(b, file)})
			runBeside(b, c, "import", featureFile(b, fullHistory()))
			for _, input := range timedInputs {
				for _, name := range slices.Sorted(maps.Keys(ways)) {
					b.Run(input.name+"/"+name, func(b *testing.B) { input.time(b, c, ways[name](b, c.Nodes[0])) })
				}
			}
			runBeside(b, c, "audit")
		})
	}
}

func runBeside(b *testing.B, c *devcluster.Cluster, args ...string) {
	if result := devtest.Run(b, append(args, "--addr", c.Nodes[0].Addr)...); result.Code != 0 {
		b.Fatalf("%s: %+v", args[0], result)
	}
}

func fullHistory() string {
	rows, now := []byte("id,type,time,card,shop,amount,outcome\n"), time.Now()
	for _, input := range timedInputs[2:] {
		for card := range input.cards {
			for age := time.Minute; age < 7*24*time.Hour; age += time.Minute {
				rows = fmt.Appendf(rows, "h%d,auth,%d,%s%d,%d,%d,bad\n", len(rows), now.Add(-age).UnixMilli(), input.name, card, rand.N(100_000), rand.N(5000))
			}
		}
	}
	return string(rows)
}

func (in timedInput) time(b *testing.B, c *devcluster.Cluster, record way) {
	if b.N == 1 {
		return
	}
	var sent, flagged atomic.Int64
	var callers sync.WaitGroup
	run, before := rand.Uint32(), settledCPU(b, c)
	b.ResetTimer()
	for range mostCallers {
		callers.Go(func() {
			for n := int(sent.Add(1)); n <= b.N; n = int(sent.Add(1)) {
				if slices.Contains(record(in.event(run, n), time.Now().Add(-rand.N(in.late))), "f is flagged") {
					flagged.Add(1)
				}
			}
		})
	}
	callers.Wait()
	b.StopTimer()
	b.ReportMetric((settledCPU(b, c)-before)*1e6/float64(b.N*len(c.Nodes)), "node-µs/event")
	b.ReportMetric(float64(flagged.Load()), "flagged")
}

// event makes one in ten only ask for the feature, and one in a hundred a reset.
func (in timedInput) event(run uint32, n int) sentEvent {
	e := sentEvent{ID: fmt.Sprint(run, "-", n/in.copies), Type: "auth", Fields: map[string]any{
		"card": fmt.Sprint(in.name, rand.N(in.cards)), "shop": rand.N(100_000), "amount": rand.N(5000), "outcome": "bad",
	}}
	if n%10 == 1 {
		e.Type, e.Features = "quote", []string{"f"}
	} else if n%100 == 0 {
		e.Fields["outcome"] = "ok"
	}
	return e
}

var cpuMetric = regexp.MustCompile(`\nprocess_cpu_seconds_total (\S+)`)

// settledCPU returns the seconds that all nodes have used, once they have no work left.
func settledCPU(b *testing.B, c *devcluster.Cluster) (seconds float64) {
	runBeside(b, c, "recompute")
	for _, n := range c.Nodes {
		response, err := http.Get("http://" + n.Addr + "/metrics")
		must.Succeed(b, err)
		seconds += must.Get(strconv.ParseFloat(string(cpuMetric.FindSubmatch(must.Get(io.ReadAll(response.Body)))[1]), 64))
		must.Succeed(b, response.Body.Close())
	}
	return seconds
}
