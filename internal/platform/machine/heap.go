package machine

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"example.com/velocity/internal/platform/offheap"
)

const (
	// The limit leaves room for limitPercent of the live heap, and leastGarbage more.
	limitPercent = 125
	leastGarbage = 8 << 20
)

// LeastMemory is the smallest bound that a node can keep to under overload. See journal/bugs/0.4-B31-memory-past-the-bound.md.
const LeastMemory = 256 << 20

// ballast is never touched, so it takes no memory. Without it, a tiny heap's percentage would be too coarse to set a goal by.
var ballast []byte

// LimitMemory keeps the process under a bound: tables get a region off the heap, and the garbage collector keeps the
// heap to what they leave. GOMEMLIMIT and GOGC take precedence.
//
// The heap starts with up to firstRoom bytes of room, which is touched in the background. The channel closes once that is done.
func LimitMemory(bytes, firstRoom int64) (warm <-chan struct{}) {
	least := min(bytes/leastRoomShare, leastRoomLimit)
	limit := bytes / 10 * 9 // the rest is for the program's code, and for bursts
	ballast = make([]byte, least/2)
	refit := func() {}
	if os.Getenv("GOMEMLIMIT") == "" {
		refit = func() { fitHeap(limit + int64(len(ballast))) }
		afterEachCollection(refit)
	}
	offheap.Start(bytes, refit)
	warmed := make(chan struct{})
	if os.Getenv("GOGC") != "" {
		close(warmed)
		return warmed
	}
	collected := make(chan struct{}, 1)
	r := &room{least: least, first: min(firstRoom, mostGarbage)}
	most := func() int64 { return mostRoom(bytes, limit-offheap.Resident()-overhead()) }
	go r.keep(collected, most, sync.OnceFunc(func() { close(warmed) }))
	afterEachCollection(func() {
		select {
		case collected <- struct{}{}:
		default:
		}
	})
	return warmed
}

func liveHeap() int64  { return readMetric("/gc/heap/live:bytes") }
func heapSize() int64  { return readMetric("/memory/classes/heap/objects:bytes") }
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

// heapCeiling returns how far the heap can fill before the limit has Go collect, which it does at up to 7% short of it.
func heapCeiling() int64 { return (debug.SetMemoryLimit(-1) - overhead()) / 100 * 92 }

// afterEachCollection also calls f now.
func afterEachCollection(f func()) {
	f()
	runtime.AddCleanup(new(*byte), afterEachCollection, f)
}
