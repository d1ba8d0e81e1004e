// Package machine finds how much memory and which cores a process has, and holds the process to a share of them.
package machine

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"

	"example.com/velocity/internal/platform/offheap"
)

const (
	maxCPU = 1023
	// gcPercent lets the heap triple between collections while memory allows.
	gcPercent = 200
	// The limit is never under roomPercent of the live heap, and runtimeOverhead for stacks and the collector's own data.
	roomPercent     = 125
	runtimeOverhead = 16 << 20
	// The ballast is a share of the bound, up to maxBallast.
	ballastShare = 32
	maxBallast   = 128 << 20
)

// LeastMemory is the smallest bound that a node can keep to.
const LeastMemory = 64 << 20

// ballast is never touched, so it takes no memory. It keeps a small heap from being collected many times a second.
var ballast []byte

// LimitMemory keeps the process under a bound: tables get a region off the heap, and the garbage collector keeps the
// heap to what they leave. GOMEMLIMIT and GOGC take precedence.
func LimitMemory(bytes int64) {
	ballast = make([]byte, min(bytes/ballastShare, maxBallast))
	refit := func() {}
	if os.Getenv("GOMEMLIMIT") == "" {
		limit := bytes/10*9 + int64(len(ballast)) // the rest is for the program's code, and for bursts
		refit = func() { fitHeap(limit) }
		afterEachCollection(refit)
	}
	offheap.Start(bytes, refit)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// fitHeap sets the collector's limit to what the tables leave. While live data comes near that it leaves room above
// the data: collecting all the time wouldn't keep the bound, and would slow the work that frees memory.
func fitHeap(limit int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetMemoryLimit(max(limit-offheap.Resident(), int64(live[0].Value.Uint64())/100*roomPercent+runtimeOverhead))
}

// afterEachCollection also calls f now.
func afterEachCollection(f func()) {
	f()
	runtime.AddCleanup(new(*byte), afterEachCollection, f)
}

// ParseCPUs expands a list such as "0-5,8".
func ParseCPUs(list string) ([]int, error) {
	var cpus []int
	for span := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(span, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || first > last || last > maxCPU {
			return nil, fmt.Errorf("%q isn't a list of CPUs such as 0-5,8", list)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
