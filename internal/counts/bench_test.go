package counts_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/feature/featurefile"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/request/snapshot"
)

// manualHost runs jobs only when told to, so that each path can be timed alone.
type manualHost struct {
	now  time.Duration
	jobs [host.Batch + 1][]func()
}

func (h *manualHost) Now() time.Duration           { return h.now }
func (h *manualHost) Wall() int64                  { return start + h.now.Milliseconds() }
func (h *manualHost) After(time.Duration, func())  {}
func (h *manualHost) Go(p host.Priority, f func()) { h.jobs[p] = append(h.jobs[p], f) }
func (h *manualHost) Pace(host.Priority)           {}
func (h *manualHost) Rand() uint64                 { return 1 << 63 }

func (h *manualHost) run(p host.Priority) {
	for len(h.jobs[p]) > 0 {
		job := h.jobs[p][0]
		h.jobs[p] = h.jobs[p][1:]
		job()
	}
}

type touch struct {
	family *feature.Family
	key    event.Hash
	fact   feature.Fact
}

// A bench is one store under the reference features, on the real disk.
type bench struct {
	*counts.Store
	b      *testing.B
	host   manualHost
	defs   *feature.Set
	random *rand.Rand
	log    [][]byte
	sent   int
	spent  map[string]time.Duration
}

// A shard is one of 32, and orders an entry every 40 ms in a cluster that takes 500,000 events a second.
const (
	eventsPerEntry = 625
	entryEvery     = 40 * time.Millisecond
	keysPerFrame   = 16
)

func newBench(b *testing.B) *bench {
	n := &bench{b: b, defs: featurefile.Reference(), random: rand.New(rand.NewPCG(1, 2)), spent: map[string]time.Duration{}}
	var err error
	n.Store, err = counts.Open(counts.Config{
		FS: vfs.OS, Dir: b.TempDir(), Host: &n.host, Lock: new(sync.Mutex), Budget: counts.NewBudget(256 << 20), Defs: n.defs,
		Progress: func() {}, Failed: func(err error) { b.Fatal(err) },
		Rows: func(from, to uint64, visit func(uint64, *event.Row) error) (err error) {
			for index := from; index <= to && err == nil; index++ {
				err = event.EachRow(n.log[index-1], func(row *event.Row) error { return visit(index, row) })
			}
			return err
		},
	})
	must(b, err)
	b.Cleanup(func() { must(b, n.Close()) })
	return n
}

// zipf draws, with exponent 0.8, from the one in 32 of a population that a shard holds.
func (n *bench) zipf(population float64) event.Hash {
	low, high := math.Pow(16, 0.2), math.Pow(population, 0.2)
	return identifier(int(math.Pow(low+(high-low)*n.random.Float64(), 5) / 32))
}

// nextEntry appends an entry of slim rows to the log, and returns its keys.
func (n *bench) nextEntry(hotDevice bool) (touches []touch) {
	n.host.now += entryEvery
	var entry []byte
	for range eventsPerEntry {
		var b event.Builder
		set := func(name string, population float64) {
			field, _ := n.defs.FieldNumber(name)
			b.SetIdentifier(field, n.zipf(population))
			if name == "device" && hotDevice {
				b.SetIdentifier(field, identifier(0))
			}
		}
		set("device", 6e6)
		set("ip", 6e6)
		set("email", 30e6)
		set("merchant", 1e5)
		kind, _ := n.defs.TypeNumber("login")
		if n.random.Float64() < 0.27 {
			amount, _ := n.defs.FieldNumber("amount")
			kind, _ = n.defs.TypeNumber("auth")
			b.SetInteger(amount, n.random.Int64N(10_000))
			set("card", 30e6)
		} else {
			set("account", 30e6)
		}
		n.sent++
		var e event.Event
		must(n.b, e.Decode(b.Append(nil, hasher, event.Head{ID: strconv.Itoa(n.sent), Type: kind, Time: n.host.Wall(), Version: 1})))
		for _, family := range n.defs.Families {
			if family.Applies(&e) {
				touches = append(touches, touch{family, family.Key(&e), family.Fact(&e)})
				entry = event.AppendRow(entry, 0, 1<<family.Slot, e.AppendSlim(nil, family.Needs))
			}
		}
	}
	n.log = append(n.log, entry)
	return touches
}

func (n *bench) time(step string, f func()) {
	began := time.Now()
	f()
	n.spent[step] += time.Since(began)
}

func (n *bench) inFrames(touches []touch, visit func(*touch)) {
	for i := range touches {
		if i%keysPerFrame == 0 {
			for _, t := range touches[i:min(i+keysPerFrame, len(touches))] {
				n.Prefetch(t.key)
			}
		}
		visit(&touches[i])
	}
}

// serve takes one entry's keys through every path, and returns the bytes of their snapshots.
func (n *bench) serve(touches []touch) int {
	var data []byte
	ends := make([]int, 1, len(touches)+1)
	n.time("read", func() {
		n.inFrames(touches, func(t *touch) {
			n.Hold(t.family, t.key, &t.fact)
			q := counts.Query{Family: t.family, Key: t.key, AsOf: t.fact.Time, Scored: &t.fact, Since: n.Position()}
			for status := counts.Fetching; status != counts.Ready; n.host.run(host.Urgent) {
				data, status = n.Read(data, &q)
				q.Settled = status == counts.TooHot
			}
			ends = append(ends, len(data))
		})
	})
	n.time("merge", func() {
		var merger snapshot.Merger
		var result snapshot.Result
		for i := range touches {
			t, reply := &touches[i], snapshot.Reply{Data: data[ends[i]:ends[i+1]]}
			if fits, err := merger.Merge(t.family, t.fact.Time, &t.fact, n.defs.IDMemory, []snapshot.Reply{reply, reply}, &result); !fits {
				n.b.Fatal("equal replies don't fit", err)
			}
		}
	})
	n.time("apply", func() {
		n.inFrames(touches, func(t *touch) { n.Apply(t.family, t.key, &t.fact) })
		n.Applied(uint64(len(n.log)))
		n.Durable(uint64(len(n.log)), n.host.Wall())
	})
	n.time("stream", func() { n.host.run(host.Stream) })
	n.time("batch", func() { n.host.run(host.Batch) })
	return len(data)
}

// BenchmarkKey reports what one key of one event costs a replica on each path, and a coordinator in the merge.
// An operation is a log entry. The figures depend on the history, so fix it: -benchtime 2000x is 80 s of traffic.
func BenchmarkKey(b *testing.B) {
	for _, mix := range []string{"zipf", "hot-device"} {
		b.Run(mix, func(b *testing.B) {
			n, keys, bytes := newBench(b), 0, 0
			for b.Loop() {
				touches := n.nextEntry(mix == "hot-device")
				keys, bytes = keys+len(touches), bytes+n.serve(touches)
			}
			for step, spent := range n.spent {
				b.ReportMetric(float64(spent)/float64(keys), step+"-ns/key")
			}
			b.ReportMetric(float64(bytes)/float64(keys), "snapshot-B/key")
			b.ReportMetric(float64(n.Stats().DiskBytes)/float64(keys), "disk-B/key")
			b.ReportMetric(float64(n.Stats().Recomputes), "recomputes")
		})
	}
}
