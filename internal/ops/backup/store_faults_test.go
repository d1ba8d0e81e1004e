package backup

import (
	"context"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/testing/must"
)

// A vanishingMount is away for some reads, from the first of a part on.
type vanishingMount struct {
	objects.Store
	begun atomic.Bool
	reads atomic.Int32
}

func (s *vanishingMount) Get(ctx context.Context, name string) ([]byte, string, error) {
	if s.begun.CompareAndSwap(false, strings.HasPrefix(name, "files/")); s.begun.Load() && s.reads.Add(-1) >= 0 {
		return nil, "", fs.ErrNotExist
	}
	return s.Store.Get(ctx, name)
}

func TestAFollowingRestoreOfOldFilesWaitsForAMount(t *testing.T) {
	t.Parallel()
	for reads := range int32(3) {
		r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
		sent := r.send("auth", 0)
		source.backUp()
		r.wait(day)
		ctx, stop := context.WithCancel(t.Context())
		mount, o := &vanishingMount{Store: source.store}, source.options(standby.Cluster)
		mount.reads.Store(1 + reads)
		o.Store, o.Patience, o.Progress = mount, 0, func(Report) { stop() }
		if _, err := (&Restore{Options: o, Hasher: standby.Hasher}).Follow(ctx); err != nil || !idsOf(standby)[sent] {
			t.Errorf("after %d failed reads, it ended with %v", 1+reads, err)
		}
	}
}

// A crampedStore has no room for the end of a round.
type crampedStore struct{ objects.Store }

func (s crampedStore) Put(ctx context.Context, name string, data []byte) error {
	if name == FeaturesName {
		return syscall.ENOSPC
	}
	return s.Store.Put(ctx, name, data)
}

func TestFailedRoundsLeaveNoMoreFilesThanOne(t *testing.T) {
	s := newSite(t)
	for rounds := range 2 { // the first has no manifest
		s.record(1, 0)
		o := s.options(s.Cluster)
		o.Store = crampedStore{o.Store}
		for range 3 {
			if _, err := must.Get(Open(t.Context(), o)).CatchUp(t.Context()); err == nil || len(s.files()) > rounds+1 {
				t.Fatalf("after %d rounds and a failure of %v, there are %d files", rounds, err, len(s.files()))
			}
		}
		s.backUp()
		s.expectNoStrays()
		s.expectRestores()
	}
}
