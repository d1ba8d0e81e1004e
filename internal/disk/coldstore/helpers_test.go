package coldstore

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/prefetch"
	"example.com/velocity/internal/must"
)

const (
	testDir = "/cold"
	forever = math.MaxInt64
)

// skipIfShort marks a test that has one goroutine and much data, which the race detector would only slow down.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("writes a large store")
	}
}

func openStore(tb testing.TB, files vfs.FS, cache *Cache) *Store {
	tb.Helper()
	s, err := Open(Config{FS: files, Dir: testDir, Cache: cache})
	must.Succeed(tb, err)
	tb.Cleanup(func() { _ = s.Close() })
	return s
}

// keyOf returns the nth of a row of keys that are uniform within one of 32 shards.
func keyOf(n int) event.Hash {
	h := event.Hash{Hi: uint64(n)}.Combine(event.Hash{})
	return event.Hash{Hi: 7<<59 | h.Hi>>5, Lo: h.Lo}
}

func compareKeys(a, b event.Hash) int {
	switch {
	case a == b:
		return 0
	case a.Less(b):
		return -1
	}
	return 1
}

// keyRange returns keys number from to to-1, sorted.
func keyRange(from, to int) []event.Hash {
	keys := make([]event.Hash, to-from)
	for i := range keys {
		keys[i] = keyOf(from + i)
	}
	slices.SortFunc(keys, compareKeys)
	return keys
}

// zipf draws from 0..n-1 with exponent 0.8.
func zipf(r *rand.Rand, n int) int { return int(math.Pow(r.Float64(), 5) * float64(n)) }

func drawKeys(n int, pick func() int) []event.Hash {
	keys := make([]event.Hash, n)
	for i := range keys {
		keys[i] = keyOf(pick())
	}
	return keys
}

func sortedSet(keys []event.Hash) []event.Hash {
	slices.SortFunc(keys, compareKeys)
	return slices.Compact(keys)
}

// valueOf returns a value that only this key has.
func valueOf(key event.Hash, size int) []byte {
	return bytes.Repeat(key.Append(nil), size/event.HashSize+1)[:size]
}

func commit(tb testing.TB, s *Store, keys []event.Hash, size int, expiresAt int64) {
	tb.Helper()
	w := s.NewWriter(nil)
	for _, key := range keys {
		if err := w.Put(key, valueOf(key, size), expiresAt); err != nil {
			tb.Fatal(err)
		}
	}
	must.Succeed(tb, w.Commit([]byte("meta")))
}

func compactFully(tb testing.TB, s *Store, now int64) {
	tb.Helper()
	for s.NeedsCompaction(now) {
		must.Succeed(tb, s.Compact(now, nil))
	}
}

// expectValues reads keys through Get. A negative size says that they must be absent.
func expectValues(tb testing.TB, s *Store, keys []event.Hash, size int) {
	tb.Helper()
	v := s.Current()
	defer v.Release()
	for _, key := range keys {
		value, found, err := v.Get(key, nil)
		if err != nil || found != (size >= 0) || found && !bytes.Equal(value, valueOf(key, size)) {
			tb.Fatalf("Get(%v) = %d bytes, %v, %v; want %d bytes", key, len(value), found, err, size)
		}
	}
}

func newRand(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// A meteredFS counts what is done to its files.
type meteredFS struct {
	vfs.FS
	openFiles, hints, reads, readBytes, writtenBytes, writtenBackBytes atomic.Int64
}

type meteredFile struct {
	vfs.File
	fs *meteredFS
}

func (m *meteredFS) Create(path string) (vfs.File, error) { return m.wrap(m.FS.Create(path)) }
func (m *meteredFS) Open(path string) (vfs.File, error)   { return m.wrap(m.FS.Open(path)) }

func (m *meteredFS) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	m.openFiles.Add(1)
	return meteredFile{f, m}, nil
}

func (f meteredFile) Close() error {
	f.fs.openFiles.Add(-1)
	return f.File.Close()
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.fs.reads.Add(1)
	f.fs.readBytes.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func (f meteredFile) ReadCachedAt(p []byte, offset int64) error {
	err := f.File.ReadCachedAt(p, offset)
	if err == nil {
		f.fs.reads.Add(1)
		f.fs.readBytes.Add(int64(len(p)))
	}
	return err
}

func (f meteredFile) ReadSoon(int64, int64) { f.fs.hints.Add(1) }

func (f meteredFile) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.writtenBytes.Add(int64(len(p)))
	return f.File.WriteAt(p, offset)
}

func (f meteredFile) WriteBack(offset, length int64) {
	f.fs.writtenBackBytes.Add(length)
	f.File.WriteBack(offset, length)
}

// during returns how much a counter grows while work runs.
func during(counter *atomic.Int64, work func()) int64 {
	before := counter.Load()
	work()
	return counter.Load() - before
}

// prefetchAll takes some keys through each step of prefetching, side by side.
func prefetchAll(v *Version, keys ...event.Hash) {
	var lines prefetch.List
	for _, key := range keys {
		v.Prefetch(&lines, key)
	}
	lines.Issue()
	stored := make([]event.Hash, 0, benchBatch)
	for _, key := range keys {
		if v.PrefetchSlot(&lines, key) {
			stored = append(stored, key)
		}
	}
	lines.Issue()
	for _, key := range stored {
		v.PrefetchValue(&lines, key)
	}
	lines.Issue()
}
