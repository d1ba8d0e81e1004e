package files

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

const rowsPerEntry = 500

// A cardLog has the cards 0, 1, 2 and so on, each in one row.
type cardLog struct {
	*fixture
	entries uint64
	read    int // bytes, from its disk
}

type countingFS struct {
	vfs.FS
	read *int
}

type countingFile struct {
	vfs.File
	read *int
}

func (c countingFS) Open(path string) (vfs.File, error) {
	f, err := c.FS.Open(path)
	return countingFile{f, c.read}, err
}

func (c countingFile) ReadAt(p []byte, offset int64) (int, error) {
	*c.read += len(p)
	return c.File.ReadAt(p, offset)
}

func newCardLog(t *testing.T, memory int64) *cardLog {
	l := &cardLog{fixture: newFixture(t, 0)}
	l.opener.Close()
	l.Run(time.Second)
	l.opener.FS, l.opener.Hasher = countingFS{l.opener.FS, &l.read}, event.NewHasher(nil)
	l.open()
	l.set.TrimRecentKeys(memory)
	return l
}

func (l *cardLog) grow(entries int) {
	for range entries {
		data := entry.BeginRows(1)
		for card := l.entries * rowsPerEntry; card < (l.entries+1)*rowsPerEntry; card++ {
			var b event.Builder
			b.SetIdentifier(0, event.Hash{Hi: card})
			data = event.AppendRow(data, event.Home, 1, b.Append(nil, l.set.Hasher, event.Head{ID: "id", Time: 1, Version: 1}))
		}
		l.entries++
		stored := shardlog.Entry{Index: l.entries, Term: 1, Data: data}
		must.Succeed(l.t, l.set.Log.Append([]shardlog.Entry{stored}, shardlog.State{Term: 1, Commit: l.entries}))
	}
}

// search returns the entries that it has visited.
func (l *cardLog) search(from, to uint64, cards ...uint64) (visited []uint64) {
	var marks []event.Hash
	for _, card := range cards {
		marks = append(marks, l.set.Hasher.Marker().Mark(event.Hash{Hi: card}))
	}
	ended := false
	l.set.Jobs.Run(host.Batch, func() error {
		return l.set.Search(slices.Values(marks), from, to, func(index uint64, _ []byte) error {
			visited = append(visited, index)
			return nil
		})
	}, func(err error) {
		must.Succeed(l.t, err)
		ended = true
	})
	l.RunUntil(func() bool { return ended }, time.Minute)
	return visited
}

func TestASearchReadsOnlyTheEntriesThatAreNewOrMayHaveItsKeys(t *testing.T) {
	l := newCardLog(t, 1<<20)
	l.grow(200)
	before := l.read
	l.search(1, l.entries, 1<<40)
	whole := l.read - before
	l.grow(2)
	before = l.read
	visited := l.search(1, l.entries, 1<<41, 77*rowsPerEntry)
	if read := l.read - before; !slices.Contains(visited, 78) || len(visited) > 10 || read > whole/5 {
		t.Errorf("it visited %v, and read %d bytes of %d", visited, read, whole)
	}
}

func TestASearchMissesNoEntryWhateverHasBeenIndexed(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newCardLog(t, []int64{0, 40 << 10, 1 << 20}[seed%3])
		for range 15 {
			l.grow(1 + random.IntN(12))
			from := 1 + random.Uint64N(l.entries)
			to := from + random.Uint64N(l.entries-from+1)
			cards := []uint64{random.Uint64N(l.entries * rowsPerEntry), (from - 1) * rowsPerEntry, to*rowsPerEntry - 1}[:1+random.IntN(3)]
			visited := l.search(from, to, cards...)
			for _, card := range cards {
				if index := 1 + card/rowsPerEntry; from <= index && index <= to && !slices.Contains(visited, index) {
					t.Fatalf("seed %d: a search from %d to %d visited %v, and not %d", seed, from, to, visited, index)
				}
			}
			if len(visited) > 0 && (visited[0] < from || visited[len(visited)-1] > to || len(slices.Compact(slices.Clone(visited))) < len(visited) || !slices.IsSorted(visited)) {
				t.Fatalf("seed %d: a search from %d to %d visited %v", seed, from, to, visited)
			}
		}
	}
}

// As when a sweep has dropped the segment that was under way, and with it the log's own index of some earlier entries.
func TestASearchIndexesEarlierEntriesToo(t *testing.T) {
	l := newCardLog(t, 1<<20)
	l.grow(200)
	l.search(150, l.entries, 1<<40)
	l.search(1, l.entries, 1<<41)
	if visited := l.search(1, l.entries, 77*rowsPerEntry); !slices.Contains(visited, 78) || len(visited) > 10 {
		t.Errorf("it visited %d entries", len(visited))
	}
}
