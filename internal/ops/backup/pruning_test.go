package backup

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/testing/must"
)

// A countingStore counts the requests that read or delete a part or a list.
type countingStore struct {
	objects.Store
	reads, deletes atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, name string) ([]byte, string, error) {
	if strings.HasPrefix(name, "files/") {
		s.reads.Add(1)
	}
	return s.Store.Get(ctx, name)
}

func (s *countingStore) Delete(ctx context.Context, name string) error {
	s.deletes.Add(1)
	return s.Store.Delete(ctx, name)
}

// manyParts returns a backup with a part from each of many rounds, every one of which has a very old event and a new one.
func manyParts(t *testing.T, defs *feature.Set) (*regions, *Writer, *countingStore) {
	t.Parallel()
	r, source, _ := twoRegions(t, defs)
	store := &countingStore{Store: source.store}
	source.store = store
	w := source.writer()
	for range deletesInRound + 2*listSize {
		r.send("auth", 100*day)
		r.send("auth", 0)
		must.Get(w.CatchUp(t.Context()))
	}
	return r, w, store
}

func TestNoRoundWaitsForAllExpiredFilesToBeDeleted(t *testing.T) {
	r, w, store := manyParts(t, definitionsOf("", authsOfAnHour))
	r.wait(day / 2)
	if must.Get(w.CatchUp(t.Context())); store.reads.Load() != 0 {
		t.Errorf("it has read %d lists, of which no part has expired", store.reads.Load())
	}
	r.wait(2 * day)
	if more := must.Get(w.step(t.Context())); !more || store.deletes.Load() > deletesInRound {
		t.Errorf("one round has deleted %d files", store.deletes.Load())
	}
	if r.active.backUp(); len(r.active.files()) != 0 {
		t.Errorf("the next command has left %d files", len(r.active.files()))
	}
}

func TestAPruningReadsNoListThatLifetimesNeedWhole(t *testing.T) {
	r, w, store := manyParts(t, parsed("", lastingFields, largest))
	r.wait(10 * day)
	if must.Get(w.CatchUp(t.Context())); store.reads.Load() != 0 || store.deletes.Load() != 0 {
		t.Errorf("it has read %d lists, and deleted %d files", store.reads.Load(), store.deletes.Load())
	}
}
