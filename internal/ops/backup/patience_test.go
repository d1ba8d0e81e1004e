package backup

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A lateFailingStore takes longer than the patience over one file, and then fails once for another.
type lateFailingStore struct {
	objects.Store
	patience     time.Duration
	slow, broken string
	failed       atomic.Bool
}

func (s *lateFailingStore) Get(ctx context.Context, name string) ([]byte, string, error) {
	if name == s.slow {
		time.Sleep(s.patience)
	} else if name == s.broken && !s.failed.Swap(true) {
		return nil, "", io.ErrUnexpectedEOF
	}
	return s.Store.Get(ctx, name)
}

func TestARestoreThatHasRunForLongStillOutlastsAFailedRead(t *testing.T) {
	needs.FullRun(t)
	s, c := newSite(t), historytest.Start(t, "secret")
	w := s.writer()
	for range 2 * listSize {
		s.record(1, 0)
		must.Get(w.CatchUp(t.Context()))
	}
	store := &lateFailingStore{Store: s.store, patience: 3 * time.Second, slow: w.last.Parts[0].Name, broken: w.last.Parts[1].Name}
	restore := Restore{Options: s.options(c), Hasher: c.Hasher}
	restore.Store, restore.Patience = store, store.patience
	if _, _, err := restore.Run(t.Context()); err != nil || len(c.Log()) != 2*listSize {
		t.Errorf("got %v, after %d events", err, len(c.Log()))
	}
}
