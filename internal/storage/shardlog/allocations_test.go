// The race detector drops pooled buffers on purpose, and S2 takes one for each piece.

//go:build !race

package shardlog

import (
	"runtime"
	"testing"

	"example.com/velocity/internal/storage/vfs"
)

func TestAnAppendAllocatesLittle(t *testing.T) {
	l := mustOpen(t, vfs.OS, t.TempDir(), Options{})
	defer l.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	appendNoise(t, l, 256, 64<<10)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 3*spoolSize { // the pools may be empty
		t.Errorf("16 MiB took %d bytes", allocated)
	}
}

func TestSpoolsOutlastCollections(t *testing.T) {
	newSpool(nil, 0).release()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 10 {
		runtime.GC()
		runtime.GC()
		newSpool(nil, 0).release()
	}
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > spoolSize {
		t.Errorf("ten spools took %d bytes", allocated)
	}
}
