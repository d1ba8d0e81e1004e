package runs

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

const now = simhost.StartWall

var (
	rules = record.NewRules(featurefile.Reference(), nil, event.Marker{})
	shape = rules.Numbered(0)
	// oneEvent is the record of a key with one event.
	oneEvent = new(record.Editor).Apply(nil, nil, shape, &record.Edit{Time: now, Features: 1}, now)
	fullScan = Scan{Rules: rules, Pace: func() error { return nil }}
)

func eventsIn(sum []byte) int64 {
	var values record.Values
	new(record.Editor).Read(&values, sum, shape, now, new(record.Edit))
	return values.Numbers[0]
}

func newFolder(files vfs.FS) *Folder {
	f := &Folder{FS: files, Paced: func(host.Priority) vfs.FS { return files }, Dir: "runs", Host: simhost.New(1).NewHost()}
	f.Filters.Set(1 << 30)
	return f
}

// writeKeys gives each key one event, in both tables. It expects ten times the keys, so that the filters must be fitted.
func writeKeys(f *Folder, info Info, keys []event.Hash) (*Run, error) {
	w := f.NewWriter(host.Batch, info, 50*int64(len(keys))+vfs.BlockSize)
	for t := range tableCount {
		w.Begin(t, 10*int64(len(keys)))
		for _, key := range keys {
			w.Add(key, oneEvent, math.MaxInt64)
		}
	}
	return w.Finish(nil)
}

// counts are the events of each key.
type counts map[event.Hash]int64

// addRun gives about half the keys an event, in an exact run that follows a set.
func (c counts) addRun(f *Folder, set Set, random *rand.Rand) (Set, error) {
	keys := slices.DeleteFunc(slices.SortedFunc(maps.Keys(c), event.Hash.Compare), func(event.Hash) bool { return random.IntN(2) == 0 })
	for _, key := range keys {
		c[key]++
	}
	run, err := writeKeys(f, Info{After: set.Through(), Through: set.Through() + 10, Exact: true}, keys)
	return append(slices.Clip(set), run), err
}

// check reads every key in each way.
func (c counts) check(t *testing.T, set Set) {
	t.Helper()
	sim, reader := simhost.New(1), set.NewReader(rules, 0)
	var sifted []Sifted
	for _, key := range slices.SortedFunc(maps.Keys(c), event.Hash.Compare) {
		sifted = append(sifted, Sifted{Key: key})
	}
	for some := range slices.Chunk(sifted, 7) {
		reader.Sift(some)
	}
	if slices.ContainsFunc(sifted, func(m Sifted) bool { return !m.Maybe && c[m.Key] > 0 }) {
		t.Fatal("sifting has lost a member")
	}
	for table := range tableCount {
		loaded, scanned, scan := counts{}, counts{}, fullScan
		loader := NewLoader(sim.NewHost(), func() {}, func(key event.Hash, _ *record.Shape, sum []byte) { loaded[key] += eventsIn(sum) })
		loader.Use(set)
		asked := 0
		for key := range c {
			if loader.Ask(&Sought{table, key, 0, math.MaxUint64}, shape, rules) {
				asked++
			}
		}
		for ; len(loaded) < asked; sim.Run(time.Second) {
			must.Succeed(t, loader.Collect())
		}
		loader.Close()
		must.Succeed(t, set.EachRecord(&scan, table, func(key event.Hash, _ *record.Shape, sum []byte) error {
			scanned[key] += eventsIn(sum)
			return nil
		}))
		for key, want := range c {
			if read := eventsIn(must.Get(reader.Record(table, key))); read != want || loaded[key] != want || scanned[key] != want {
				t.Fatalf("%v has %d events, but %d are read, %d loaded and %d scanned", key, want, read, loaded[key], scanned[key])
			}
		}
	}
}

func TestEveryKeyIsFoundAfterMergingAndReopening(t *testing.T) {
	t.Parallel()
	disk, random := simfs.New(1), rand.New(rand.NewPCG(1, 1))
	want := counts{{}: 0, {Hi: math.MaxUint64, Lo: math.MaxUint32}: 0}
	for i := range uint32(10_000) { // with gaps of every length, and more than a block that share their high bits
		want[event.Hash{Hi: random.Uint64() >> random.IntN(70), Lo: 1 + i}] = 0
	}
	folder := newFolder(disk)
	set := must.Get(folder.Open())
	for range 3 {
		set = must.Get(want.addRun(folder, set, random))
	}
	coarse := fullScan
	coarse.Grain = 5
	fine, merged := must.Get(set[:2].Merge(fullScan)), must.Get(set[:2].Merge(coarse))
	if blocks, before := len(merged.tables[Keys].firsts), len(fine.tables[Keys].firsts); blocks > before/3 {
		t.Errorf("a coarse run has %d blocks, and a fine one %d", blocks, before)
	}
	must.Succeed(t, folder.Publish(nil, set.With(Set{merged}), 0, nil))
	disk.Crash()
	disk.SetCacheMisses(0.5)
	want.check(t, must.Get(newFolder(disk).Open()))
}

// A run's horizon is negative until its log has a time.
func TestRunsFromBeforeTheLogHadATimeAreMergedWithoutVoids(t *testing.T) {
	folder, keys := newFolder(simfs.New(1)), []event.Hash{{Hi: 1}}
	set := must.Get(folder.Open())
	for n := range uint64(3) {
		set = append(set, must.Get(writeKeys(folder, Info{After: n, Through: n + 1, Horizon: -90_000}, keys)))
	}
	counts{keys[0]: 3}.check(t, Set{set[0], must.Get(set[1:].Merge(fullScan))})
}

// BenchmarkAbsentKeysInOrder asks three large runs and nine small ones, as a fold does for its members.
func BenchmarkAbsentKeysInOrder(b *testing.B) {
	const keys = 500_000
	folder := newFolder(vfs.OS)
	folder.Dir = b.TempDir()
	var set Set
	for n := range uint64(12) {
		w := folder.NewWriter(host.Batch, Info{After: n, Through: n + 1}, 0)
		stored := randomKeys(n, keys*(1+5*int((14-n)/12)))
		w.Begin(Members, int64(len(stored)))
		for _, key := range stored {
			w.Add(key, oneEvent, math.MaxInt64)
		}
		w.Begin(Keys, 0)
		set = append(set, must.Get(w.Finish(nil)))
	}
	reader, absent := set.NewReader(rules, 0), randomKeys(100, keys)
	for n := 0; b.Loop(); n++ {
		must.Get(reader.Record(Members, absent[n%keys]))
	}
}
