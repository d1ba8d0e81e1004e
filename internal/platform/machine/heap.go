package machine

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"example.com/velocity/internal/platform/offheap"
)

const (
	// The heap's room is at least growthFactor times its live data when it is set, and is set again once those fill half of it.
	growthFactor = 3
	// It is also set again once garbage fills it within half of collectEvery. A collection holds requests up for 10 ms or more,
	// and through a node that coordinates them no other replica hides that.
	collectEvery = 40 * time.Second
	// While new room is being touched, the heap may still grow by this share of all that is in use.
	leastSpareShare = 8
	// The room starts at a share of the bound, up to firstRoom. Past warmShare of the bound, it follows the live data.
	firstShare = 32
	firstRoom  = 128 << 20
	warmShare  = 6
	// Go collects every two minutes in any case, and then gives the system what a quiet process has stopped using.
	quietAfter = 100 * time.Second

	// The limit leaves room for limitPercent of the live heap, and leastGarbage more.
	limitPercent = 125
	leastGarbage = 8 << 20
)

// LeastMemory is the smallest bound that a node can keep to.
const LeastMemory = 64 << 20

// ballast is never touched, so it takes no memory. Without it, a tiny heap's percentage would be too coarse to set a goal by.
var ballast []byte

// LimitMemory keeps the process under a bound: tables get a region off the heap, and the garbage collector keeps the
// heap to what they leave. GOMEMLIMIT and GOGC take precedence.
func LimitMemory(bytes int64) {
	least := min(bytes/firstShare, firstRoom)
	ballast = make([]byte, least/2)
	refit := func() {}
	if os.Getenv("GOMEMLIMIT") == "" {
		limit := bytes/10*9 + int64(len(ballast)) // the rest is for the program's code, and for bursts
		refit = func() { fitHeap(limit) }
		afterEachCollection(refit)
	}
	offheap.Start(bytes, refit)
	if os.Getenv("GOGC") == "" {
		collected := make(chan struct{}, 1)
		go (&room{least: least, most: bytes / warmShare}).keep(collected)
		afterEachCollection(func() {
			select {
			case collected <- struct{}{}:
			default:
			}
		})
	}
}

func liveHeap() int64  { return readMetric("/gc/heap/live:bytes") }
func allocated() int64 { return readMetric("/gc/heap/allocs:bytes") }

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// overhead returns what else counts against the limit, and no collection frees: stacks, the runtime's own data, and gaps between objects.
func overhead() int64 {
	classes := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(classes)
	return int64(classes[0].Value.Uint64() - classes[1].Value.Uint64() - classes[2].Value.Uint64() - classes[3].Value.Uint64())
}

// fitHeap sets the collector's limit to what the tables leave. While live data comes near that it leaves room above
// the data: collecting all the time wouldn't keep the bound, and would slow the work that frees memory.
func fitHeap(limit int64) {
	debug.SetMemoryLimit(max(limit-offheap.Resident(), liveHeap()/100*limitPercent+leastGarbage+overhead()))
}

// afterEachCollection also calls f now.
func afterEachCollection(f func()) {
	f()
	runtime.AddCleanup(new(*byte), afterEachCollection, f)
}

// A room is how far the heap fills between collections. Go would move that with the live data, give back pages as it
// falls, and take a fault for each as it rises. In a virtual machine those faults can keep the loop busier than its work.
// So the room stays as it is for long, and its pages are touched in the background when it grows.
type room struct {
	bytes, least, most int64
}

func (r *room) keep(collected <-chan struct{}) {
	last, allocatedBefore := time.Now(), allocated()
	var touched chan struct{} // nil unless a collection may count new room as live data
	for range collected {
		live := max(liveHeap()-int64(len(ballast)), 0)
		var added int64
		if touched == nil {
			added = r.resize(live, allocated()-allocatedBefore, time.Since(last))
		}
		last, allocatedBefore = time.Now(), allocated()
		debug.SetGCPercent(int(100 * r.spare(live) / (live + int64(len(ballast)))))
		select {
		case <-touched:
			touched = nil
		default:
		}
		if added > 0 {
			touched = make(chan struct{})
			go touchRoom(added, touched)
		}
	}
}

// spare returns how much garbage there may be at the next collection. Replicas make the same garbage, and have the same
// room once that is at its most. So it is random, or they would all collect at once, and none would hide another's stall.
func (r *room) spare(live int64) int64 {
	most := max(r.bytes-live, live/leastSpareShare)
	return most - rand.Int64N(most/4+1)
}

// touchRoom keeps new room in use until it is touched, so that nothing else is given it before.
func touchRoom(bytes int64, done chan<- struct{}) {
	offheap.TouchHeap(make([]byte, bytes))
	close(done)
}

// resize takes what was allocated since the last collection and in what time, and returns how much to touch.
func (r *room) resize(live, made int64, lasted time.Duration) (added int64) {
	was, quiet := r.bytes, lasted > quietAfter
	garbage := int64(float64(made) * float64(collectEvery) / float64(max(lasted, time.Second))) // a start's burst says little
	if quiet || was == 0 || was > r.most || 2*live > was || garbage > 2*was {
		wanted := max(growthFactor*live, live+garbage)
		wanted += wanted / growthFactor
		r.bytes = max(min(wanted, max(r.most, live+live/2)), r.least)
	}
	if quiet || was == 0 || r.bytes > r.most {
		return 0
	}
	return max(r.bytes-was, 0)
}
