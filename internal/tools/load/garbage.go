package load

import (
	"runtime"
	"runtime/debug"
)

// The generator may gather this many times its live heap in garbage, and leastGarbage more. A usual run makes less.
const (
	garbageFactor = 6
	leastGarbage  = 256 << 20
)

// putOffCollections has garbage collected only when there is much of it. Call it just after a collection.
//
// A collection takes a quarter of the cores for up to 200 ms, which would pass for the cluster's latency.
// A high GOGC wouldn't do, since Go also collects every two minutes unless GOGC is off.
func putOffCollections() (restore func()) {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	limit := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(limit, int64(memory.Sys+garbageFactor*memory.HeapAlloc+leastGarbage)))
	percent := debug.SetGCPercent(-1)
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}
