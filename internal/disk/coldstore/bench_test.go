package coldstore

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/must"
)

const (
	benchCommits    = 100
	benchCommitKeys = 50_000
	benchKeys       = benchCommits * benchCommitKeys
	benchValueSize  = 40
	benchBatch      = 16 // keys prefetched together
)

func openOnDisk(b *testing.B, dir string, cacheBytes int64) *Store {
	b.Helper()
	s, err := Open(Config{FS: vfs.OS, Dir: dir, Cache: NewCache(cacheBytes)})
	must.Succeed(b, err)
	b.Cleanup(func() { must.Succeed(b, s.Close()) })
	return s
}

func BenchmarkRead(b *testing.B) {
	dir, r := b.TempDir(), newRand(1)
	cached := openOnDisk(b, dir, 1<<30)
	for i := range benchCommits {
		commit(b, cached, keyRange(i*benchCommitKeys, (i+1)*benchCommitKeys), benchValueSize, forever)
		compactFully(b, cached, 0)
	}
	uncached := openOnDisk(b, dir, 0)
	stored := drawKeys(1<<21, func() int { return zipf(r, benchKeys) })
	absent := drawKeys(1<<21, func() int { return -1 - r.Int() })

	b.Run("never seen", func(b *testing.B) { benchmarkGets(b, cached, absent, false) })
	b.Run("in the cache", func(b *testing.B) { benchmarkGets(b, cached, stored, true) })
	b.Run("in the page cache", func(b *testing.B) { benchmarkGets(b, uncached, stored, true) })
	sparse, dense := sortedSet(slices.Clone(stored[:20_000])), sortedSet(slices.Clone(stored[:600_000]))
	b.Run("sorted in the cache", func(b *testing.B) { benchmarkSorted(b, cached, sparse) })
	b.Run("sorted sparse", func(b *testing.B) { benchmarkSorted(b, uncached, sparse) })
	b.Run("sorted dense", func(b *testing.B) { benchmarkSorted(b, uncached, dense) })
	b.Run("scan", func(b *testing.B) {
		v := uncached.Current()
		defer v.Release()
		for b.Loop() {
			must.Succeed(b, v.Scan(func(event.Hash, []byte) error { return nil }))
		}
		reportPer(b, benchKeys, "ns/key")
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			must.Succeed(b, openOnDisk(b, dir, 0).Close())
		}
		reportPer(b, benchKeys, "ns/key")
	})
}

func reportPer(b *testing.B, n int, unit string) {
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), unit)
}

func benchmarkGets(b *testing.B, s *Store, keys []event.Hash, stored bool) {
	v, buf := s.Current(), make([]byte, benchValueSize)
	defer v.Release()
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 1) % len(keys) {
		if i%benchBatch == 0 {
			prefetchAll(v, keys[i:i+benchBatch]...)
		}
		_, found, err := v.GetCached(keys[i], buf)
		if errors.Is(err, vfs.ErrWouldBlock) {
			_, found, err = v.Get(keys[i], buf)
		}
		if err != nil || found != stored {
			b.Fatal(found, err)
		}
	}
}

func benchmarkSorted(b *testing.B, s *Store, keys []event.Hash) {
	v, buf := s.Current(), make([]byte, benchValueSize)
	defer v.Release()
	for b.Loop() {
		r := v.NewSortedReader()
		for i, key := range keys {
			if i%benchBatch == 0 {
				prefetchAll(v, keys[i:min(i+benchBatch, len(keys))]...)
			}
			if _, found, err := r.Get(key, buf); err != nil || !found {
				b.Fatal(found, err)
			}
		}
	}
	reportPer(b, len(keys), "ns/key")
}

// BenchmarkWrite fills a store with commits of new keys and of old ones, drawn from Zipf 0.8.
func BenchmarkWrite(b *testing.B) {
	r, puts := newRand(1), 0
	batches := make([][]event.Hash, benchCommits)
	for i := range batches {
		end := (i + 1) * benchCommitKeys
		batches[i] = sortedSet(append(keyRange(end-benchCommitKeys, end),
			drawKeys(benchCommitKeys, func() int { return zipf(r, end) })...))
		puts += len(batches[i])
	}
	for _, cache := range []struct {
		name  string
		bytes int64
	}{{"no cache", 0}, {"full cache", 64 << 20}, {"growing cache", 1 << 30}} {
		b.Run(cache.name, func(b *testing.B) {
			var stats Stats
			cpu := cpuTime(b)
			for b.Loop() {
				stats = writeBatches(b, openOnDisk(b, b.TempDir(), cache.bytes), batches)
			}
			b.ReportMetric(float64(cpuTime(b)-cpu)/float64(b.N*puts), "cpu-ns/put")
			b.ReportMetric(float64(stats.CommitBytes+stats.CompactionBytes)/float64(puts*(event.HashSize+benchValueSize)), "amplification")
			b.ReportMetric(float64(stats.MemoryBytes)/benchKeys, "RAM-B/key")
		})
	}
}

func writeBatches(b *testing.B, s *Store, batches [][]event.Hash) Stats {
	value := make([]byte, benchValueSize)
	for _, keys := range batches {
		w := s.NewWriter(nil)
		for _, key := range keys {
			_ = w.Put(key, value, forever) // Commit repeats the error
		}
		must.Succeed(b, w.Commit(nil))
		compactFully(b, s, 0)
	}
	return s.Stats()
}

func cpuTime(b *testing.B) (nanoseconds int64) {
	var usage syscall.Rusage
	must.Succeed(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}
