package coldstore

import (
	"slices"
	"testing"

	"example.com/velocity/internal/disk/simfs"
)

func TestSmallKeyCostsAtMostFourBytesOfRAMHoweverOftenItIsRewritten(t *testing.T) {
	skipIfShort(t)
	// Long values miss that bound, since few of them share a block and its fence.
	for _, c := range []struct{ size, keys, bytesPerKey int }{{20, 100_000, 4}, {40, 100_000, 4}, {200, 60_000, 4}, {600, 60_000, 6}} {
		size, n := c.size, c.keys
		s, r := openStore(t, simfs.New(1), nil), newRand(1)
		commit(t, s, keyRange(0, n), size, forever)
		for range 25 {
			commit(t, s, sortedSet(drawKeys(n/12, func() int { return zipf(r, n) })), size, forever)
			compactFully(t, s, 0)
			stats := s.Stats()
			samples := int64(stats.Segments * maxSample * sampledKeySize) // a few KiB a segment, whatever its size
			if stats.MemoryBytes-samples > int64(c.bytesPerKey*n) {
				t.Fatalf("%d keys with values of %d bytes: %+v", n, size, stats)
			}
		}
	}
}

func TestCompactionKeepsFewSegmentsAndRewritesLittle(t *testing.T) {
	skipIfShort(t)
	const commits, perCommit = 300, 1000
	s := openStore(t, simfs.New(1), nil)
	for i := range commits {
		commit(t, s, keyRange(i*perCommit, (i+1)*perCommit), 40, forever)
		compactFully(t, s, 0)
		if n := s.Stats().Segments; n > maxSegments {
			t.Fatalf("%d segments", n)
		}
	}
	if stats := s.Stats(); stats.CompactionBytes > 3*stats.CommitBytes {
		t.Errorf("compaction wrote too much: %+v", stats)
	}
	expectValues(t, s, keyRange(0, commits*perCommit), 40)
}

func TestRewritesOfAFewKeysLeaveTheLargeSegmentAlone(t *testing.T) {
	s := openStore(t, simfs.New(1), nil)
	commit(t, s, keyRange(0, 50_000), 40, forever)
	large := s.Current().segments[0]
	for range 30 {
		commit(t, s, keyRange(-5000, 0), 40, forever)
		compactFully(t, s, 0)
	}
	if stats := s.Stats(); !slices.Contains(s.Current().segments, large) || stats.Entries > 80_000 {
		t.Errorf("%+v", stats)
	}
}

func TestExpiryFreesTheDiskOnceReadersAreDone(t *testing.T) {
	files := &meteredFS{FS: simfs.New(1)}
	s := openStore(t, files, NewCache(1<<20))
	early, late := keyRange(0, 5000), keyRange(5000, 6000)
	commit(t, s, early, 40, 10_500)
	commit(t, s, late, 40, 20_000)
	compactFully(t, s, 10_499)
	if s.Stats().CompactionBytes > 0 {
		t.Error("segments were merged before anything had expired")
	}
	reader, before := s.Current(), s.Stats().DiskBytes
	compactFully(t, s, 11_000)
	expectValues(t, s, early, -1)
	expectValues(t, s, late, 40)
	if after := s.Stats().DiskBytes; after > before/5 {
		t.Errorf("%d bytes are left of %d", after, before)
	}
	if _, found, err := reader.Get(early[0], nil); !found || err != nil {
		t.Errorf("the old version gives %v, %v", found, err)
	}

	reader.Release()
	compactFully(t, s, 11_000)
	if open := files.openFiles.Load(); open != 1 {
		t.Errorf("%d files are open for one segment", open)
	}
	compactFully(t, s, 20_000)
	if names, err := files.List(testDir); len(names) != 1 || files.openFiles.Load() != 0 || string(s.Current().Meta()) != "meta" {
		t.Errorf("after everything expired there are %v (%v), and meta is %q", names, err, s.Current().Meta())
	}
}

func TestDroppingAnExpiredValueNeverUncoversAnOlderOne(t *testing.T) {
	s, keys := openStore(t, simfs.New(1), nil), keyRange(0, 10_000)
	commit(t, s, keys, 40, forever)
	for i := range maxSegments {
		commit(t, s, keys[i*10:][:10], 1, 1000)
	}
	compactFully(t, s, 2000)
	if n := s.Stats().Segments; n != 2 {
		t.Fatalf("%d segments, want the small ones merged and the large one left", n)
	}
	expectValues(t, s, keys[:maxSegments*10], 1)
}
