package shardlog

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
)

func TestRandomChangesMatchTheModel(t *testing.T) {
	for seed := range uint64(80) {
		h := anyHarness(t, seed)
		h.openWhole()
		for step := range 150 {
			h.must(h.work(1))
			h.must(h.verify())
			if step%7 == 0 {
				h.must(h.log.Close())
				h.openWhole()
			}
		}
	}
}

func mustOpen(tb testing.TB, fs vfs.FS, dir string, options Options) *Log {
	tb.Helper()
	l, err := Open(fs, dir, options)
	if err != nil {
		tb.Fatal(err)
	}
	return l
}

// appendCommitted adds entries that hold their index's low byte, one an Append.
func appendCommitted(tb testing.TB, l *Log, count, size int, logTime int64) {
	tb.Helper()
	for range count {
		index := l.Last() + 1
		entry := Entry{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index)}, size)}
		if err := l.Append([]Entry{entry}, State{Commit: index, Time: logTime}); err != nil {
			tb.Fatal(err)
		}
	}
}

func TestAnAppendIsOneWriteForEachMiBAndOneSync(t *testing.T) {
	disk := simfs.New(1)
	l := mustOpen(t, disk, testDir, Options{})
	before := disk.Ops()
	for range 10 {
		appendNoise(t, l, 1, 2<<20-100)
	}
	if ops := disk.Ops() - before; ops != 30 {
		t.Errorf("10 appends took %d operations", ops)
	}
}

func TestRefusalsChangeNothing(t *testing.T) {
	l := mustOpen(t, simfs.New(1), testDir, testOptions)
	appendCommitted(t, l, 3, 10, 0)
	for name, err := range map[string]error{
		"gap":        l.Append([]Entry{{Index: 5}}, State{}),
		"inner gap":  l.Append([]Entry{{Index: 4}, {Index: 6}}, State{}),
		"committed":  l.Append([]Entry{{Index: 3}}, State{}),
		"huge entry": l.Append([]Entry{{Index: 4, Data: make([]byte, maxEntrySize+1)}}, State{}),
		"huge meta":  l.Reset(9, 1, State{Meta: make([]byte, MaxMeta+1)}),
	} {
		if !errors.Is(err, ErrRefused) {
			t.Errorf("%s: %v", name, err)
		}
	}
	appendCommitted(t, l, 1, 10, 0)
	if l.Seq() != 4 {
		t.Errorf("seq is %d", l.Seq())
	}
}

func TestAQuietLogExpires(t *testing.T) {
	l := mustOpen(t, simfs.New(1), testDir, Options{FileSpan: time.Second})
	for second := range int64(4) {
		appendCommitted(t, l, 1, 10, 1000*second)
	}
	for _, c := range []struct {
		before          int64
		keepFrom, first uint64
	}{{1000, 9, 1}, {2000, 9, 2}, {9000, 3, 3}, {9000, 9, 4}} {
		if err := l.Expire(c.before, c.keepFrom); err != nil || l.First() != c.first {
			t.Errorf("%+v: starts at %d; %v", c, l.First(), err)
		}
	}
	stop := errors.New("visited")
	for index, want := range map[uint64]error{3: ErrExpired, 4: stop, 5: ErrNotWritten} {
		if err := l.Scan(index, index, func(Entry) error { return stop }); !errors.Is(err, want) {
			t.Errorf("scan of %d: %v", index, err)
		}
	}
}

func TestEntriesWrittenUnderAnOldTimeDontExpireWithIt(t *testing.T) {
	const now = 1 << 40
	l := mustOpen(t, simfs.New(1), testDir, Options{FileSize: 1})
	appendCommitted(t, l, 3, 10, 0)
	appendCommitted(t, l, 3, 10, now)
	if err := l.Expire(now, 9); err != nil || l.First() != 1 {
		t.Errorf("starts at %d; %v", l.First(), err)
	}
	if err := l.Expire(now+1, 9); err != nil || l.First() != 4 {
		t.Errorf("starts at %d; %v", l.First(), err)
	}
}

func TestSealingWaitsAndThenFreesSpace(t *testing.T) {
	l := mustOpen(t, simfs.New(1), testDir, Options{FileSize: 1 << 20, SealAfter: time.Minute})
	appendCommitted(t, l, 67, 16000, 0)
	appendCommitted(t, l, 1, 10, 1)
	if l.Archive.Sealable() {
		t.Error("a fresh file is sealable")
	}
	appendCommitted(t, l, 1, 10, 60_001)
	if err := l.Archive.Seal(func() {}); err != nil || l.Archive.Sealable() || l.Size() > 64<<10 {
		t.Errorf("%d bytes after sealing; %v", l.Size(), err)
	}
}

func TestChangesDuringASeal(t *testing.T) {
	for seed := range uint64(200) {
		h := anyHarness(t, seed)
		h.openWhole()
		for !h.log.Archive.Sealable() {
			h.must(h.append())
		}
		h.must(h.log.Archive.Seal(func() { h.must(h.work(15)) }))
		h.must(h.verify())
		if files := strings.Join(h.disk.Files(testDir), " "); strings.Contains(files, vfs.TempSuffix) {
			t.Fatalf("left behind: %s", files)
		}
		h.disk.Crash()
		h.openWhole()
	}
}

func TestAScanOutlivesTheFileThatItReads(t *testing.T) {
	l := mustOpen(t, simfs.New(1), testDir, Options{FileSize: 1 << 20})
	appendCommitted(t, l, 70, 16000, 0)
	appendCommitted(t, l, 1, 10, 1) // dates the first file, so that it can be sealed
	visited := uint64(0)
	err := l.Scan(1, 70, func(e Entry) error {
		visited++
		if e.Index != visited || e.Data[0] != byte(visited) {
			t.Fatalf("visit %d got entry %d", visited, e.Index)
		}
		return l.Archive.Seal(func() {})
	})
	if err != nil || visited != 70 {
		t.Errorf("visited %d entries; %v", visited, err)
	}
}

func TestScansBesideAWriterOnARealDisk(t *testing.T) {
	l := mustOpen(t, vfs.OS, t.TempDir(), testOptions)
	done := make(chan struct{})
	var wg sync.WaitGroup
	repeat := func(step func() error) {
		wg.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(100 * time.Microsecond):
				}
				if err := step(); err != nil && !errors.Is(err, ErrExpired) {
					t.Error(err)
				}
			}
		})
	}
	repeat(func() error { return l.Archive.Seal(func() {}) })
	repeat(func() error { return l.Expire(1, max(l.Last(), 40)-40) })
	repeat(func() error {
		return l.Scan(l.First(), l.Last(), func(e Entry) error {
			if bytes.Count(e.Data, []byte{byte(e.Index)}) != 3000 {
				return errors.New("wrong data")
			}
			return nil
		})
	})
	appendCommitted(t, l, 300, 3000, 0)
	close(done)
	wg.Wait()
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
}

func BenchmarkScan(b *testing.B) {
	const count, size = 4096, 16_000
	l := mustOpen(b, vfs.OS, b.TempDir(), Options{})
	appendCommitted(b, l, count, size, 0)
	b.SetBytes(count * size)
	b.ReportAllocs()
	for b.Loop() {
		if err := l.Scan(1, count, func(Entry) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}
