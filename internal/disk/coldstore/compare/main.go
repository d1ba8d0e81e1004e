// Command compare measures the cold store against the same interface on Pebble. It needs Linux.
//
//	compare -engine segments -keys 5000000
//	compare -engine pebble-4096-4 -keys 5000000    # block size, level 0 threshold
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
)

const (
	valueSize       = 40
	freshPerCommit  = 50_000
	redrawPerCommit = 50_000
	extraCommits    = 20
	gets            = 500_000
	diskGets        = 2_000
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func keyOf(n int) event.Hash {
	h := event.Hash{Hi: uint64(n)}.Combine(event.Hash{})
	return event.Hash{Hi: h.Hi >> 5, Lo: h.Lo}
}

// zipf draws from 0..n-1 with exponent 0.8.
func zipf(r *rand.Rand, n int) int { return int(math.Pow(r.Float64(), 5) * float64(n)) }

func batch(r *rand.Rand, commit int) []event.Hash {
	var keys []event.Hash
	for i := range freshPerCommit {
		keys = append(keys, keyOf(commit*freshPerCommit+i))
	}
	for range redrawPerCommit {
		keys = append(keys, keyOf(zipf(r, (commit+1)*freshPerCommit)))
	}
	sort.Slice(keys, func(i, j int) bool { return keys[i].Less(keys[j]) })
	return slices.Compact(keys)
}

func write(e engine, batches [][]event.Hash) (puts int) {
	value := make([]byte, valueSize)
	for _, keys := range batches {
		w := e.newWriter()
		for _, key := range keys {
			key.Append(value[:0])
			check(w.Put(key, value, math.MaxInt64))
		}
		check(w.Commit([]byte("meta")))
		e.compact()
		puts += len(keys)
	}
	return puts
}

func usage() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
}

func draw(n int, pick func() int) []event.Hash {
	keys := make([]event.Hash, n)
	for i := range keys {
		keys[i] = keyOf(pick())
	}
	return keys
}

func get(v version, key event.Hash, buf []byte, stored bool) {
	value, found, err := v.Get(key, buf)
	if err != nil || found != stored || found && event.ReadHash(value) != key {
		log.Fatalf("Get(%v) = %x, %v, %v", key, value, found, err)
	}
}

func meanGet(e engine, keys []event.Hash, stored bool) time.Duration {
	v, buf, start := e.current(), make([]byte, 64), time.Now()
	defer v.Release()
	for _, key := range keys {
		get(v, key, buf, stored)
	}
	return time.Since(start) / time.Duration(len(keys))
}

// tail reads keys until work ends, and returns the sorted latencies.
func tail(e engine, keys []event.Hash, work func()) []time.Duration {
	var done atomic.Bool
	go func() { work(); done.Store(true) }()
	latencies, buf := make([]time.Duration, 0, 1<<24), make([]byte, 64)
	for at := 0; !done.Load(); at = (at + 1000) % len(keys) {
		v := e.current()
		for _, key := range keys[at : at+1000] {
			start := time.Now()
			get(v, key, buf, true)
			latencies = append(latencies, time.Since(start))
		}
		v.Release()
	}
	slices.Sort(latencies)
	return latencies
}

func evict(dir string) (diskBytes int64) {
	for _, name := range must(vfs.OS.List(dir)) {
		if filepath.Ext(name) == ".seg" || filepath.Ext(name) == ".sst" {
			f := must(vfs.OS.Open(filepath.Join(dir, name)))
			diskBytes += must(f.Size())
			f.Evict()
			check(f.Close())
		}
	}
	return diskBytes
}

func main() {
	name, n := flag.String("engine", "segments", "segments or pebble-BLOCK-THRESHOLD"), flag.Int("keys", 500_000, "keys to store")
	flag.Parse()
	dir := must(os.MkdirTemp("", "cold-compare"))
	defer os.RemoveAll(dir)
	r, commits, keys := rand.New(rand.NewPCG(1, 1)), *n/freshPerCommit, float64(*n)
	var batches [][]event.Hash
	for i := range commits + extraCommits {
		batches = append(batches, batch(r, i))
	}
	uniform := draw(gets, func() int { return r.IntN(*n) })
	skewed := draw(gets, func() int { return zipf(r, *n) })
	absent := draw(gets, func() int { return -1 - r.IntN(1<<40) })
	tight := int64(*n)*10 + 16<<20 // Pebble's cache has to hold whole filters in each of its shards

	e := open(*name, dir, tight)
	cpuBefore, writtenBefore := usage()
	puts := write(e, batches[:commits])
	cpu, written := usage()
	fmt.Printf("%s, %d keys: CPU a put %v, write amplification %.1f, RAM a key %.2f B\n", *name, *n, (cpu-cpuBefore)/time.Duration(puts),
		float64(written-writtenBefore)/float64(puts*(event.HashSize+valueSize)), float64(e.memory())/keys)
	check(e.Close())

	e = open(*name, dir, 1<<30)
	meanGet(e, skewed, true)
	fmt.Printf("  all cached %v", meanGet(e, skewed, true))
	check(e.Close())

	e = open(*name, dir, tight)
	meanGet(e, skewed, true)
	fmt.Printf(", never seen %v, page cache %v", meanGet(e, absent, false), meanGet(e, uniform, true))
	diskBytes := evict(dir)
	fmt.Printf(", disk %v, disk bytes a key %.0f\n", meanGet(e, draw(diskGets, func() int { return r.IntN(*n) }), true), float64(diskBytes)/keys)

	v := e.current()
	check(v.Scan(func(event.Hash, []byte) error { return nil }))
	v.Release()
	meanGet(e, uniform, true)
	l := tail(e, uniform, func() { write(e, batches[commits:]) })
	fmt.Printf("  while compacting: p50 %v, p99 %v, p99.9 %v, p99.99 %v, max %v\n",
		l[len(l)/2], l[len(l)*99/100], l[len(l)*999/1000], l[len(l)*9999/10000], l[len(l)-1])
	check(e.Close())
}
