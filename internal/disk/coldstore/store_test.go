package coldstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/must"
)

func TestStoredKeyCostsOneSmallReadAndAbsentKeyAlmostNone(t *testing.T) {
	const perCommit, n = 3000, 3000 * maxSegments
	files := &meteredFS{FS: simfs.New(1)}
	s := openStore(t, files, nil)
	for i := range maxSegments {
		commit(t, s, keyRange(i*perCommit, (i+1)*perCommit), 40, forever)
	}
	compactFully(t, s, 0)
	files.reads.Store(0)
	files.readBytes.Store(0)
	if reads := during(&files.reads, func() { expectValues(t, s, keyRange(0, n), 40) }); reads > n*106/100 {
		t.Errorf("%d reads for %d stored keys", reads, n)
	}
	if size := files.readBytes.Load() / files.reads.Load(); size > 1500 {
		t.Errorf("a read takes %d bytes", size)
	}
	if reads := during(&files.reads, func() { expectValues(t, s, keyRange(n, 2*n), -1) }); reads > n*4/1000 {
		t.Errorf("%d reads for %d absent keys", reads, n)
	}
}

func TestGetCachedNeverWaitsForTheDisk(t *testing.T) {
	disk := simfs.New(1)
	files, keys := &meteredFS{FS: disk}, keyRange(0, 1)
	commit(t, openStore(t, files, nil), keys, 40, forever)
	s := openStore(t, files, NewCache(1<<20))
	compactFully(t, s, 0)
	v := s.Current()
	disk.SetCacheMisses(1)
	reads := during(&files.reads, func() {
		if _, _, err := v.GetCached(keys[0], nil); !errors.Is(err, vfs.ErrWouldBlock) {
			t.Errorf("a key on the disk gives %v", err)
		}
		if _, found, err := v.GetCached(keyOf(1), nil); found || err != nil {
			t.Errorf("an absent key gives %v, %v", found, err)
		}
	})
	if reads > 0 {
		t.Errorf("%d blocking reads", reads)
	}
	expectValues(t, s, keys, 40)
	if _, found, err := v.GetCached(keys[0], nil); !found || err != nil {
		t.Errorf("after Get, the key gives %v, %v", found, err)
	}
}

func TestReadsDoNotAllocate(t *testing.T) {
	files, keys, buf := simfs.New(1), keyRange(0, 100), make([]byte, 40)
	commit(t, openStore(t, files, nil), keys, 40, forever)
	for _, cache := range []*Cache{nil, NewCache(1 << 20)} {
		s := openStore(t, files, cache)
		compactFully(t, s, 0)
		v := s.Current()
		allocations := testing.AllocsPerRun(100, func() {
			for _, key := range []event.Hash{keys[50], keyOf(-1)} {
				prefetchAll(v, key)
				_, _, err := v.GetCached(key, buf)
				must.Succeed(t, err)
			}
		})
		if allocations > 0 {
			t.Errorf("%v allocations", allocations)
		}
	}
}

func TestSortedReaderSharesReadsOnlyBetweenNeighbours(t *testing.T) {
	files, keys := &meteredFS{FS: simfs.New(1)}, keyRange(0, 50_000)
	s := openStore(t, files, nil)
	commit(t, s, keys, 40, forever)
	readEvery := func(step int) {
		r := s.Current().NewSortedReader()
		for i := 0; i < len(keys); i += step {
			if value, _, err := r.Get(keys[i], nil); err != nil || !bytes.Equal(value, valueOf(keys[i], 40)) {
				t.Fatalf("key %d gives %x, %v", i, value, err)
			}
		}
	}
	if reads := during(&files.reads, func() { readEvery(10) }); reads > 40 {
		t.Errorf("%d reads for 5,000 close keys", reads)
	}
	if size := during(&files.readBytes, func() { readEvery(1000) }); size > 50*2000 {
		t.Errorf("%d bytes read for 50 distant keys", size)
	}
}

