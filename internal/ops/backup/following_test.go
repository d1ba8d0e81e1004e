package backup

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/historytest"
	"example.com/velocity/internal/testing/must"
)

// A slowStore holds back one file, which it may then give altered.
type slowStore struct {
	objects.Store
	name            string
	altered         bool
	asked, released chan struct{}
}

func (s slowStore) Get(ctx context.Context, name string) ([]byte, string, error) {
	content, tag, err := s.Store.Get(ctx, name)
	if name == s.name {
		close(s.asked)
		<-s.released
		if s.altered {
			content[0]++
		}
	}
	return content, tag, err
}

func TestAStandbyLoadsRoundsSideBySideAndVouchesForThemInOrder(t *testing.T) {
	for name, altered := range map[string]bool{"a slow part": false, "an altered part": true} {
		t.Run(name, func(t *testing.T) { testOverlappingPasses(t, altered) })
	}
}

func testOverlappingPasses(t *testing.T, altered bool) {
	s, c := newSite(t), historytest.Start(t, "secret")
	c.Map.Coverage.Standby = &region.Standby{}
	asOf := func() (millis int64) {
		c.EditMap(func(m *cluster.Map) { millis = m.Coverage.Standby.AsOf })
		return millis
	}
	await := func(what string, happened func() bool) {
		devtest.Eventually(t, func() error {
			if !happened() {
				return errors.New("still waiting for " + what)
			}
			return nil
		})
	}
	addRound := func() int64 {
		time.Sleep(2 * time.Millisecond) // so that it has a later time
		s.record(5, 0)
		return s.backUp().AsOf.UnixMilli()
	}
	first := addRound()
	must.Get(s.restore(c))
	addRound()
	store := slowStore{s.store, must.Get(openBackup(t.Context(), s.store)).Parts[1].Name, altered, make(chan struct{}), make(chan struct{})}
	restore := &Restore{Options: s.options(c), Hasher: c.Hasher}
	restore.Store = store
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var following sync.WaitGroup
	var err error
	following.Go(func() { _, err = restore.Follow(ctx) })

	<-store.asked
	addRound()
	await("the third round's events", func() bool { return len(c.Log()) == 10 })
	last := addRound()
	await("the fourth round's events", func() bool { return len(c.Log()) == 15 })
	if asOf() != first {
		t.Error("the standby vouches for a round that it lacks")
	}
	close(store.released)
	if !altered {
		await("the last round", func() bool { return asOf() == last })
		stop()
	}
	following.Wait()
	if altered && (rpc.ClassOf(err) != rpc.Damaged || asOf() != first) {
		t.Errorf("the restore ended with %v, and vouches for %d ms more", err, asOf()-first)
	} else if !altered && (err != nil || len(c.Log()) != 20) {
		t.Errorf("the restore ended with %v, after %d events", err, len(c.Log()))
	}
	must.Get(s.restore(c))
	if !reflect.DeepEqual(eventsOf(c), eventsOf(s.Cluster)) {
		t.Error("a later restore didn't bring every event")
	}
}
