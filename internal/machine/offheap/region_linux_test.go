package offheap

import (
	"bytes"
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
		if whole := len(r.free.firsts[topOrder]); whole != int(r.end.Load())/hugePage || whole != len(r.free.places) {
			t.Fatalf("%d of %d huge pages are whole again, among %d runs", whole, r.end.Load()/hugePage, len(r.free.places))
		}
	})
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
