package coldstore

import (
	"testing"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/must"
)

func TestCacheGrowsWithItsContentsUpToItsBudget(t *testing.T) {
	const budget = 3 << 20
	cache := NewCache(budget)
	s := openStore(t, simfs.New(1), cache)
	commit(t, s, keyRange(0, 3), 40, forever)
	if size := cache.Stats().Bytes; size == 0 || size > 16<<10 {
		t.Errorf("%d bytes for three keys", size)
	}
	keys := keyRange(0, 200_000)
	commit(t, s, keys, 40, forever)
	expectValues(t, s, keys, 40)
	if size := cache.Stats().Bytes; size > budget || size < budget*9/10 {
		t.Errorf("%d bytes of a budget of %d", size, budget)
	}
}

func TestStoresThatShareACacheKeepTheirOwnValues(t *testing.T) {
	cache, keys := NewCache(1<<20), keyRange(0, 100)
	a, b := openStore(t, simfs.New(1), cache), openStore(t, simfs.New(2), cache)
	commit(t, a, keys, 10, forever)
	commit(t, b, keys, 20, forever)
	expectValues(t, a, keys, 10)
	expectValues(t, b, keys, 20)
	first := cache.Stats() // a few keys found no room while the index was growing
	expectValues(t, a, keys, 10)
	expectValues(t, b, keys, 20)
	if second := cache.Stats(); first.Hits < 190 || second.Hits != first.Hits+200 || second.Misses != first.Misses {
		t.Errorf("%+v, and then %+v", first, second)
	}
}

// cacheBench is a store whose cache, of room for about 10,000 values, is full of keys that nobody reads.
type cacheBench struct {
	*testing.T
	store *Store
	cache *Cache
}

func newCacheBench(t *testing.T) cacheBench {
	cache := NewCache(1 << 20)
	b := cacheBench{t, openStore(t, simfs.New(1), cache), cache}
	commit(t, b.store, keyRange(-30_000, 0), 40, forever)
	return b
}

// hitPercent reads keys and returns how many of them the cache had.
func (b cacheBench) hitPercent(keys []event.Hash, size int) int {
	before := b.cache.Stats().Hits
	expectValues(b, b.store, keys, size)
	return int(b.cache.Stats().Hits-before) * 100 / len(keys)
}

func TestCachePassesOverRareKeysAndStillReadsThem(t *testing.T) {
	cache, keys := NewCache(1<<20), keyRange(0, 2000)
	b := cacheBench{t, openStore(t, simfs.New(1), cache), cache}
	w := b.store.NewWriter(nil)
	for _, key := range keys {
		must.Succeed(t, w.PutRare(key, valueOf(key, 1), forever))
	}
	must.Succeed(t, w.Commit(nil))
	if first, second := b.hitPercent(keys, 1), b.hitPercent(keys, 1); first != 0 || second < 90 {
		t.Errorf("%d%% were cached at the first read, and %d%% at the second", first, second)
	}
}

func TestRegularKeysOutliveFloodsCommitsAndCompactions(t *testing.T) {
	skipIfShort(t)
	t.Run("read three times", func(t *testing.T) { floodRegulars(t, 3, 99) })
	t.Run("read twice", func(t *testing.T) { floodRegulars(t, 2, 85) })
}

func floodRegulars(t *testing.T, reads, leastPercent int) {
	const flood = 45_000
	b, regular := newCacheBench(t), keyRange(0, 5000)
	commit(t, b.store, regular, 40, forever)
	for range reads {
		b.hitPercent(regular, 40)
	}
	for round := 1; round <= 8; round++ {
		once := keyRange(round*flood, (round+1)*flood)
		commit(t, b.store, once, 40, forever)
		b.hitPercent(once, 40)
		commit(t, b.store, regular, 40+round, forever)
		compactFully(t, b.store, 0)
		if percent := b.hitPercent(regular, 40+round); percent < leastPercent {
			t.Fatalf("%d%% of regular keys are cached after round %d", percent, round)
		}
	}
	if b.store.Stats().CompactionBytes == 0 {
		t.Error("no compaction ran")
	}
}

func TestCacheFollowsAChangeOfRegularKeys(t *testing.T) {
	skipIfShort(t)
	b := newCacheBench(t)
	for _, regular := range [][]event.Hash{keyRange(0, 6000), keyRange(6000, 12_000), keyRange(12_000, 18_000)} {
		commit(t, b.store, regular, 40, forever)
		for range 60 {
			b.hitPercent(regular, 40)
		}
		if percent := b.hitPercent(regular, 40); percent < 80 {
			t.Errorf("%d%% of the new regular keys are cached", percent)
		}
	}
}

func TestEarlierVersionStillHitsWhileAWriterReplacesItsKeys(t *testing.T) {
	b, keys := newCacheBench(t), keyRange(0, 1000)
	commit(t, b.store, keys, 40, forever)
	b.hitPercent(keys, 40)
	w := b.store.NewWriter(nil)
	defer w.Abort()
	for _, key := range keys {
		must.Succeed(t, w.Put(key, valueOf(key, 50), forever))
	}
	if percent := b.hitPercent(keys, 40); percent < 80 {
		t.Errorf("%d%% of the old values are cached", percent)
	}
}

func TestRewritingTheSameKeysDoesNotGrowTheCache(t *testing.T) {
	cache, keys := NewCache(64<<20), keyRange(0, 10_000)
	s := openStore(t, simfs.New(1), cache)
	commit(t, s, keys, 40, forever)
	first := cache.Stats().Bytes
	for range 20 {
		commit(t, s, keys, 40, forever)
	}
	if last := cache.Stats().Bytes; last > 3*first {
		t.Errorf("%d bytes grew to %d", first, last)
	}
}

func TestCacheShrinksToALowerLimit(t *testing.T) {
	b := newCacheBench(t)
	b.cache.SetLimit(1 << 19)
	commit(t, b.store, keyRange(0, 1), 40, forever)
	if size := b.cache.Stats().Bytes; size > 1<<19 {
		t.Errorf("%d bytes", size)
	}
}

// One key in four billion has the same 32 bits as an empty slot. A writer that overlooked it would leave its old value.
func TestAnEmptySlotDoesNotHideARecord(t *testing.T) {
	const d = digest(7 << 32)
	var line indexLine
	want := newSlot(d, 0, recordSize(40), 1)
	line.store(3, want)
	if at, s := line.find(d); at != 3 || s != want {
		t.Errorf("found %#x at %d", s, at)
	}
}

func TestReadBehindAWriterDoesNotCacheTheOldValue(t *testing.T) {
	files, keys := simfs.New(1), keyRange(0, 200)
	commit(t, openStore(t, files, nil), keys, 10, forever)
	s := openStore(t, files, NewCache(1<<20))
	old, w := s.Current(), s.NewWriter(nil)
	for _, key := range keys {
		must.Succeed(t, w.Put(key, valueOf(key, 100), forever))
		expectValues(t, s, keys, 10)
	}
	must.Succeed(t, w.Commit(nil))
	for _, key := range keys {
		if value, _, err := old.Get(key, nil); err != nil || len(value) != 10 {
			t.Fatalf("the old version gives %d bytes, %v", len(value), err)
		}
	}
	expectValues(t, s, keys, 100)
}
