package backup

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
	"testing"

	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/testing/must"
)

func TestAFollowingBackupWaitsForAMountThatGoesAway(t *testing.T) {
	s := newSite(t)
	o := s.options(s.Cluster)
	o.Patience = 0
	w := must.Get(Open(t.Context(), o))
	must.Get(w.CatchUp(t.Context()))
	s.record(3, 0)
	must.Succeed(t, os.Rename(s.dir, s.dir+".away"))
	_, err := w.step(t.Context())
	if _, left := os.Stat(s.dir); err == nil || rpc.ClassOf(err) != rpc.TryAgain || !errors.Is(left, fs.ErrNotExist) {
		t.Fatalf("the round ended with %v, and looking for its folder with %v", err, left)
	}
	must.Succeed(t, os.Rename(s.dir+".away", s.dir))
	if report := must.Get(w.CatchUp(t.Context())); report.Events != 3 {
		t.Errorf("got %+v", report)
	}
}

// A blinkingMount is an empty folder while its first file is written.
type blinkingMount struct {
	objects.Store
	mu      sync.Mutex
	blinked bool
}

func (s *blinkingMount) Put(ctx context.Context, name string, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blinked {
		return s.Store.Put(ctx, name, data)
	}
	s.blinked = true
	dir := s.URL()
	return errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700), s.Store.Put(ctx, name, data), os.RemoveAll(dir), os.Rename(dir+".away", dir))
}

func TestABackupIsWholeThoughItsMountWasAwayWithinARound(t *testing.T) {
	r, source, standby := following(t)
	id := r.send("auth", 0)
	o := source.options(source.Cluster)
	o.Store, o.Patience = &blinkingMount{Store: source.store}, 0
	must.Get(must.Get(Open(t.Context(), o)).CatchUp(t.Context()))
	if r.follow(); !idsOf(standby)[id] {
		t.Error("the backup lacks the event")
	}
}
