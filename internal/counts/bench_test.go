package counts_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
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
	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/must"
	"example.com/velocity/internal/request/snapshot"
)

// manualHost runs jobs only when told to, so that each path can be timed alone.
type manualHost struct {
	now    time.Duration
	jobs   [host.Batch + 1][]func()
	timers []timer
}

type timer struct {
	at   time.Duration
	fire func()
}

func (h *manualHost) Now() time.Duration { return h.now }
func (h *manualHost) Wall() int64        { return start + h.now.Milliseconds() }
func (h *manualHost) After(d time.Duration, f func()) {
	h.timers = append(h.timers, timer{h.now + d, f})
}
func (h *manualHost) Go(p host.Priority, f func()) { h.jobs[p] = append(h.jobs[p], f) }
func (h *manualHost) Pace(host.Priority)           {}
func (h *manualHost) Busy() bool                   { return false }
func (h *manualHost) Rand() uint64                 { return rand.Uint64() }

func (h *manualHost) fireTimers() {
	timers := h.timers
	h.timers = nil
	for _, t := range timers {
		if t.at <= h.now {
			t.fire()
		} else {
			h.timers = append(h.timers, t)
		}
	}
}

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

// The shape of a node's work at 165,000 events a second.
const (
	benchShards    = 36
	benchThreads   = 4
	eventsPerFrame = 40
	frameEvery     = time.Second * eventsPerFrame / 165_000
	keysPerEntry   = 35
	framesPerChore = 200 // between runs of the stream and batch jobs
)

// A benchShard is one store on the real disk, with its log in memory.
type benchShard struct {
	*counts.Store
	log            [][]byte
	entry          []byte
	frame, pending []touch
}

// A bench is a node's stores under the reference features. Its steps take turns on several threads, so that what one
// step wrote is in another core's cache for the next.
type bench struct {
	b       *testing.B
	host    manualHost
	defs    *feature.Set
	shards  [benchShards]benchShard
	random  *rand.Rand
	threads [benchThreads]chan func()

	sent, keys, bytes int
	replies           []byte
	ends              []int
	spent             map[string]time.Duration
}

func newBench(b *testing.B) *bench {
	const memory = 4 << 30
	offheap.Start(2*memory, func() {})
	n := &bench{b: b, defs: featurefile.Reference(), random: rand.New(rand.NewPCG(1, 2)), spent: map[string]time.Duration{}}
	budget := counts.NewBudget(memory)
	for i := range n.shards {
		sh := &n.shards[i]
		var err error
		sh.Store, err = counts.Open(counts.Config{
			FS: vfs.OS, Dir: b.TempDir(), Host: &n.host, Lock: new(sync.Mutex), Budget: budget, Defs: n.defs, Rows: sh.rows,
			RecomputeEvery: 15 * time.Second, Progress: func() {}, Failed: func(err error) { b.Error(err) },
		})
		must.Succeed(b, err)
		b.Cleanup(func() { must.Succeed(b, sh.Close()) })
	}
	for i := range n.threads {
		n.threads[i] = make(chan func())
		b.Cleanup(func() { close(n.threads[i]) })
		go func() {
			runtime.LockOSThread()
			for step := range n.threads[i] {
				step()
			}
		}()
	}
	return n
}

func (sh *benchShard) rows(from, to uint64, visit func(uint64, *event.Row) error) (err error) {
	for index := from; index <= to && err == nil; index++ {
		err = event.EachRow(sh.log[index-1], func(row *event.Row) error { return visit(index, row) })
		sh.log[index-1] = nil
	}
	return err
}

// zipf draws from a population with exponent 0.8.
func (n *bench) zipf(population float64) event.Hash {
	return identifier(int(math.Pow(1+(math.Pow(population, 0.2)-1)*n.random.Float64(), 5)))
}

func (n *bench) nextEvent(hotCard bool) *event.Event {
	var b event.Builder
	set := func(name string, value event.Hash) {
		field, _ := n.defs.FieldNumber(name)
		b.SetIdentifier(field, value)
	}
	set("device", n.zipf(60e6))
	set("ip", n.zipf(50e6))
	set("merchant", n.zipf(1e5))
	kind, _ := n.defs.TypeNumber("login")
	ownerField, owner := "account", n.zipf(200e6)
	if hotCard || n.random.Float64() < 0.27 {
		amount, _ := n.defs.FieldNumber("amount")
		b.SetInteger(amount, n.random.Int64N(10_000))
		kind, _ = n.defs.TypeNumber("auth")
		ownerField, owner = "card", n.zipf(300e6)
		if hotCard {
			owner = identifier(0)
		}
	}
	set(ownerField, owner)
	set("email", n.zipf(500e6))
	n.sent++
	e := new(event.Event)
	must.Succeed(n.b, e.Decode(b.Append(nil, hasher, event.Head{ID: strconv.Itoa(n.sent), Type: kind, Time: n.host.Wall(), Version: 1})))
	return e
}

// nextFrame deals some events' keys to the shards.
func (n *bench) nextFrame(hotEvents int) {
	n.host.now += frameEvery
	for i := range eventsPerFrame + hotEvents {
		e := n.nextEvent(i < hotEvents)
		for _, family := range n.defs.Families {
			if family.Applies(e) {
				sh := &n.shards[family.Route(e).Hi%benchShards]
				sh.frame = append(sh.frame, touch{family, family.Key(e), family.Fact(e)})
				sh.entry = event.AppendRow(sh.entry, 0, 1<<family.Slot, e.AppendSlim(nil, family.Needs))
				n.keys++
			}
		}
	}
}

