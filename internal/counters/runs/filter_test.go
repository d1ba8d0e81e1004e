package runs

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// randomKeys are in order.
func randomKeys(seed uint64, count int) []event.Hash {
	random, keys := rand.New(rand.NewPCG(seed, 1)), make([]event.Hash, count)
	for i := range keys {
		keys[i] = event.Hash{Hi: random.Uint64(), Lo: random.Uint32()}
	}
	slices.SortFunc(keys, event.Hash.Compare)
	return keys
}

func publishKeys(t *testing.T, f *Folder, keys []event.Hash) Set {
	t.Helper()
	must.Get(f.Open())
	set := Set{must.Get(writeKeys(f, Info{Through: 1}, keys))}
	must.Succeed(t, f.Publish(nil, set, 0, nil))
	return set
}

func countCandidates(set Set, keys []event.Hash) (count int) {
	finder := set.newFinder()
	for _, key := range keys {
		if finder.MayHave(Sought{Table: Keys, Key: key, Through: math.MaxUint64}) {
			count++
		}
	}
	return count
}

func TestAFilterWithLessRoomErrsMoreOftenAndHidesNoKey(t *testing.T) {
	t.Parallel()
	keys, others := randomKeys(1, 100_000), randomKeys(2, 300_000)
	var digests []uint64
	for room, mostWrong := range map[int64]int{1 << 30: 100, 620_000: 600, 310_000: 10_000, 0: len(others)} {
		disk := simfs.New(1)
		writing, opening := newFolder(disk), newFolder(disk)
		writing.Filters.Set(room)
		opening.Filters.Set(room)
		for _, set := range []Set{publishKeys(t, writing, keys), must.Get(opening.Open())} {
			must.Get(set.FillFilters(func() error { return nil }))
			size := len(set[0].tables[Keys].filter.bytes)
			found, wrong := countCandidates(set, keys), countCandidates(set, others)
			if int64(size) > room/2 || found < len(keys) || wrong > mostWrong {
				t.Errorf("with room for %d bytes it takes %d, finds %d keys, and errs for %d others", room, size, found, wrong)
			}
			digests = append(digests, set[0].digest)
			set[0].freeFilters()
			if wanted := set[0].folder.Filters.wanted.Load(); wanted != 0 {
				t.Errorf("%d bytes of room are still wanted", wanted)
			}
		}
	}
	if len(slices.Compact(digests)) > 1 {
		t.Error("the files differ")
	}
}

func TestDamageToAStoredFilterIsReportedOnReadingItAndHidesNoKey(t *testing.T) {
	t.Parallel()
	disk, keys, b := simfs.New(1), randomKeys(1, 300), make([]byte, 1)
	folder := newFolder(disk)
	folder.Filters.Set(500)
	set := publishKeys(t, folder, keys)
	table, file := &set[0].tables[Keys], must.Get(disk.Open(set[0].path()))
	for at := table.filterAt(); at < table.filterAt()+table.filterSize; at++ {
		flip := func() {
			must.Get(file.ReadAt(b, at))
			must.Get(file.WriteAt([]byte{^b[0]}, at))
		}
		flip()
		opened := must.Get(newFolder(disk).Open())
		_, err := opened.FillFilters(func() error { return nil })
		if found := min(countCandidates(set, keys), countCandidates(opened, keys)); !errors.Is(err, vfs.ErrDamaged) || found < len(keys) {
			t.Fatalf("after a flip at %d, %d keys are found, and reading the filters gives %v", at, found, err)
		}
		flip()
	}
}

func TestOpenedRunsFindEveryKeyBeforeTheirFiltersAreRead(t *testing.T) {
	t.Parallel()
	disk, keys, absent := simfs.New(1), randomKeys(1, 300), randomKeys(2, 300)
	publishKeys(t, newFolder(disk), keys)
	set := must.Get(newFolder(disk).Open())
	early := set.newFinder()
	passed := func(some []event.Hash) (count int) {
		for _, key := range some {
			count += len(early.candidates(&Sought{Table: Keys, Key: key, Through: math.MaxUint64}))
		}
		return count
	}
	if passed(keys) != len(keys) || passed(absent) != len(absent) {
		t.Errorf("with no filter read, %d keys pass, and %d absent ones", passed(keys), passed(absent))
	}
	all := must.Get(set.FillFilters(func() error { return nil }))
	if !all || passed(keys) != len(keys) || passed(absent) > 3 {
		t.Errorf("with the filters, %d keys pass, and %d absent ones", passed(keys), passed(absent))
	}
}