func TestSortedReaderReadsAheadOnlyAfterWaitingForTheDisk(t *testing.T) {
	disk, keys := simfs.New(1), keyRange(0, 5000)
	files := &meteredFS{FS: disk}
	s := openStore(t, files, nil)
	commit(t, s, keys, 40, forever)
	for _, misses := range []float64{0, 1} {
		disk.SetCacheMisses(misses)
		r := s.Current().NewSortedReader()
		_, _, err := r.Get(keys[0], nil)
		must.Succeed(t, err)
		if hints := during(&files.hints, func() { r.Expect(keys[4000]) }); hints != int64(misses) {
			t.Errorf("%d hints when the page cache misses %v", hints, misses)
		}
	}
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestLargeStoreOpensFromItsFootersAndReportsItsMemory(t *testing.T) {
	skipIfShort(t)
	const n = 2*sectionEntries + 1000
	files, keys := &meteredFS{FS: simfs.New(1)}, keyRange(0, n)
	s := openStore(t, files, nil)
	commit(t, s, keys, 30, forever)
	commit(t, s, keys[n/4:], 1, forever)

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // each thread that a collection starts would add 5 KiB to the heap
	before := heapBytes()
	read := during(&files.readBytes, func() { s = openStore(t, files, nil) })
	measured, reported := heapBytes()-before, s.Stats().MemoryBytes
	if measured > reported*108/100 || read > 10<<10 {
		t.Errorf("Open read %d bytes and took %d of the heap; Stats says %d", read, measured, reported)
	}
	if _, _, err := s.Current().GetCached(keys[0], nil); !errors.Is(err, vfs.ErrWouldBlock) {
		t.Errorf("before its filters are loaded, a key gives %v", err)
	}
	if read := during(&files.readBytes, func() { expectValues(t, s, keys[:1], 30) }); read > reported*6/10 {
		t.Errorf("one key loaded %d bytes of %d", read, reported)
	}
	expectValues(t, s, keys[:n/4], 30)
	expectValues(t, s, keys[n/4:], 1)
	compactFully(t, s, 0)
	if stats := s.Stats(); stats.Entries != n || stats.Keys != n {
		t.Errorf("%+v after compacting %d keys", stats, n)
	}
}

func TestEmptyStoreWritesNothing(t *testing.T) {
	files := simfs.New(1)
	s := openStore(t, files, NewCache(1<<20))
	expectValues(t, s, keyRange(0, 10), -1)
	must.Succeed(t, s.Compact(0, nil))
	if names := files.Files(testDir); len(names) > 0 || s.Stats() != (Stats{}) || s.Current().Meta() != nil {
		t.Errorf("files %v, stats %+v", names, s.Stats())
	}
}

func TestWritesGoOutInPacedPieces(t *testing.T) {
	files := &meteredFS{FS: simfs.New(1)}
	var paced int64
	pace := func() {
		if burst := files.writtenBytes.Load() - paced; burst > pieceBytes+100 { // the first also has a manifest
			t.Errorf("%d bytes in one burst", burst)
		}
		paced = files.writtenBytes.Load()
	}
	w := openStore(t, files, nil).NewWriter(pace)
	for i, key := range keyRange(0, 20_000) {
		must.Succeed(t, w.Put(key, make([]byte, 40+i%1000/999*300_000), forever))
	}
	must.Succeed(t, w.Commit(nil))
	if left := files.writtenBytes.Load() - files.writtenBackBytes.Load(); left > pieceBytes+10_000 {
		t.Errorf("%d bytes were left for the sync", left)
	}
}

func TestMisusedWriterCommitsNothing(t *testing.T) {
	s, keys := openStore(t, simfs.New(1), NewCache(1<<20)), keyRange(0, 3)
	for name, misuse := range map[string]func(*Writer) error{
		"lower key":  func(w *Writer) error { return w.Put(keys[0], nil, forever) },
		"same key":   func(w *Writer) error { return w.Put(keys[1], nil, forever) },
		"huge value": func(w *Writer) error { return w.Put(keys[2], make([]byte, MaxValueSize+1), forever) },
		"aborted":    func(w *Writer) error { w.Abort(); return w.Put(keys[2], nil, forever) },
	} {
		w := s.NewWriter(nil)
		must.Succeed(t, w.Put(keys[1], nil, forever))
		if err := s.NewWriter(nil).Commit(nil); !errors.Is(err, errSecondWriter) {
			t.Errorf("a second writer gives %v", err)
		}
		if misuse(w) == nil || w.Commit(nil) == nil {
			t.Errorf("%s was accepted", name)
		}
		expectValues(t, s, keys, -1)
	}
}

func TestClosedStoreLeavesTheFolderToItsNextOwner(t *testing.T) {
	files, keys := simfs.New(1), keyRange(0, 5000)
	old := openStore(t, files, nil)
	w := old.NewWriter(nil)
	for _, key := range keys {
		must.Succeed(t, w.Put(key, make([]byte, 100), forever))
	}
	must.Succeed(t, old.Close())
	commit(t, openStore(t, files, nil), keys, 40, forever)
	if err := w.Commit(nil); !errors.Is(err, ErrClosed) {
		t.Errorf("Commit after Close gives %v", err)
	}
	expectValues(t, openStore(t, files, nil), keys, 40)
}

// Each commit writes its number to every key and to the meta, so a reader can tell any other commit's value.
func TestReadersRaceWithCommitsAndCompactions(t *testing.T) {
	s, err := Open(Config{FS: vfs.OS, Dir: t.TempDir(), Cache: NewCache(4 * leastChunkSize)})
	must.Succeed(t, err)
	keys := keyRange(0, 300)
	var done atomic.Bool
	var group sync.WaitGroup
	repeat := func(work func() error) {
		group.Go(func() {
			for !done.Load() && !t.Failed() {
				if err := work(); err != nil {
					t.Error(err)
				}
				runtime.Gosched()
			}
		})
	}
	repeat(func() error { return s.Compact(0, nil) })
	for seed := range uint64(3) {
		r := newRand(seed)
		repeat(func() error {
			v := s.Current()
			defer v.Release()
			key := keys[r.IntN(len(keys))]
			prefetchAll(v, key)
			value, _, err := v.Get(key, nil)
			if err == nil && !bytes.Equal(value, v.Meta()) {
				t.Errorf("commit %x has the value of commit %x", v.Meta(), value)
			}
			return err
		})
	}
	for i := uint64(0); i < 150 && err == nil; i++ {
		w, number := s.NewWriter(nil), binary.BigEndian.AppendUint64(nil, i)
		for _, key := range keys {
			_ = w.Put(key, number, forever) // Commit repeats the error
		}
		err = w.Commit(number)
	}
	done.Store(true)
	group.Wait()
	must.Succeed(t, errors.Join(err, s.Close()))
}