// time runs a step on one of the threads. As in a node, the keys that it takes are in its core's cache.
func (n *bench) time(name string, step func()) {
	done := make(chan struct{})
	n.threads[n.random.IntN(benchThreads)] <- func() {
		defer close(done)
		for i := range n.shards {
			sh := &n.shards[i]
			sh.frame, sh.pending = append(sh.frame[:0], sh.frame...), append(sh.pending[:0], sh.pending...)
		}
		began := time.Now()
		step()
		n.spent[name] += time.Since(began)
	}
	<-done
}

func (sh *benchShard) warm(touches []touch, applying bool) {
	w := counts.Warmer{Store: sh.Store, Applying: applying}
	for i := range touches {
		w.Add(touches[i].family, touches[i].key, &touches[i].fact, !applying)
	}
	w.Finish()
}

func (n *bench) read() {
	var lines prefetch.List
	for i := range n.shards {
		sh := &n.shards[i]
		sh.PrefetchHead(&lines)
		for j := range sh.frame {
			sh.Locate(&lines, sh.frame[j].key)
		}
	}
	for i := range n.shards {
		sh := &n.shards[i]
		for j := range sh.frame {
			sh.Prefetch(&lines, sh.frame[j].key, true)
		}
	}
	lines.Issue()
	n.replies, n.ends = n.replies[:0], append(n.ends[:0], 0)
	for i := range n.shards {
		sh := &n.shards[i]
		sh.warm(sh.frame, false)
		for j := range sh.frame {
			sh.Hold(sh.frame[j].key, &sh.frame[j].fact)
		}
		for j := range sh.frame {
			t := &sh.frame[j]
			q := counts.Query{
				Family: t.family, Key: t.key, AsOf: t.fact.Time, Scored: &t.fact,
				Since: max(sh.Position(), 1) - 1,
			}
			for status := counts.Fetching; status != counts.Ready; n.host.run(host.Urgent) {
				n.replies, status = sh.Read(n.replies, &q)
				q.Settled = status == counts.TooHot
			}
			n.ends = append(n.ends, len(n.replies))
		}
	}
	n.bytes += len(n.replies)
}

func (n *bench) merge(merger *snapshot.Merger) {
	var result snapshot.Result
	ends := n.ends
	for i := range n.shards {
		sh := &n.shards[i]
		for j := range sh.frame {
			t, reply := &sh.frame[j], snapshot.Reply{Data: n.replies[ends[0]:ends[1]]}
			fits, err := merger.Merge(t.family, t.fact.Time, &t.fact, n.defs.IDMemory, []snapshot.Reply{reply, reply}, &result)
			if !fits {
				n.b.Error("equal replies don't fit", err)
			}
			ends = ends[1:]
		}
		sh.pending, sh.frame = append(sh.pending, sh.frame...), sh.frame[:0]
	}
}

func (n *bench) apply() {
	for i := range n.shards {
		sh := &n.shards[i]
		if len(sh.pending) < keysPerEntry {
			continue
		}
		var lines prefetch.List
		for j := range sh.pending {
			sh.Locate(&lines, sh.pending[j].key)
		}
		sh.PrefetchEntry(&lines, len(sh.pending))
		lines.Issue()
		for j := range sh.pending {
			sh.PrefetchApply(&lines, sh.pending[j].key)
		}
		lines.Issue()
		sh.warm(sh.pending, true)
		for j := range sh.pending {
			sh.Apply(sh.pending[j].family, sh.pending[j].key, &sh.pending[j].fact)
		}
		sh.log, sh.entry, sh.pending = append(sh.log, sh.entry), nil, sh.pending[:0]
		sh.Applied(uint64(len(sh.log)))
		sh.Durable(uint64(len(sh.log)), n.host.Wall())
	}
}

// BenchmarkKey reports what one key of one event costs a replica on each path, and a coordinator in the merge.
// An operation is a frame. The figures depend on the history, so fix it: -benchtime 160000x is 39 s of traffic.
func BenchmarkKey(b *testing.B) {
	for _, hotEvents := range []int{0, 12} {
		b.Run(fmt.Sprintf("hot=%d", hotEvents), func(b *testing.B) {
			n, merger := newBench(b), new(snapshot.Merger)
			for frame := 1; b.Loop(); frame++ {
				n.nextFrame(hotEvents)
				n.time("read", n.read)
				n.time("merge", func() { n.merge(merger) })
				n.time("apply", n.apply)
				if frame%framesPerChore == 0 {
					n.host.fireTimers()
					n.time("stream", func() { n.host.run(host.Stream) })
					n.time("batch", func() { n.host.run(host.Batch) })
				}
			}
			for step, spent := range n.spent {
				b.ReportMetric(float64(spent)/float64(n.keys), step+"-ns/key")
			}
			var recomputed int64
			for i := range n.shards {
				recomputed += n.shards[i].Stats().RecomputedCopies
			}
			b.ReportMetric(float64(n.spent["batch"])/float64(max(recomputed, 1)), "batch-ns/key")
			b.ReportMetric(float64(n.bytes)/float64(n.keys), "snapshot-B/key")
		})
	}
}
