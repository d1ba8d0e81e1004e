package offheap

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"pgregory.net/rapid"
)

func TestTablesNeverOverlapAndFreedPagesJoinAgain(t *testing.T) {
	const hugePages = 4
	r := newRegion(hugePages * hugePage)
	r.fromHeap = heapFirst
	rapid.Check(t, func(t *rapid.T) {
		var tables [][]byte
		free := func(i int) {
			table := tables[i]
			if bytes.Count(table, table[:1]) != len(table) {
				t.Fatal("a table was overwritten")
			}
			r.give(unsafe.Pointer(&table[0]), len(table))
			tables = slices.Delete(tables, i, i+1)
		}
		for mark := range byte(40) {
			size := rapid.IntRange(pageSize, hugePage).Draw(t, "size")
			if p := r.take(size); p != nil {
				tables = append(tables, append(unsafe.Slice((*byte)(p), size)[:0], bytes.Repeat([]byte{mark}, size)...))
			}
			if len(tables) > 0 && rapid.Bool().Draw(t, "free") {
				free(rapid.IntRange(0, len(tables)-1).Draw(t, "which"))
			}
		}
		for len(tables) > 0 {
			free(0)
		}
		if whole := (gaps{{0, pagesIn(int(r.end.Load()))}}); !slices.Equal(r.free, whole) {
			t.Fatalf("the free runs are %v, not %v", r.free, whole)
		}
	})
}

func TestLastingTablesDoNotScatterAmongPassingOnes(t *testing.T) {
	const passingPages, passingTables = 72, 500
	r, random := newRegion(1<<30), rand.New(rand.NewPCG(1, 1))
	r.fromHeap = heapFirst
	passing := make([]unsafe.Pointer, passingTables)
	inUse := passingTables * passingPages * pageSize
	for step := range 20_000 {
		table := &passing[random.IntN(passingTables)]
		r.give(*table, passingPages*pageSize)
		if step%4 == 0 {
			lasting := (1 + random.IntN(16)) * pageSize
			r.take(lasting)
			inUse += lasting
		}
		*table = r.take(passingPages * pageSize)
	}
	if taken := int(r.end.Load()); taken > inUse/10*11 {
		t.Errorf("%d bytes of tables are spread over %d", inUse, taken)
	}
}

func TestTheHeapServesASmallProcessAndAFullRegion(t *testing.T) {
	r := newRegion(hugePage)
	for range heapFirst / hugePage {
		if r.take(hugePage) != nil {
			t.Fatal("a small process used the region")
		}
	}
	if r.take(hugePage) == nil {
		t.Fatal("a large process didn't use the region")
	}
	r.give(unsafe.Pointer(new([pageSize]byte)), pageSize)
	if r.take(pageSize) != nil {
		t.Fatal("a full region handed out a page")
	}
}

func TestFreeHugePagesGoToTheSystemAndComeBack(t *testing.T) {
	const chunk, chunks = hugePage / 8, 400
	r := newRegion(1 << 30)
	r.fromHeap = heapFirst
	var tables [][]byte
	grow := func() {
		for len(tables) < chunks {
			table := unsafe.Slice((*byte)(r.take(chunk)), chunk)
			table[0], table[chunk-1], tables = 1, 1, append(tables, table)
			r.fit()
		}
	}
	grow()
	for _, table := range tables[chunks/4+1 : chunks-1] {
		r.give(unsafe.Pointer(&table[0]), chunk)
	}
	tables = slices.Delete(tables, chunks/4+1, chunks-1)
	r.fit()
	if r.resident() > chunks*chunk/2 {
		t.Errorf("a quarter of %d bytes keep %d", chunks*chunk, r.resident())
	}
	grow()
	if r.resident() != chunks*chunk || r.end.Load() != chunks*chunk {
		t.Errorf("%d bytes again take %d, and reach to %d", chunks*chunk, r.resident(), r.end.Load())
	}
	if slices.ContainsFunc(tables, func(table []byte) bool { return table[0]&table[chunk-1] != 1 }) {
		t.Error("a table that was in use has gone to the system")
	}
}
