package ids

import (
	"testing"

	"example.com/velocity/internal/platform/offheap"
)

// holdInOneArray adds a batch for each of so many ids.
func holdInOneArray(x *Index, count int) (batches []*Batch) {
	array := make([]byte, 0, count*len(batchOf(count, now, 0).Rows))
	for id := range count {
		at := len(array)
		array = append(array, batchOf(id, now, 0).Rows...)
		batches = append(batches, &Batch{Rows: array[at:]})
		x.Add(nil, batches[id], rules, now)
	}
	return batches
}

func TestTheFramesOfAnEntryAreJoinedAndStillFound(t *testing.T) {
	const frames, perEntry, unlogged = 1000, 100, 950
	x := New(nothingOlder{}, offheap.ForJobs)
	defer x.Free()
	for id, b := range holdInOneArray(x, frames)[:unlogged] {
		b.Log(1 + uint64(id/perEntry))
	}
	if x.Join(); len(x.batches) != frames/perEntry+frames-unlogged {
		t.Errorf("it has %d batches", len(x.batches))
	}
	x.Drop()
	for id := range frames {
		if got, dropped := counts(x, batchOf(id, now, 0)), id < perEntry; (got == 1) != dropped {
			t.Fatalf("with the first entry dropped, id %d counts %d", id, got)
		}
	}
}

func TestAWriteThatWaitsForTheLogDoesNotKeepOthersApart(t *testing.T) {
	x := New(nothingOlder{}, offheap.ForJobs)
	defer x.Free()
	batches := holdInOneArray(x, mostUnjoined+1)
	for _, b := range batches[1:] {
		b.Log(1)
	}
	if x.Join(); len(x.batches) > 3 || x.Oldest() != batches[0] {
		t.Errorf("it has %d batches, and the oldest is in entry %d", len(x.batches), x.Oldest().Entry())
	}
}
