package shardlog

import (
	"errors"
	"slices"
	"testing"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/storage/scheduler"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

// appendNoise commits entries that don't compress, in one Append.
func appendNoise(tb testing.TB, l *Log, count, size int) {
	entries, data := make([]Entry, count), noise[:size]
	for i := range entries {
		entries[i] = Entry{Index: l.Last() + 1 + uint64(i), Term: 1, Data: data}
	}
	must.Succeed(tb, l.Append(entries, State{Commit: l.Last() + uint64(count), Time: l.State().Time + 1}))
}

func TestReadingAnEntryCostsOneSmallReadInEveryKindOfFile(t *testing.T) {
	const perFile = 100
	disk := simfs.New(1)
	disk.SetCacheMisses(1)
	counted, paced := scheduler.New(disk, realhost.New()), scheduler.New(disk, realhost.New())
	options := Options{FileSize: 1 << 20, Scheduled: paced.For}
	l := mustOpen(t, counted.For(host.Urgent), testDir, options)
	for range 3 {
		appendNoise(t, l, perFile, 40_000)
	}
	_, err := l.Archive.writeAgain(l.view.Load(), 0, func(Entry) []byte { return nil }, func() {})
	must.Succeed(t, err)
	must.Succeed(t, l.Close())
	l = mustOpen(t, counted.For(host.Urgent), testDir, options)

	totals := counted.Totals(host.Urgent)
	for kind, first := range map[string]uint64{"sealed": 1, "full": perFile + 1, "active": 2*perFile + 1} {
		must.Succeed(t, l.Read([]uint64{first}, func(Entry) error { return nil }))
		reads, bytes := totals.Steps.Load(), totals.BytesRead.Load()
		var got []uint64
		must.Succeed(t, l.Read([]uint64{first + 7, first + 7, first + 50}, func(e Entry) error { got = append(got, e.Index-first); return nil }))
		reads, bytes = totals.Steps.Load()-reads, totals.BytesRead.Load()-bytes
		if !slices.Equal(got, []uint64{7, 50}) || reads != 2 || bytes > 2*pieceSize {
			t.Errorf("%s: got %v with %d reads of %d bytes", kind, got, reads, bytes)
		}
	}
}

func TestReadRefusesWhatItCantGive(t *testing.T) {
	l := mustOpen(t, simfs.New(1), testDir, testOptions)
	appendNoise(t, l, 3, 10)
	read := func(indexes ...uint64) error { return l.Read(indexes, func(Entry) error { return nil }) }
	if !errors.Is(read(0, 1), ErrExpired) || !errors.Is(read(1, 4), ErrNotWritten) || read(2, 1) == nil || read() != nil {
		t.Error(read(0, 1), read(1, 4), read(2, 1), read())
	}
}

func TestTheIndexCacheIsBounded(t *testing.T) {
	var c indexCache
	for number := range uint64(5) {
		c.put(indexName{file: fileID{number: number}}, make([]mark, cachedMarks/2))
	}
	if len(c.marks) != 2 || c.get(indexName{file: fileID{number: 4}}) == nil || c.get(indexName{file: fileID{number: 4, revision: 1}}) != nil {
		t.Errorf("it holds %v", c.order)
	}
}

func TestLargeAppendsAreAtomicAndTheirDamageIsReported(t *testing.T) {
	for seed := range uint64(40) {
		h := newHarness(t, seed)
		h.largeOneIn = 2
		h.openWhole()
		h.disk.CrashAfter(20 + int(seed))
		if h.work(100) == nil {
			t.Fatal("no crash")
		}
		h.disk.Crash()
		h.openWhole()
		if h.disk.FlipRandomByte(testDir); !h.openSuspect() && h.log.Seq()+1 < h.acked {
			t.Fatalf("a flip left change %d of %d", h.log.Seq(), h.acked)
		}
	}
}
